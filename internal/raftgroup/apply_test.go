package raftgroup_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/raftgroup"
	"github.com/rovana-cloud/kshard/internal/raftgroup/rafthost"
	"github.com/rovana-cloud/kshard/internal/raftgroup/raftstore"
	"github.com/rovana-cloud/kshard/internal/storage/engine"
)

const largeResultBytes = 1 << 20

// largeResultMachine holds largeResultBytes from each Apply until its OnApplied.
type largeResultMachine struct {
	testMachine
	heldBytes, peakBytes, awaitedCount int
}

func (m *largeResultMachine) Apply(batch *engine.Batch, entry raftstore.Entry) (any, error) {
	if entry.Memory.TryAddBytes(largeResultBytes); !entry.IsUnawaited {
		m.awaitedCount++
	}
	m.heldBytes += largeResultBytes
	m.peakBytes = max(m.peakBytes, m.heldBytes)
	return m.testMachine.Apply(batch, entry)
}

func (m *largeResultMachine) OnApplied(raftstore.Entry, any) { m.heldBytes -= largeResultBytes }

func TestReplayEndsABatchAtTheSizeOfItsResults(t *testing.T) {
	c := startCluster(t, 3, rafthost.Options{})
	leader, followers := c.waitForLeader(c.nodes)
	var lastIndex uint64
	for range 100 {
		lastIndex = c.commitEntry(leader, []byte("small"))
	}
	machine := &largeResultMachine{}
	c.options.NewMachine = func(*raftgroup.Group, *engine.DB, []byte) (raftgroup.Machine, error) { return machine, nil }
	require.NoError(t, c.restartNode(followers[0], followers[0].copyDisk()))
	c.waitUntilApplied(followers[0], lastIndex)
	require.Equal(t, leader.Loop.Tuning.Replication.BatchBytes, machine.peakBytes)
	require.Zero(t, machine.awaitedCount)
}
