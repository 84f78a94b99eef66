package workload

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/rovana-cloud/kshard/internal/bench/etcdconn"
)

// loadTimeout ends a load whose condition never holds.
const loadTimeout = 5 * time.Minute

// loadProgress is the state of a running load.
type loadProgress struct {
	*statistics
	startTime time.Time

	latenciesMutex     sync.Mutex
	operationLatencies map[string][]time.Duration
}

func (p *loadProgress) recordLatency(operation string, _, latency time.Duration) {
	p.latenciesMutex.Lock()
	defer p.latenciesMutex.Unlock()
	p.operationLatencies[operation] = append(p.operationLatencies[operation], latency)
}

func (p *loadProgress) getLatencies(operation string) []time.Duration {
	p.latenciesMutex.Lock()
	defer p.latenciesMutex.Unlock()
	return p.operationLatencies[operation]
}

func (p *loadProgress) getCount(operation string) int { return len(p.getLatencies(operation)) }

func (p *loadProgress) hasCompleted(operations ...string) bool {
	return !slices.ContainsFunc(operations, func(operation string) bool { return p.getCount(operation) == 0 })
}

// runUntil is Run with a load that lasts for config.Duration, and then until isComplete holds. A machine
// that is short of CPU therefore makes a test slower, but does not fail it.
func runUntil(ctx context.Context, config Config, isComplete func(*loadProgress) bool) (*Report, error) {
	ctx, cancel := context.WithCancel(ctx)
	var poller sync.WaitGroup
	defer poller.Wait()
	defer cancel()
	progress := &loadProgress{operationLatencies: map[string][]time.Duration{}}
	minDuration, onStart := config.Duration, config.OnStart
	config.Duration, config.OnLatency = loadTimeout, progress.recordLatency
	config.OnStart = func() {
		onStart()
		progress.startTime = time.Now()
		poller.Go(func() {
			for delay := minDuration; etcdconn.WaitForDelay(ctx, delay); delay = 10 * time.Millisecond {
				if isComplete(progress) {
					cancel()
				}
			}
		})
	}
	session, err := newSession(ctx, config, config.EventTTL)
	if err != nil {
		return nil, err
	}
	defer session.pool.Close()
	r, err := newRunner(session)
	if err != nil {
		return nil, err
	}
	progress.statistics = r.statistics
	report, err := r.runAndCheck(ctx)
	if err == nil && report.MeasuredSeconds >= loadTimeout.Seconds() {
		err = fmt.Errorf("the load did not end within %v:\n%s", loadTimeout, report)
	}
	return report, err
}
