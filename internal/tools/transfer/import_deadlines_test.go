package transfer

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/base/knownissue"
	"github.com/rovana-cloud/kshard/internal/gateway/ingest"
)

func TestOnlyAnEarlyDeadlineDelaysTheCutoverInFormat4(t *testing.T) {
	leaseEnd := time.Now().Add(time.Hour)
	expiries := map[int64]expiryBounds{7: {earliest: leaseEnd, latest: leaseEnd.Add(time.Second)}}
	i := &importer{source: &Etcd{}, leasedKeys: map[string]leasedKey{"late": {lease: 7, expiry: leaseEnd.Add(time.Minute)}}}
	storeDeadlines := func(version codec.Version) (keyCount int, err error) {
		keys := make(chan string, len(i.leasedKeys))
		state := cluster.State{ClusterID: 1, FormatVersion: version, Routing: keyspace.Table{{Shard: 1}}}
		i.target = connectToFakeGateway(t, state, func(request *ingest.Request) (ingest.Reply, error) {
			for _, object := range request.KeyValues {
				keys <- object.Key
			}
			return ingest.Reply{}, nil
		})
		err = i.storeDeadlines(t.Context(), expiries)
		return len(keys), err
	}
	keyCount, err := storeDeadlines(codec.Version4)
	require.NoError(t, err)
	require.Zero(t, keyCount)

	i.leasedKeys["early"] = leasedKey{lease: 7, expiry: leaseEnd.Add(-time.Second)}
	for range 2 {
		_, err = storeDeadlines(codec.Version4)
		require.ErrorIs(t, err, errCutoverDelayed)
	}
	keyCount, err = storeDeadlines(codec.Version5)
	require.NoError(t, err)
	require.Equal(t, 2, keyCount)
}

func TestCutoverCorrectsDeadlinesOfShardWhoseClockStoppedAfterTheComparison(t *testing.T) {
	leaseEnd := time.Now().Add(time.Hour)
	stored := leasedKey{lease: 7, expiry: leaseEnd}
	i := &importer{source: &Etcd{}, leasedKeys: map[string]leasedKey{"a": stored, "m": stored, "n": stored}}
	state := cluster.State{ClusterID: 1, FormatVersion: codec.Version5, Routing: keyspace.Table{{Shard: 1}}.Assign(keyspace.Span{Start: "m"}, 2)}
	correctedKeys := make(chan string, len(i.leasedKeys))
	i.target = connectToFakeGateway(t, state, func(request *ingest.Request) (reply ingest.Reply, err error) {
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

func TestKnownIssueLateDeadlineOfAnExtendedLeaseDelaysTheCutoverInFormat4(t *testing.T) {
	leaseEnd := time.Now().Add(time.Hour)
	source := &Etcd{firstExpiries: map[int64]time.Time{7: leaseEnd.Add(-4 * time.Second)}}
	i := &importer{source: source, leasedKeys: map[string]leasedKey{"late": {lease: 7, expiry: leaseEnd.Add(8 * time.Second)}}}
	state := cluster.State{ClusterID: 1, FormatVersion: codec.Version4, Routing: keyspace.Table{{Shard: 1}}}
	i.target = connectToFakeGateway(t, state, func(*ingest.Request) (ingest.Reply, error) { return ingest.Reply{}, nil })
	violation := i.storeDeadlines(t.Context(), map[int64]expiryBounds{7: {earliest: leaseEnd, latest: leaseEnd}})
	knownissue.ExpectFailure(t, violation, "would expire before its lease")
}
