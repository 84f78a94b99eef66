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
	"github.com/rovana-cloud/kshard/internal/storage/engine"
	"github.com/rovana-cloud/kshard/internal/storage/mvcc"
)

var checkedValue = payload.EncodeInVersion(codec.Version4, testKey, []byte("value"))

func (c *testCluster) putCheckedValue() domain.KeyValue {
	request := c.newPutRequest()
	request.Value = checkedValue
	require.Equal(c.t, wire.StatusOK, c.callNode(c.leader, request).GetHeader().Status)
	c.RunFor(200 * time.Millisecond)
	return c.readKey()
}

// alterRecord flips a bit in the stored value of version on node.
func (c *testCluster) alterRecord(node *testNode, version domain.KeyValue) {
	r, key := node.service.findReplica(testShard), mvcc.EncodeRecordKey(&version)
	value, err := engine.ReadValue(r.db, key)
	require.NoError(c.t, err)
	value[len(value)-1] ^= 1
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
	version, victim := c.putCheckedValue(), c.followers[0]
	db := victim.service.findReplica(testShard).db
	value, err := engine.ReadValue(db, mvcc.EncodeRecordKey(&version))
	require.NoError(t, err)
	version.Key += "-altered"
	require.NoError(t, db.Set(mvcc.EncodeRecordKey(&version), value))
	request := &wire.ScanRequest{Target: testTarget, Span: testSpan, Revision: version.ModRevision, Limit: 2}
	require.Equal(t, wire.StatusBusy, c.callNode(victim, request).GetHeader().Status)
	c.waitUntil("the replica is rebuilt", func() bool { return victim.hasAlarm(cluster.AlarmDiverged, true) })
	c.RunFor(2 * time.Second)
	require.True(t, victim.hasAlarm(cluster.AlarmAlteredValue, true))
	require.Len(t, c.callNode(victim, request).(*wire.ScanReply).KeyValues, 1)
}

func TestValueThatIsAlteredInAnAppendIsRepairedWithoutARead(t *testing.T) {
	c := startCluster(t)
	c.putKey()
	c.AlterMessage = func(message wire.Message, data []byte) {
		_, isWrite := message.(*wire.WriteRequest)
		if offset := bytes.Index(data, checkedValue); offset >= 0 && !isWrite {
			data[offset+len(checkedValue)-1] ^= 1
			c.AlterMessage = nil
		}
	}
	c.putCheckedValue()
	c.RunFor(3 * tickInterval)
	require.True(t, slices.ContainsFunc(c.followers, func(n *testNode) bool { return n.hasAlarm(cluster.AlarmAlteredValue, true) }))
}
