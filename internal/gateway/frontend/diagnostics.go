package frontend

import (
	"cmp"
	"log/slog"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/flowcontrol"
	"github.com/rovana-cloud/kshard/internal/base/traffic"
	"github.com/rovana-cloud/kshard/internal/gateway/grpcserver"
)

// A logLimiter allows logLineBurst lines at once, and logLinesPerSecond after that.
const (
	logLineBurst      = 10
	logLinesPerSecond = 1
)

// diagnostics is what a gateway records about its clients. It belongs to the loop.
type diagnostics struct {
	logger                  *slog.Logger
	traffic                 *traffic.Sampler
	slowCalls, refusedCalls logLimiter
	// batchRunTime is when the loop started to run the current batch of a worker.
	batchRunTime time.Duration
	// loggedDataActions holds at most maxLoggedDataActions entries.
	loggedDataActions map[dataAction]bool
}

func newDiagnostics(loop *eventloop.Loop, logger *slog.Logger) diagnostics {
	return diagnostics{
		logger: cmp.Or(logger, slog.New(slog.DiscardHandler)), traffic: traffic.NewSampler(loop.Random, loop.GetTime()),
		loggedDataActions: map[dataAction]bool{},
	}
}

func (d *diagnostics) newClientLogger(stream *grpcserver.Stream) *slog.Logger {
	return d.logger.With("certificate", stream.GetClient().CertificateName, "client", stream.GetClient().Address)
}

// logLimiter bounds the rate of one kind of log line.
type logLimiter struct {
	bucket       flowcontrol.TokenBucket
	omittedCount int
}

// admitLine reports whether a line may be written, and how many have been refused since the last one.
func (l *logLimiter) admitLine(now time.Duration) (omittedCount int, isAdmitted bool) {
	// The bucket admits one more line than its capacity, by overdrawing.
	l.bucket.Capacity = logLineBurst - 1
	l.bucket.Refill(now, logLinesPerSecond)
	if l.bucket.GetDelay(logLinesPerSecond) > 0 {
		l.omittedCount++
		return 0, false
	}
	l.bucket.Take(1)
	omittedCount, l.omittedCount = l.omittedCount, 0
	return omittedCount, true
}
