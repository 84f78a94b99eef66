package raftgroup_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/raftgroup/rafthost"
	"github.com/rovana-cloud/kshard/internal/storage/wal"
)

func TestBusyLeaderDelaysItsWriteUntilItIsNeeded(t *testing.T) {
	const interval = 80 * time.Millisecond
	c := startCluster(t, 3, rafthost.Options{})
	leader, _ := c.waitForLeader(c.nodes)
	c.RunFor(maintenanceInterval + interval - (leader.GetTime()-leader.startTime)%maintenanceInterval)
	leader.Run(func() { leader.Loop.SetTickInterval(interval) })
	startTime := c.GetTime()
	c.commitEntry(leader, []byte("acknowledged"))
	require.Less(t, c.GetTime()-startTime, interval/4)

	c.isolateNode(leader)
	c.RunFor(interval)
	isStoredWithin := func(index uint64, duration time.Duration) bool {
		return c.RunUntil(duration, func() bool { return leader.getGroup().DescribeLog().LastIndex >= index })
	}
	index := c.proposeEntry(leader, []byte("on a node without a follower"))
	require.True(t, isStoredWithin(index, interval/4))

	leader.Run(func() {
		followerEntry := &raftpb.Entry{Index: new(uint64(1)), Term: new(uint64(1))}
		leader.getStore().AddUpdate(wal.Update{Replica: domain.NewReplicaID(9, leader.id), Reset: &wal.Position{}, Entries: []*raftpb.Entry{followerEntry}})
	})
	c.RunFor(interval / 4)
	index = c.proposeEntry(leader, []byte("alone"))
	require.False(t, isStoredWithin(index, interval/2))
	require.True(t, isStoredWithin(index, interval/2))

	index = c.proposeEntry(leader, []byte("shared"))
	leader.Run(func() { leader.host.SetValue("test", []byte("value"), nil) })
	require.True(t, isStoredWithin(index, interval/4))
}
