package controller_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/wire"
)

// The successor's vote request waits for the coordinators, and the former leader must not campaign meanwhile.
func TestTransferSucceedsBetweenReplicasThatAreFarFromTheCoordinators(t *testing.T) {
	c := startCluster(t, 1, 3)
	shard := c.GetStatus().Shards[0]
	c.GetExtraDelay = func(from, to domain.NodeID, _ wire.Message) time.Duration {
		if from >= firstStorageID && to > gatewayID && to < firstStorageID {
			return 600 * time.Millisecond
		}
		return 0
	}
	c.RunFor(20 * time.Second)
	successor := firstStorageID + (shard.Leader-firstStorageID+1)%3
	process, request := c.processes[shard.Leader], &wire.TransferRequest{Target: wire.Target{Shard: shard.ID}, Node: successor}
	process.Run(func() { process.Loop.Call(shard.Leader, request, time.Second, func(wire.Message, error) {}) })
	c.RunFor(5 * time.Second)
	require.True(t, c.nodes[successor].Host.FindGroup(shard.ID).IsLeader())
}
