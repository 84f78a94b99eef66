package replica

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/domain"
)

func TestCacheMissesAreBoundedAndAllAnswered(t *testing.T) {
	const excessCount = 10
	c := startCluster(t)
	revision, r := c.putKey(), c.leader.service.findReplica(testShard)
	r.store.EvictKey(testKey)
	answerCounts := map[bool]int{}
	c.leader.Run(func() {
		for range maxQueuedMissCount + excessCount {
			r.keys.readKey(testKey, revision, math.MaxInt, func(version domain.KeyValue, isValid bool) {
				require.Equal(t, isValid, version.ModRevision == revision)
				require.LessOrEqual(t, r.service.misses.jobCount, maxMissJobCount)
				answerCounts[isValid]++
			})
		}
	})
	c.waitUntil("all queued misses are answered", func() bool { return answerCounts[true] == maxQueuedMissCount })
	require.Equal(t, excessCount, answerCounts[false])
	require.EqualValues(t, 1, r.store.GetMissCount())
}
