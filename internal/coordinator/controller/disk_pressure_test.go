package controller_test

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/admin"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/base/wire"
)

const (
	eventKey        = "/registry/events/default/web"
	lowSpacePercent = 25
)

func (c *testCluster) setFreeSpace(percent uint64, nodes ...domain.NodeID) {
	for _, id := range nodes {
		c.disks[id].(*vfs.MemFS).TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: 100 << 22, AvailBytes: percent << 22})
	}
}

// writeHistory writes podKey and eventKey twice, and returns a revision between the two rounds.
func (c *testCluster) writeHistory() (revision domain.Revision) {
	for range 2 {
		revision = c.sendWrite(wire.Write{Key: podKey}).Revision
		c.putKey(podKey, 10)
		c.putKey(eventKey, 10)
	}
	return revision
}

func (c *testCluster) requestCompaction() {
	revision := c.sendWrite(wire.Write{Key: podKey}).Revision
	c.runTask(func(task *eventloop.Task) { require.NoError(c.t, c.nodes[gatewayID].Catalog.Compact(task, revision)) })
}

// requireHistory requires the expected status from a list of key at revision and from a watch after it.
func (c *testCluster) requireHistory(key string, revision domain.Revision, expected wire.Status) {
	c.t.Helper()
	var scanned *wire.ScanReply
	var changes *wire.ChangesReply
	current := c.sendWrite(wire.Write{Key: key}).Revision
	c.runTask(func(task *eventloop.Task) {
		shards, span := c.nodes[gatewayID].Shards, keyspace.NewKeySpan(key)
		scanned, _ = shards.Scan(task, wire.ScanRequest{Span: span, Revision: revision, Closed: current, Limit: 1})
		changes, _ = shards.ReadChanges(task, wire.ChangesRequest{Span: span, After: revision, Closed: current})
	})
	require.Equal(c.t, expected, scanned.Status, "list of %q", key)
	require.Equal(c.t, expected, changes.Status, "watch of %q", key)
}

func TestEmptyNodeThatIsLowOnSpaceCostsNoHistory(t *testing.T) {
	c := startCluster(t, 2, 4)
	c.waitForGoal(c.submitCommand(admin.MethodDrainNode, admin.NodeRequest{Node: firstStorageID}))
	revision := c.writeHistory()
	c.requestCompaction()
	c.setFreeSpace(lowSpacePercent, firstStorageID)
	c.RunFor(time.Minute)
	c.requireHistory(podKey, revision, wire.StatusOK)
	c.requireHistory(eventKey, revision, wire.StatusOK)
}

func TestOnlyTheKeysOfAShardThatIsLowOnSpaceLoseHistory(t *testing.T) {
	c := startCluster(t, 2, 6)
	revision := c.writeHistory()
	c.requestCompaction()
	c.setFreeSpace(lowSpacePercent, c.GetStatus().Shards[0].Replicas[0])
	c.RunFor(10 * time.Second)
	c.requireHistory(podKey, revision, wire.StatusCompacted)
	c.requireHistory(eventKey, revision, wire.StatusOK)

	c.waitForGoal(c.submitCommand(admin.MethodMove, movePods))
	require.Equal(t, c.findOwner(eventKey), c.findOwner(podKey))
	c.requireHistory(podKey, revision, wire.StatusCompacted)
	c.requireHistory(eventKey, revision, wire.StatusOK)
}

func TestLastingDiskPressureDiscardsHistoryAfterFiveMinutes(t *testing.T) {
	c := startCluster(t, 2, 6)
	revision := c.writeHistory()
	c.setFreeSpace(lowSpacePercent, c.GetStatus().Shards[0].Replicas[0])
	c.RunFor(290 * time.Second)
	c.requireHistory(podKey, revision, wire.StatusOK)
	c.RunFor(time.Minute)
	c.requireHistory(podKey, revision, wire.StatusCompacted)
	c.requireHistory(eventKey, revision, wire.StatusOK)
}

func TestBriefDiskPressureKeepsHistoryThatNoClientHasCompacted(t *testing.T) {
	c := startCluster(t, 1, 3)
	revision := c.writeHistory()
	c.RunFor(6 * time.Minute)
	c.setFreeSpace(lowSpacePercent, firstStorageID)
	c.RunFor(20 * time.Second)
	c.requireHistory(podKey, revision, wire.StatusOK)
	c.RunFor(15 * time.Second)
	c.requireHistory(podKey, revision, wire.StatusCompacted)
}
