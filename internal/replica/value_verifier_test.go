package replica

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/payload"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/sequencer"
	"github.com/rovana-cloud/kshard/internal/storage/engine"
	"github.com/rovana-cloud/kshard/internal/storage/mvcc"
)

var checkedValue = payload.EncodeWithChecksum(testKey, []byte("value"))

func (c *testCluster) putCheckedValue() domain.KeyValue {
	request := c.newPutRequest()
	request.Value = checkedValue
	require.Equal(c.t, wire.StatusOK, c.callNode(c.leader, request).GetHeader().Status)
	c.RunFor(200 * time.Millisecond)
	return c.readStoredVersion()
}

// alterRecord flips a bit in the stored value of version on node.
func (c *testCluster) alterRecord(node *testNode, version domain.KeyValue) {
	c.editRecord(node, version, func(value []byte) { value[len(value)-1] ^= 1 })
}

func (c *testCluster) editRecord(node *testNode, version domain.KeyValue, editValue func([]byte)) {
	r, key := node.service.findReplica(testShard), mvcc.EncodeRecordKey(&version)
	value, err := engine.ReadValue(r.db, key)
	require.NoError(c.t, err)
	editValue(value[len(value)-len(version.Value):])
	require.NoError(c.t, r.db.Set(key, value))
	r.store.EvictKey(version.Key)
}

func (n *testNode) hasAlarm(kind cluster.AlarmKind, isResolved bool) bool {
	return slices.ContainsFunc(n.service.host.ListAlarms(), func(alarm cluster.Alarm) bool { return alarm.Kind == kind && alarm.IsResolved == isResolved })
}

func TestAlteredValueIsRefusedUntilItsRepair(t *testing.T) {
	for name, newRequest := range map[string]func(c *testCluster, revision domain.Revision) wire.Message{
		"read": func(*testCluster, domain.Revision) wire.Message {
			return &wire.ReadRequest{Target: testTarget, Key: testKey}
		},
		"scan": func(_ *testCluster, revision domain.Revision) wire.Message {
			return &wire.ScanRequest{Target: testTarget, Span: testSpan, Revision: revision, Limit: 1}
		},
		"history": func(_ *testCluster, revision domain.Revision) wire.Message {
			return &wire.ChangesRequest{Target: testTarget, Span: testSpan, After: revision - 1}
		},
		"export": func(c *testCluster, revision domain.Revision) wire.Message {
			c.runMoveStep(wire.StepPrepare)
			return &exportRequest{Target: testTarget, Move: 1, Progress: copyProgress{Through: revision - 1}}
		},
		"failed compare": func(c *testCluster, _ domain.Revision) wire.Message {
			request := c.newPutRequest()
			request.Compares = []wire.Compare{{Field: wire.CompareModRevision}}
			return request
		},
		"previous value": func(c *testCluster, revision domain.Revision) wire.Message {
			request := c.newPutRequest()
			request.Request.Number, request.WithPrevious, request.IsRetry, request.Since = 100, true, true, revision
			return request
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t)
			c.putKey()
			version := c.putCheckedValue()
			c.alterRecord(c.leader, version)
			c.alterRecord(c.followers[0], version)
			require.Contains(t, []wire.Status{wire.StatusBusy, wire.StatusAlteredValue}, c.callNode(c.leader, newRequest(c, version.ModRevision)).GetHeader().Status)
			c.RunFor(3 * tickInterval)
			require.True(t, c.leader.hasAlarm(cluster.AlarmAlteredValue, true))
			reply := c.callNode(c.leader, newRequest(c, version.ModRevision))
			require.True(t, bytes.Contains(codec.Append(nil, reply), checkedValue), "reply: %+v", reply)
		})
	}
}

func TestValueThatIsAlteredInTheCacheIsReadAgain(t *testing.T) {
	c := startCluster(t)
	cached, isCached := c.leader.service.findReplica(testShard).store.GetCached(testKey, c.putCheckedValue().ModRevision)
	require.True(t, isCached)
	cached.Value[len(cached.Value)-1] ^= 1
	require.Equal(t, checkedValue, c.readKey().Value)
}

func TestFeedLeavesAnEventWithAnAlteredPreviousValueToTheHistory(t *testing.T) {
	c := startCluster(t)
	c.alterRecord(c.leader, c.putCheckedValue())
	require.Equal(t, wire.StatusOK, c.openFeed(c.leader, 1))
	revision := c.putKey()
	c.waitUntil("the feed passes the write", func() bool { return c.getLastUpdate().Through >= revision })
	for _, update := range c.updates {
		require.Empty(t, update.Events)
		require.False(t, update.After < revision && revision <= update.Through, "update %+v covers revision %d", update, revision)
	}
}

