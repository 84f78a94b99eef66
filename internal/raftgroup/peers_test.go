package raftgroup_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/raftgroup/rafthost"
)

func TestDistantFollowerIsCaughtUpUnderLoad(t *testing.T) {
	const roundTrip = 300 * time.Millisecond
	c := startCluster(t, 3, rafthost.Options{})
	leader, followers := c.waitForLeader(c.nodes)
	c.GetExtraDelay = func(from, _ domain.NodeID, _ wire.Message) time.Duration {
		return map[domain.NodeID]time.Duration{followers[0].id: roundTrip}[from]
	}
	for range 1000 {
		c.proposeEntry(leader, []byte("entry"))
		c.RunFor(2 * time.Millisecond)
	}
	leader.Loop.GetPath(followers[0].id).RoundTrip = roundTrip // No prober runs here.
	for _, replica := range leader.getGroup().ListMembers() {
		require.True(t, replica.IsCaughtUp)
	}
}
