package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/wire"
)

func TestSealedShardRefusesLateBatchAndReset(t *testing.T) {
	c := startCluster(t)
	publishIngest := func(id uint64, isIngesting bool, ingestRevision domain.Revision) {
		state := *c.leader.service.view.GetState()
		state.Version, state.IngestID, state.IsIngesting, state.IngestRevision = state.Version+1, id, isIngesting, ingestRevision
		c.leader.Run(func() { c.leader.service.view.Publish(&state) })
		c.RunFor(time.Second)
	}
	sendBatch := func(id uint64, versions ...domain.StoredVersion) wire.Status {
		return c.callNode(c.leader, &wire.IngestRequest{Target: testTarget, ID: id, Versions: versions}).GetHeader().Status
	}
	version := domain.StoredVersion{KeyValue: domain.KeyValue{Key: testKey, CreateRevision: 1, ModRevision: 1, Version: 1}}
	publishIngest(1, true, 0)
	require.Equal(t, wire.StatusOK, sendBatch(1))
	require.Equal(t, wire.StatusOK, sendBatch(1, version))
	publishIngest(1, false, 1000)

	// A later leader may have such a view.
	publishIngest(1, true, 0)
	require.Equal(t, wire.StatusNotEmpty, sendBatch(1, version))
	publishIngest(2, true, 1000)
	require.Equal(t, wire.StatusNotEmpty, sendBatch(2))
	require.Equal(t, wire.StatusNotEmpty, sendBatch(2, version))
}