func TestValueThatIsAlteredOnAllReplicasCostsOnlyItsKey(t *testing.T) {
	c := startCluster(t)
	version := c.putCheckedValue()
	for _, node := range append(c.followers, c.leader) {
		c.alterRecord(node, version)
	}
	c.RunFor(testTimeout)
	require.True(t, c.leader.hasAlarm(cluster.AlarmAlteredValue, false))
	require.Equal(t, wire.StatusBusy, c.callNode(c.leader, &wire.ReadRequest{Target: testTarget, Key: testKey}).GetHeader().Status)
	require.Equal(t, checkedValue, c.putCheckedValue().Value)
}

func TestReplicaWithAnAlteredKeyIsRebuilt(t *testing.T) {
	c := startCluster(t)
	version, targetNode := c.putCheckedValue(), c.followers[0]
	db := targetNode.service.findReplica(testShard).db
	value, err := engine.ReadValue(db, mvcc.EncodeRecordKey(&version))
	require.NoError(t, err)
	version.Key += "-altered"
	require.NoError(t, db.Set(mvcc.EncodeRecordKey(&version), value))
	request := &wire.ScanRequest{Target: testTarget, Span: testSpan, Revision: version.ModRevision, Limit: 2}
	require.Equal(t, wire.StatusBusy, c.callNode(targetNode, request).GetHeader().Status)
	c.waitUntil("the replica is rebuilt", func() bool { return targetNode.hasAlarm(cluster.AlarmDiverged, true) })
	c.RunFor(2 * time.Second)
	require.True(t, targetNode.hasAlarm(cluster.AlarmAlteredValue, true))
	require.Len(t, c.callNode(targetNode, request).(*wire.ScanReply).KeyValues, 1)
}

func newAlteredValue() []byte {
	value := bytes.Clone(checkedValue)
	value[len(value)-1] ^= 1
	return value
}

// unverifiedCommand hides the type of a command from the leader's verification.
type unverifiedCommand struct{ command }

// commitAlteredEntry stands for an entry that is altered in the leader after its verification.
func (c *testCluster) commitAlteredEntry(newCommand func(domain.Revision) command) (result *applyResult) {
	l := c.leader.service.findReplica(testShard).leader
	c.leader.Run(func() {
		l.service.sequencer.Allocate(1, func(revisions sequencer.Range) {
			require.True(c.t, l.proposals.propose(unverifiedCommand{newCommand(revisions.Last)}, func(applied *applyResult) { result = applied }))
		})
	})
	c.waitUntil("the entry is applied", func() bool { return result != nil })
	return result
}

func TestWriteThatIsAlteredInTheLeadersEntryIsRepairedByItsRetry(t *testing.T) {
	c := startCluster(t)
	write := c.newPutRequest().Write
	write.Value = newAlteredValue()
	var revision domain.Revision
	result := c.commitAlteredEntry(func(allocated domain.Revision) command {
		revision = allocated
		return &writesCommand{Writes: []orderedWrite{{Revision: revision, Write: write}}}
	})
	require.Equal(t, wire.StatusAlteredValue, result.replies[0].Status)

	retry := c.newPutRequest()
	retry.Request, retry.Value, retry.IsRetry = write.Request, checkedValue, true
	require.Equal(t, revision, c.callNode(c.leader, retry).(*wire.WriteReply).Revision)
	c.RunFor(3 * time.Second)
	for _, node := range append(c.followers, c.leader) {
		version, err := node.service.findReplica(testShard).store.Get(testKey, revision)
		require.NoError(t, err)
		require.Equal(t, checkedValue, version.Value)
		require.False(t, node.hasAlarm(cluster.AlarmAlteredValue, false))
	}
}

func TestDestinationConfirmsNoCopyWithAnAlteredValue(t *testing.T) {
	for expected, value := range map[wire.Status][]byte{wire.StatusOK: checkedValue, wire.StatusBusy: newAlteredValue()} {
		c := startCluster(t)
		for _, step := range []wire.MoveStep{wire.StepPrepare, wire.StepFence, wire.StepRelease} {
			c.runMoveStep(step)
		}
		request := &wire.MoveRequest{Target: testTarget, Step: wire.StepReceive, Move: 2, Span: testSpan, Source: testShard + 1}
		require.Equal(t, wire.StatusOK, c.callNode(c.leader, request).GetHeader().Status)
		c.commitAlteredEntry(func(revision domain.Revision) command {
			request.Step, request.Fence = wire.StepConfirm, revision
			version := domain.KeyValue{Key: testKey, Value: value, CreateRevision: revision, ModRevision: revision, Version: 1}
			return &importCommand{Move: 2, Progress: copyProgress{ChunkCount: 1, Through: revision}, Chunk: mvcc.Chunk{Versions: []domain.StoredVersion{{KeyValue: version}}}}
		})
		for range 2 {
			require.Equal(t, expected, c.callNode(c.leader, request).GetHeader().Status)
			c.RunFor(3 * time.Second)
		}
		c.restartNodes()
		require.Contains(t, []wire.Status{expected, wire.StatusBusy}, c.callNode(c.leader, request).GetHeader().Status)
		c.RunFor(time.Second)
		require.Equal(t, expected, c.callNode(c.leader, request).GetHeader().Status)
	}
}

