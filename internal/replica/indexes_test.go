package replica

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/base/knownissue"
	"github.com/rovana-cloud/kshard/internal/base/payload"
	"github.com/rovana-cloud/kshard/internal/base/selector"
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

// putAlteredPod returns a pod with the label of testIndex, whose value is altered on nodes.
func (c *testCluster) putAlteredPod(nodes ...*testNode) domain.KeyValue {
	request := c.newPutRequest()
	request.Key = testIndex.Prefix + "a/altered"
	request.Value = payload.EncodeWithChecksum(request.Key, []byte(`{"apiVersion":"v1","kind":"Pod","metadata":{"name":"altered","labels":{"app":"web"}}}`))
	require.Equal(c.t, wire.StatusOK, c.callNode(c.leader, request).GetHeader().Status)
	c.RunFor(time.Second)
	version, err := c.leader.service.findReplica(testShard).store.Get(request.Key, cluster.MaxRevision)
	require.NoError(c.t, err)
	for _, node := range nodes {
		c.alterRecord(node, version)
	}
	return version
}

func (c *testCluster) scanPods(label string) wire.ShardReply {
	return c.callNode(c.leader, &wire.ScanRequest{
		Target: testTarget, Span: keyspace.NewPrefixSpan(testIndex.Prefix), Revision: c.leader.service.findReplica(testShard).state.LastRevision, Limit: 10,
		Hint: &selector.Hint{Requirements: []selector.Requirement{{Attribute: testIndex.GetAttribute(), Values: []string{label}}}},
	})
}

func TestBackfillPassesAValueThatIsAlteredOnAllReplicas(t *testing.T) {
	c := startCluster(t)
	version := c.putAlteredPod(c.listNodes()...)
	c.publishIndexes(1, 2, testIndex)
	c.RunFor(testTimeout)
	require.True(t, c.findIndexUsage().IsComplete)
	require.Equal(t, wire.StatusBusy, c.scanPods("web").GetHeader().Status, "a list must not omit the unreadable pod")

	// The second alteration restores the value.
	for _, node := range c.listNodes() {
		c.alterRecord(node, version)
	}
	require.Len(t, c.scanPods("web").(*wire.ScanReply).KeyValues, 1)
}

func TestKnownIssueAlteredValueStopsABackfillInFormat6(t *testing.T) {
	c := startClusterInVersion(t, codec.Version6)
	c.putAlteredPod(c.listNodes()...)
	c.publishIndexes(1, 2, testIndex)
	var violation error
	if c.RunFor(testTimeout); !c.findIndexUsage().IsComplete {
		violation = errors.New("the backfill has stopped")
	}
	knownissue.ExpectFailure(t, violation, "has stopped")
}
