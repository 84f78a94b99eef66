package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/wire"
)

func (c *testCluster) publishIngest(id uint64, isIngesting bool, ingestRevision domain.Revision) {
	state := *c.leader.service.view.GetState()
	state.Version, state.IngestID, state.IsIngesting, state.IngestRevision = state.Version+1, id, isIngesting, ingestRevision
	c.leader.Run(func() { c.leader.service.view.Publish(&state) })
	c.RunFor(time.Second)
}

func TestSealedShardRefusesLateBatchAndReset(t *testing.T) {
	c := startCluster(t)
	sendBatch := func(id uint64, versions ...domain.StoredVersion) wire.Status {
		return c.callNode(c.leader, &wire.IngestRequest{Target: testTarget, ID: id, Versions: versions}).GetHeader().Status
	}
	version := domain.StoredVersion{KeyValue: domain.KeyValue{Key: testKey, CreateRevision: 1, ModRevision: 1, Version: 1}}
	c.publishIngest(1, true, 0)
	require.Equal(t, wire.StatusOK, sendBatch(1))
	require.Equal(t, wire.StatusOK, sendBatch(1, version))
	c.publishIngest(1, false, 1000)

	// A later leader may have such a view.
	c.publishIngest(1, true, 0)
	require.Equal(t, wire.StatusNotEmpty, sendBatch(1, version))
	c.publishIngest(2, true, 1000)
	require.Equal(t, wire.StatusNotEmpty, sendBatch(2))
	require.Equal(t, wire.StatusNotEmpty, sendBatch(2, version))
}

func newLeasedVersion(ttl time.Duration, updateNumber uint64) []domain.StoredVersion {
	version := domain.KeyValue{Key: testKey, CreateRevision: 1, ModRevision: 1, Version: 1, Lease: 1, Deadline: ttl}
	return []domain.StoredVersion{{KeyValue: version, Request: domain.RequestID{Number: updateNumber}}}
}

func TestClockIsReplicatedDuringIngest(t *testing.T) {
	c := startCluster(t)
	c.publishIngest(1, true, 0)
	for _, versions := range [][]domain.StoredVersion{nil, newLeasedVersion(time.Hour, 0)} {
		require.Equal(t, wire.StatusOK, c.callNode(c.leader, &wire.IngestRequest{Target: testTarget, ID: 1, Versions: versions}).GetHeader().Status)
	}
	c.RunFor(time.Minute)
	require.Greater(t, c.leader.service.findReplica(testShard).state.Elapsed, 59*time.Second)
}

func TestDeadlineUpdatesApplyOnceAndInOrder(t *testing.T) {
	a := newTestApplier(t)
	a.applyCommand(&ingestCommand{ID: 1, IsChecked: true})
	a.applyCommand(&ingestCommand{ID: 1, IsChecked: true, Versions: newLeasedVersion(time.Second, 0)})
	require.Equal(t, wire.StatusOK, a.applyCommand(&amendIngestCommand{ID: 1, Deadlines: newLeasedVersion(time.Hour, 2)}).status)
	a.applyCommand(&amendIngestCommand{ID: 1, Deadlines: newLeasedVersion(time.Minute, 1)})
	a.applyCommand(&ingestCommand{ID: 1, IsChecked: true, Versions: newLeasedVersion(time.Second, 0)})
	a.applyCommand(&writesCommand{Writes: []orderedWrite{{Revision: 10}}}) // the seal
	require.Equal(t, wire.StatusNotOwner, a.applyCommand(&amendIngestCommand{ID: 1, Deadlines: newLeasedVersion(time.Minute, 3)}).status)

	stored, err := a.store.Get(testKey, 10)
	require.NoError(t, err)
	require.Equal(t, time.Hour, stored.Deadline)
	for elapsed, expectedCount := range map[time.Duration]int{time.Hour - 1: 0, time.Hour: 1} {
		expired, err := a.store.ListExpired(elapsed, 10, func(string) bool { return true })
		require.NoError(t, err)
		require.Len(t, expired, expectedCount)
	}
}

