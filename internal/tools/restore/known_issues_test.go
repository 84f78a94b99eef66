package restore

import (
	"errors"
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/base/knownissue"
	"github.com/rovana-cloud/kshard/internal/base/payload"
	"github.com/rovana-cloud/kshard/internal/gateway/ingest"
	"github.com/rovana-cloud/kshard/internal/tools/clusterclient/clustertest"
)

func TestKnownIssueRepeatedRestoreAssignsNoKeysToAddedShards(t *testing.T) {
	var objects []domain.KeyValue
	value := payload.Encode(make([]byte, minPartBytes/8))
	for index := range 32 {
		objects = append(objects, domain.KeyValue{Key: fmt.Sprintf("/registry/pods/%02d/a", index), Value: value, CreateRevision: 2, ModRevision: 2, Version: 1})
	}
	checkAssignment := func(isIngesting bool) error {
		state := cluster.State{ClusterID: 1, KeyPrefix: "/registry", IsIngesting: isIngesting, Shards: []cluster.Shard{{ID: 0}, {ID: 1}, {ID: 2}}, Routing: keyspace.Table{{Shard: 1}}}
		var isAssigned atomic.Bool
		c := clustertest.ConnectToFakeGateway(t, state, func(request *ingest.Request) (ingest.Reply, error) {
			isAssigned.CompareAndSwap(false, request.Operation == ingest.MoveSpan && request.Shard == 2)
			return ingest.Reply{}, nil
		})
		_, err := PrepareIngest(t.Context(), c, clustertest.ListPages(8, objects...), clustertest.SilentReporter{})
		require.NoError(t, err)
		if !isAssigned.Load() {
			return errors.New("shard 2 has no span")
		}
		return nil
	}
	require.NoError(t, checkAssignment(false))
	knownissue.ExpectFailure(t, checkAssignment(true), "has no span")
}
