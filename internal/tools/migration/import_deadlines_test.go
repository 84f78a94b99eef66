package migration

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/gateway/ingest"
	"github.com/rovana-cloud/kshard/internal/tools/clusterclient/clustertest"
)

func TestCutoverCorrectsDeadlinesOfShardWhoseClockStoppedAfterTheComparison(t *testing.T) {
	leaseEnd := time.Now().Add(time.Hour)
	stored := leasedKey{lease: 7, expiry: leaseEnd}
	i := &importer{source: &Etcd{}, leasedKeys: map[string]leasedKey{"a": stored, "m": stored, "n": stored}}
	state := cluster.State{ClusterID: 1, FormatVersion: codec.Version5, Routing: keyspace.Table{{Shard: 1}}.Assign(keyspace.Span{Start: "m"}, 2)}
	correctedKeys := make(chan string, len(i.leasedKeys))
	i.target = clustertest.ConnectToFakeGateway(t, state, func(request *ingest.Request) (reply ingest.Reply, err error) {
		if key := request.Span.Start; request.Operation == ingest.ReadStored {
			reply.KeyValues = []domain.KeyValue{{Key: key, Deadline: time.Until(leaseEnd)}}
			if key >= "m" {
				reply.KeyValues[0].Deadline += time.Hour
			}
		}
		for _, object := range request.KeyValues {
			correctedKeys <- object.Key
		}
		return reply, nil
	})
	require.NoError(t, i.storeDeadlines(t.Context(), map[int64]expiryBounds{7: {earliest: leaseEnd, latest: leaseEnd.Add(time.Minute)}}))
	require.Len(t, correctedKeys, 2)
	require.Equal(t, []string{"m", "n"}, []string{<-correctedKeys, <-correctedKeys})
}
