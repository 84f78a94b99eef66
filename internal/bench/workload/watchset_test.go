package workload

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/rovana-cloud/kshard/internal/bench/checker"
	"github.com/rovana-cloud/kshard/internal/bench/dataset"
)

func TestDrainWaitsWhileAWatchAdvances(t *testing.T) {
	const targetRevision, stepInterval = 5, 40 * time.Second
	for name, test := range map[string]struct {
		extendsDrain        bool
		lastRevision        int64
		expectedBehindCount int
		expectedDuration    time.Duration
	}{
		"slow":           {true, targetRevision, 0, targetRevision * stepInterval},
		"stalled":        {true, 2, 1, 2*stepInterval + time.Minute},
		"fixed deadline": {false, targetRevision, 1, time.Minute},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				set := &watchSet{session: &session{config: Config{DrainTimeout: time.Minute, ExtendsDrain: test.extendsDrain}, clusters: []*cluster{{}}}}
				set.clusters[0].floor.Store(targetRevision)
				validator := checker.NewWatchValidator(&checker.Collector{}, dataset.Span{}, 0)
				set.streams = []*watchStream{{store: &store{cluster: set.clusters[0]}, watches: []*watch{{validator: validator}}}}
				for revision := range test.lastRevision {
					defer time.AfterFunc(time.Duration(revision+1)*stepInterval, func() {
						set.visitStreams(func(*watchStream) { validator.ValidateProgress(revision + 1) })
					}).Stop()
				}
				start := time.Now()
				assert.Equal(t, test.expectedBehindCount, set.drainWatches(t.Context()))
				assert.InDelta(t, test.expectedDuration.Seconds(), time.Since(start).Seconds(), 1)
			})
		})
	}
}
