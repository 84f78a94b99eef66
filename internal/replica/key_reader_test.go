package replica

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/wire"
)

func TestCacheMissesAreBoundedAndAllAnswered(t *testing.T) {
	const excessCount = 10
	c := startCluster(t)
	revision, r := c.putKey(), c.leader.service.findReplica(testShard)
	r.store.EvictKey(testKey)
	c.MaxBackgroundTime = 10 * time.Microsecond // The full queue drains within maxMissQueueTime.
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

func TestCacheMissesExpireBehindSlowJobs(t *testing.T) {
	const runningCount, excessCount = maxMissJobCount * missBatchSize, 1000
	c := startCluster(t)
	revision, r := c.putKey(), c.leader.service.findReplica(testShard)
	c.waitUntil("the cache is warm", r.service.IsWarm)
	c.leader.MinDiskDelay = time.Second
	outcomeCounts := map[wire.ReplicaReadOutcome]int{}
	queueMisses := func(count int) {
		c.leader.Run(func() {
			for range count {
				r.keys.readStoredKey(testKey, revision, func(_ domain.KeyValue, outcome wire.ReplicaReadOutcome) { outcomeCounts[outcome]++ })
			}
		})
	}
	queueMisses(runningCount + excessCount)
	c.RunFor(maxMissQueueTime)
	c.leader.MinDiskDelay = 0
	queueMisses(1)
	require.Equal(t, map[wire.ReplicaReadOutcome]int{wire.ReplicaReadBusy: excessCount}, outcomeCounts)
	c.waitUntil("the other misses are read", func() bool { return outcomeCounts[wire.ReplicaReadOK] == runningCount+1 })
	require.Zero(t, r.service.misses.queuedCount)
}