// A repeated page does not replace the stored versions.
func TestRestartedReplicaConfirmsNoIngestWithAnAlteredValue(t *testing.T) {
	for expected, value := range map[wire.Status][]byte{wire.StatusOK: checkedValue, wire.StatusBusy: newAlteredValue()} {
		c := startCluster(t)
		ingestValue := func(value []byte) wire.Status {
			version := domain.KeyValue{Key: testKey, Value: value, CreateRevision: 1, ModRevision: 1, Version: 1}
			return c.commitAlteredEntry(func(domain.Revision) command {
				return &ingestCommand{ID: 1, IsChecked: true, Versions: []domain.StoredVersion{{KeyValue: version}}}
			}).status
		}
		c.commitAlteredEntry(func(domain.Revision) command { return &ingestCommand{ID: 1, IsChecked: true} })
		require.Equal(t, expected, ingestValue(value))
		c.restartNodes()
		c.RunFor(time.Second)
		require.Equal(t, expected, ingestValue(checkedValue))
	}
}

func TestDisputedLeaderExportsNoKeys(t *testing.T) {
	c := startCluster(t)
	revision := c.putKey()
	c.runMoveStep(wire.StepPrepare)
	nodes, group := append(c.followers, c.leader), c.leader.service.findReplica(testShard).group
	for _, expected := range []wire.Status{wire.StatusBusy, wire.StatusOK} {
		isDisputed := expected == wire.StatusBusy
		for index, node := range nodes {
			value := []byte{0}
			if isDisputed {
				value[0] = byte(index)
			}
			require.NoError(t, node.service.findReplica(testShard).db.Set([]byte("\x00divergent"), value))
		}
		require.True(t, c.RunUntil(time.Minute, func() bool { return group.IsDisputed() == isDisputed }))
		request := &exportRequest{Target: testTarget, Move: 1, Progress: copyProgress{Through: revision - 1}}
		require.Equal(t, expected, c.callNode(c.leader, request).GetHeader().Status)
	}
}

func TestIngestConfirmsNoBatchWithAnAlteredValue(t *testing.T) {
	c := startCluster(t)
	commitBatch := func(id uint64, values ...[]byte) wire.Status {
		batch := &ingestCommand{ID: id, IsChecked: true}
		for _, value := range values {
			batch.Versions = append(batch.Versions, domain.StoredVersion{KeyValue: domain.KeyValue{Key: testKey, Value: value, CreateRevision: 1, ModRevision: 1, Version: 1}})
		}
		defer c.RunFor(3 * time.Second)
		return c.commitAlteredEntry(func(domain.Revision) command { return batch }).status
	}
	require.Equal(t, wire.StatusOK, commitBatch(1))
	require.Equal(t, wire.StatusBusy, commitBatch(1, newAlteredValue()))
	require.Equal(t, wire.StatusBusy, commitBatch(1, checkedValue), "a repeated batch skips the versions that are stored")
	require.Equal(t, wire.StatusOK, commitBatch(2))
	require.Equal(t, wire.StatusOK, commitBatch(2, checkedValue))
}

func TestZeroedValueDoesNotPassForOneWithoutAChecksum(t *testing.T) {
	for _, zeroCount := range []int{1, len(checkedValue)} {
		c := startCluster(t)
		version := c.putCheckedValue()
		c.leader.Loop.ValueVerifier.RequireChecksums(version.ModRevision)
		c.editRecord(c.leader, version, func(value []byte) { clear(value[:zeroCount]) })
		reply := c.callNode(c.leader, &wire.ReadRequest{Target: testTarget, Key: testKey})
		require.Equal(t, wire.StatusBusy, reply.GetHeader().Status)
		c.waitUntil("the value is repaired", func() bool { return c.leader.hasAlarm(cluster.AlarmAlteredValue, true) })
		version.HasKeyChecksum = false // A reply lacks it.
		require.Equal(t, version, c.readKey())
	}
}
