package raftgroup_test

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/knownissue"
	"github.com/rovana-cloud/kshard/internal/raftgroup"
)

// writeBesideSlowFollower lets the follower of a repeated snapshot write one chunk every 8 s.
// It returns the longest time without a write, and whether the leader has dropped its log for that snapshot.
func writeBesideSlowFollower(t *testing.T) (longestDelay time.Duration, isLogDropped bool) {
	c, leader, follower, writeEntries := startRepeatedSnapshot(t)
	for writeEntries(time.Second) == 0 {
		require.Less(t, c.GetTime(), time.Minute)
	}
	follower.MinDiskDelay = 8 * time.Second
	writeTime := c.GetTime()
	for range 30 * time.Second / raftgroup.TickInterval {
		if writeEntries(raftgroup.TickInterval) == 0 {
			writeTime = c.GetTime()
		}
		longestDelay = max(longestDelay, c.GetTime()-writeTime)
		isLogDropped = isLogDropped || !leader.getGroup().GetRetainedLog().HasCopy()
	}
	require.Less(t, follower.getGroup().GetAppliedIndex()+5, leader.getGroup().GetAppliedIndex())
	return longestDelay, isLogDropped
}

func TestSlowFollowerStopsWritesOnlyBriefly(t *testing.T) {
	longestDelay, _ := writeBesideSlowFollower(t)
	require.Less(t, longestDelay, 7*time.Second)
}

func TestKnownIssueSnapshotOfASlowFollowerRepeats(t *testing.T) {
	var violation error
	if _, isLogDropped := writeBesideSlowFollower(t); isLogDropped {
		violation = errors.New("the follower needs another snapshot")
	}
	knownissue.ExpectFailure(t, violation, "another snapshot")
}
