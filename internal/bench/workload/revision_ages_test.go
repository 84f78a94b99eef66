package workload

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/bench/checker"
	"github.com/rovana-cloud/kshard/internal/bench/history"
)

func TestRevisionAgesUseTheLastRequestThatSawNoHigherRevision(t *testing.T) {
	var ages revisionAges
	ages.addResponse(1*time.Second, 10)
	ages.addResponse(2*time.Second, 10)
	ages.addResponse(3*time.Second, 30)
	ages.addResponse(3*time.Second+revisionSampleInterval-1, 31) // not sampled
	ages.addResponse(4*time.Second, 60)                          // a slow response
	ages.addResponse(5*time.Second, 50)
	for revision, expectedSeconds := range map[int64]int{9: 0, 10: 8, 29: 8, 30: 7, 49: 7, 50: 5, 60: 5} {
		assert.Equal(t, expectedSeconds, int(ages.getMaxAgeAbove(revision, 10*time.Second).Seconds()), "revision %d", revision)
	}
}

func TestRunAcceptsAnExpiryOnlyFromTheMaxHistoryAge(t *testing.T) {
	const serverAge = 300 * time.Millisecond
	for name, test := range map[string]struct {
		maxHistoryAge time.Duration
		isViolation   bool
	}{"unset": {0, true}, "the server's": {serverAge, false}, "above the age of the run": {time.Hour, true}} {
		t.Run(name, func(t *testing.T) {
			server, config := setUpStore(t, faultNone)
			server.runLocked(func() { server.maxHistoryAge = serverAge })
			config.MaxHistoryAge, config.Duration = test.maxHistoryAge, 1500*time.Millisecond
			config.RestartAt, config.RestartDowntime = 100*time.Millisecond, time.Second
			report, err := Run(t.Context(), config)
			require.NoError(t, err)
			require.Positive(t, report.Watches.ExpiredCount)
			assert.Equal(t, test.isViolation, report.Check.ViolationCounts[checker.RuleFalseExpiry] > 0, report.String())
			assert.Equal(t, report.Check.ViolationCounts[checker.RuleFalseExpiry], report.Check.ViolationCount)
		})
	}
}

// A run that is older than the limit must not excuse the expiry of a young revision.
func TestExpiryAgeIsNotTheAgeOfTheRun(t *testing.T) {
	_, config := setUpStore(t, faultNone)
	session, err := newSession(t.Context(), config, config.EventTTL)
	require.NoError(t, err)
	defer session.pool.Close()
	r, err := newRunner(session)
	require.NoError(t, err)
	r.recorder, err = history.NewRecorder(config.HistoryDirectory)
	require.NoError(t, err)
	require.NoError(t, r.executePhases(t.Context()))

	cluster, loadEnd := r.clusters[0], time.Duration(r.statistics.windowEnd.Load())
	r.recordExpiry(r.getStore(cluster.resource, 0), keyRange{}, cluster.floor.Load())
	maxAge := r.getTime() - loadEnd + revisionSampleInterval
	require.NoError(t, r.recorder.Close(r.getMetadata()))
	claims, err := history.ReadClaims(config.HistoryDirectory)
	require.NoError(t, err)
	claims = slices.DeleteFunc(claims, func(claim history.Claim) bool { return claim.Kind != history.ExpiredClaim })
	require.Len(t, claims, 1)
	assert.Positive(t, claims[0].GetMaxAge())
	assert.LessOrEqual(t, claims[0].GetMaxAge(), maxAge)
	assert.True(t, slices.ContainsFunc(cluster.ages.samples, func(sample revisionSample) bool {
		return sample.revision > cluster.baselineRevision && sample.sendTime < loadEnd
	}), "no response during the load was sampled")
}