func TestLateBatchDoesNotRecreateDiscardedKey(t *testing.T) {
	a := newTestApplier(t)
	creation := &ingestCommand{ID: 1, IsChecked: true, Versions: newLeasedVersion(time.Second, 0)}
	a.applyCommand(&ingestCommand{ID: 1, IsChecked: true})
	a.applyCommand(creation)
	// The discard must also find the record that a deadline update has moved.
	a.applyCommand(&amendIngestCommand{ID: 1, Deadlines: newLeasedVersion(time.Hour, 1)})
	a.applyCommand(&ingestCommand{ID: 1, IsChecked: true, Versions: []domain.StoredVersion{{KeyValue: domain.KeyValue{Key: testKey, ModRevision: 2}}}})
	a.applyCommand(&amendIngestCommand{ID: 1, CompleteRevision: 3})
	for a.state.DiscardedRevision == 0 {
		a.applyCommand(&discardCommand{CompactRevision: 3, Limit: 100})
	}
	hasKeyAfterCreation := func() bool {
		require.Equal(t, wire.StatusOK, a.applyCommand(creation).status)
		reply, err := a.store.Scan(&wire.ScanRequest{Revision: 3, Limit: 1})
		require.NoError(t, err)
		return len(reply.KeyValues) > 0
	}
	require.False(t, hasKeyAfterCreation())
	a.applyCommand(&ingestCommand{ID: 2, IsChecked: true})
	creation.ID = 2
	require.True(t, hasKeyAfterCreation(), "the next ingest may store any revision")
}

func TestResetOfAnIngestReportsGarbage(t *testing.T) {
	a := newTestApplier(t)
	a.applyCommand(&ingestCommand{ID: 1, IsChecked: true})
	require.False(t, a.applyCommand(&ingestCommand{ID: 1, IsChecked: true, Versions: newLeasedVersion(time.Second, 0)}).hasGarbage)
	require.True(t, a.applyCommand(&ingestCommand{ID: 2, IsChecked: true}).hasGarbage)
}

func TestFenceSkipsLateVersionsAndPermitsNoDiscard(t *testing.T) {
	a := newTestApplier(t)
	storeVersion := func(id uint64, revision domain.Revision) (storedRevision domain.Revision) {
		versions := newLeasedVersion(time.Second, 0)
		versions[0].ModRevision = revision
		require.Equal(t, wire.StatusOK, a.applyCommand(&ingestCommand{ID: id, IsChecked: true, Versions: versions}).status)
		stored, err := a.store.Get(testKey, 10)
		require.NoError(t, err)
		return stored.ModRevision
	}
	a.applyCommand(&ingestCommand{ID: 1, IsChecked: true})
	require.EqualValues(t, 2, storeVersion(1, 2))
	require.True(t, a.applyCommand(&amendIngestCommand{ID: 1, FencedRevision: 5}).hasNewOwnership)
	require.Zero(t, a.state.CompleteRevision)
	require.EqualValues(t, 2, storeVersion(1, 5))
	require.EqualValues(t, 6, storeVersion(1, 6))
	a.applyCommand(&ingestCommand{ID: 2, IsChecked: true})
	require.EqualValues(t, 5, storeVersion(2, 5), "the next ingest may store any revision")
}

func TestResetKeepsTheHistoryOfAnIngestBelowAnEarlierCompaction(t *testing.T) {
	a := newTestApplier(t)
	discardHistory := func(revision domain.Revision) {
		for a.state.DiscardedRevision < revision {
			a.applyCommand(&discardCommand{CompactRevision: revision, Limit: 100})
		}
	}
	countKeys := func(revision domain.Revision) int {
		reply, err := a.store.Scan(&wire.ScanRequest{Revision: revision, Limit: 10})
		require.NoError(t, err)
		return len(reply.KeyValues)
	}
	a.applyCommand(&ingestCommand{ID: 1, IsChecked: true})
	discardHistory(1000)
	a.applyCommand(&ingestCommand{ID: 2, IsChecked: true, ResetsCompaction: true})
	creation := &ingestCommand{ID: 2, IsChecked: true, Versions: newLeasedVersion(time.Second, 0)}
	a.applyCommand(creation)
	a.applyCommand(&ingestCommand{ID: 2, IsChecked: true, Versions: []domain.StoredVersion{{KeyValue: domain.KeyValue{Key: testKey, ModRevision: 5}}}})
	discardHistory(3)
	require.Equal(t, 1, countKeys(3))
	a.applyCommand(creation)
	require.Zero(t, countKeys(1000), "a late batch has recreated the key")
}
