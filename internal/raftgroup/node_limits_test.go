package raftgroup_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/raftgroup"
	"github.com/rovana-cloud/kshard/internal/raftgroup/rafthost"
)

func TestFollowerWithAStalledDiskHoldsFewEntriesAndCatchesUp(t *testing.T) {
	const entryBytes, limitBytes = 10 << 10, 50 << 10
	c := startCluster(t, 3, rafthost.Options{})
	leader, followers := c.waitForLeader(c.nodes)
	stalled, lastIndex := followers[0], c.commitEntry(leader, []byte("first"))
	c.waitUntilApplied(stalled, lastIndex)
	stalled.Loop.Tuning.Replication.UnwrittenBytes, stalled.WorkStallRate = limitBytes, 1
	for range 50 {
		lastIndex = c.commitEntry(leader, make([]byte, entryBytes))
	}
	c.RunFor(100 * time.Millisecond)
	require.Equal(t, limitBytes, stalled.getStore().GetUnwrittenBytes())
	stalled.WorkStallRate = 0
	stalled.ResumeWork()
	c.waitUntilApplied(stalled, lastIndex)
}

func TestCatchUpEndsWithoutDelayingCommitsOnTheLeadersLink(t *testing.T) {
	// The writes for two followers take half of the link.
	const entryBytes, writeInterval, byteDuration = 50 << 10, 4 * time.Millisecond, 20 * time.Nanosecond
	for _, latency := range []time.Duration{time.Millisecond, 40 * time.Millisecond} {
		c := startCluster(t, 3, rafthost.Options{})
		leader, followers := c.waitForLeader(c.nodes)
		var idleTime, maxQueueDelay time.Duration
		c.GetExtraDelay = func(from, _ domain.NodeID, message wire.Message) time.Duration {
			appended, isRaftMessage := message.(*raftgroup.RaftMessage)
			if from != leader.id || !isRaftMessage {
				return latency
			}
			now := leader.Loop.GetTime()
			idleTime = max(idleTime, now)
			for _, entry := range appended.Entries {
				idleTime += time.Duration(len(entry.Data)) * byteDuration
			}
			maxQueueDelay = max(maxQueueDelay, idleTime-now)
			return latency + idleTime - now
		}
		c.MinLatency = c.MaxLatency
		writeEntry := func() uint64 {
			c.RunFor(writeInterval)
			return c.proposeEntry(leader, make([]byte, entryBytes))
		}
		c.isolateNode(followers[0])
		for range 200 {
			writeEntry()
		}
		c.Filter = nil
		for count := 0; writeEntry() > followers[0].getGroup().GetAppliedIndex()+50; count++ {
			require.Less(t, count, 1000, "the catch-up has not ended at a latency of %v", latency)
		}
		require.Less(t, maxQueueDelay, 25*time.Millisecond, "at a latency of %v", latency)
	}
}
