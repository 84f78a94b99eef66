package replica

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/base/payload"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/storage/diskspace"
)

var testIndex = domain.Index{Prefix: "/registry/pods/", IsLabel: true, Name: "app"}

func (c *testCluster) listNodes() []*testNode { return append([]*testNode{c.leader}, c.followers...) }

// publishIndexes gives every node a catalog with the default indexes and added, and lets the leader act on it.
func (c *testCluster) publishIndexes(clusterID, version uint64, added ...domain.Index) {
	for _, node := range c.listNodes() {
		state := *newTestView().GetState()
		state.ClusterID, state.Version, state.FormatVersion, state.KeyPrefix, state.Indexes.Added = clusterID, version, codec.Version6, keyspace.DefaultPrefix, added
		node.Run(func() { node.service.view.Publish(&state) })
	}
	c.RunFor(time.Second)
}

// findIndexUsage returns the leader's report of testIndex, or zero.
func (c *testCluster) findIndexUsage() wire.IndexUsage {
	for _, usage := range c.callNode(c.leader, &wire.UsageRequest{Target: testTarget}).(*wire.UsageReply).Indexes {
		if usage.Definition == testIndex {
			return usage
		}
	}
	return wire.IndexUsage{}
}

func TestBackfillWaitsForDiskSpaceAndContinuesAfterRestart(t *testing.T) {
	const keyCount = 5
	c := startCluster(t)
	for number := range keyCount {
		request := c.newPutRequest()
		request.Key = fmt.Sprint(testIndex.Prefix, "a/", number)
		request.Value = payload.EncodeWithChecksum(request.Key, []byte("value"))
		require.Equal(t, wire.StatusOK, c.callNode(c.leader, request).GetHeader().Status)
	}
	for _, node := range c.listNodes() {
		node.freeBytes.Store(uint64(diskspace.Usage{TotalBytes: testDiskBytes}.GetThresholdBytes(diskspace.ThresholdGrowth) - 1))
	}
	c.RunFor(3 * time.Second)
	c.publishIndexes(1, 2, testIndex)
	require.Equal(t, wire.IndexUsage{Definition: testIndex, RemainingKeyCount: keyCount}, c.findIndexUsage())

	for _, node := range c.listNodes() {
		node.freeBytes.Store(0)
	}
	c.restartNodes()
	c.publishIndexes(1, 2, testIndex)
	require.Equal(t, wire.IndexUsage{Definition: testIndex, IsComplete: true}, c.findIndexUsage())
}

func TestOlderCatalogRemovesNoIndexUnlessItIsRecovered(t *testing.T) {
	c := startCluster(t)
	c.publishIndexes(1, 100, testIndex)
	c.restartNodes()
	c.publishIndexes(1, 99)
	require.True(t, c.findIndexUsage().IsComplete)

	c.restartNodes()
	c.publishIndexes(2, 50)
	require.Zero(t, c.findIndexUsage())
}
