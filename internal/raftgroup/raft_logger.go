package raftgroup

import (
	"fmt"
	"log/slog"

	"go.etcd.io/raft/v3"
)

// raftLogger writes the warnings and errors of the Raft library to output. The embedded Logger receives the other levels.
type raftLogger struct {
	raft.Logger
	output *slog.Logger
}

func (l raftLogger) Warning(values ...any) {
	l.output.Warn("raft library", "message", fmt.Sprint(values...))
}

func (l raftLogger) Warningf(format string, values ...any) { l.Warning(fmt.Sprintf(format, values...)) }

func (l raftLogger) Error(values ...any) {
	l.output.Error("raft library", "message", fmt.Sprint(values...))
}

func (l raftLogger) Errorf(format string, values ...any) { l.Error(fmt.Sprintf(format, values...)) }
