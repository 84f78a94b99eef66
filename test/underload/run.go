// Package underload runs a test's actions while kshard-bench's checked load runs.
package underload

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/bench/workload"
)

// RunAction starts the load on objects that exist already, calls action, and stops the load. It
// requires that every answer was correct.
func RunAction(t testing.TB, config workload.Config, action func()) *workload.Report {
	t.Helper()
	ctx, stopLoad := context.WithCancel(context.Background())
	started, finished := make(chan struct{}), make(chan struct{})
	config.OnStart = func() { close(started) }
	var report *workload.Report
	var err error
	go func() {
		defer close(finished)
		report, err = workload.Run(ctx, config)
	}()
	func() {
		defer func() { stopLoad(); <-finished }()
		select {
		case <-started:
			action()
		case <-finished:
		}
	}()

	require.NoError(t, err)
	if _, isTest := t.(*testing.T); isTest {
		t.Log(report)
	}
	require.NoError(t, report.Verify(), "history: %s", report.HistoryDirectory)
	return report
}
