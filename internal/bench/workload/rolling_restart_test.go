package workload

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func runRollingRestartScenario(t *testing.T, config Config) *Report {
	config.StormAt, config.RollingRestartInterval = time.Millisecond, 10*time.Millisecond
	config.EndsAfterStorm, config.Duration, config.CompactInterval = true, loadTimeout, 0
	report, err := Run(t.Context(), config)
	require.NoError(t, err)
	return report
}

func TestRollingRestartReportsResumedAndExpiredWatches(t *testing.T) {
	server, config := setUpStore(t, faultNone)
	// Without other writes, watches of single objects on the second half of the servers resume at any timing.
	server.runLocked(func() { server.resumesUnchangedRanges = true })
	config.WatchCount, config.WriteRate = 100, 0
	report := runRollingRestartScenario(t, config)
	require.NoError(t, report.Verify(), report.String())
	watches := report.Watches
	assert.Positive(t, watches.ResumedRecovery.Count)
	assert.Positive(t, watches.ExpiredRecovery.Count)
	assert.EqualValues(t, config.WatchCount, watches.ResumedRecovery.Count+watches.ExpiredRecovery.Count)
	require.Len(t, watches.Recoveries, config.WatchCount)
	startSeconds := map[float64]bool{}
	for _, recovery := range watches.Recoveries {
		startSeconds[recovery.StartSecond] = true
		assert.Equal(t, recovery.IsExpired, recovery.List.PageCount > 0, "%+v", recovery)
		assert.IsNonDecreasing(t, []float64{max(recovery.StartSecond, recovery.ListedSecond), recovery.CreatedSecond, recovery.CurrentSecond})
	}
	assert.Len(t, startSeconds, config.APIServerCount)
}

func TestRollingRestartFailsIfAGroupIsEmpty(t *testing.T) {
	_, config := setUpStore(t, faultNone)
	config.WatchCount = 1
	assert.ErrorContains(t, runRollingRestartScenario(t, config).Verify(), "expected both")
}
