package simulation

import (
	"context"
	"log/slog"
)

// logHandler counts the messages at or above slog.LevelInfo, and prints all with the simulated time.
type logHandler struct {
	simulation *simulation
	// text is nil without Options.Log.
	text slog.Handler
}

func newLogHandler(s *simulation) logHandler {
	if s.options.Log == nil {
		return logHandler{simulation: s}
	}
	return logHandler{s, slog.NewTextHandler(s.options.Log, &slog.HandlerOptions{
		ReplaceAttr: func(_ []string, attribute slog.Attr) slog.Attr {
			if attribute.Key == slog.TimeKey {
				return slog.Duration(slog.TimeKey, s.world.GetTime())
			}
			return attribute
		},
	})}
}

func (h logHandler) Enabled(_ context.Context, level slog.Level) bool {
	return level >= slog.LevelInfo || h.text != nil
}

func (h logHandler) Handle(ctx context.Context, record slog.Record) error {
	if record.Level >= slog.LevelInfo {
		h.simulation.result.Counts["log: "+record.Message]++
	}
	if h.text == nil {
		return nil
	}
	return h.text.Handle(ctx, record)
}

func (h logHandler) WithAttrs(attributes []slog.Attr) slog.Handler {
	if h.text != nil {
		h.text = h.text.WithAttrs(attributes)
	}
	return h
}

func (h logHandler) WithGroup(name string) slog.Handler {
	if h.text != nil {
		h.text = h.text.WithGroup(name)
	}
	return h
}
