package lists

import (
	"errors"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/rovana-cloud/kshard/test/harness"
)

// Every watch resumes from far below the compaction revision. A tenth of the namespaces changed in
// between.
func TestOnlyWatchesWithDiscardedChangesExpire(t *testing.T) {
	const changedEvery = 10
	cluster := startSplitCluster(t, watchCount)
	ctx, writer := harness.NewContext(t), harness.NewClient(t, cluster.Endpoints[:1])
	getKey := func(index int) string { return getNamespacePrefix(index) + "pod" }
	readRevision := func() int64 {
		response, err := writer.Get(ctx, "/registry/pods")
		require.NoError(t, err)
		return response.Header.Revision
	}
	putKeys(t, writer, watchCount, getKey, "listed")
	listRevision := readRevision()
	putKeys(t, writer, watchCount/changedEvery, func(index int) string { return getKey(index * changedEvery) }, "discarded")
	marker, err := writer.Put(ctx, "/registry/secrets/default/marker", "")
	require.NoError(t, err)
	_, err = writer.Compact(ctx, marker.Header.Revision)
	require.NoError(t, err)
	putKeys(t, writer, watchCount, getKey, "retained")

	client := harness.NewClient(t, cluster.Endpoints[1:])
	harness.WaitUntil(t, "the other gateway knows the compaction", func() error {
		if _, err := client.Get(ctx, getKey(0), clientv3.WithRev(listRevision)); !errors.Is(err, rpctypes.ErrCompacted) {
			return fmt.Errorf("a read at revision %d returned the error %v", listRevision, err) //nolint:errorlint // err may be nil
		}
		return nil
	})
	watches := make([]clientv3.WatchChan, watchCount)
	for index := range watches {
		watches[index] = client.Watch(ctx, getNamespacePrefix(index), clientv3.WithPrefix(), clientv3.WithRev(listRevision+1), clientv3.WithPrevKV())
	}
	for index, watch := range watches {
		response := <-watch
		if index%changedEvery == 0 {
			require.Equal(t, marker.Header.Revision, response.CompactRevision, "namespace %d", index)
			continue
		}
		require.NoError(t, response.Err(), "namespace %d", index)
		require.Len(t, response.Events, 1)
		require.Equal(t, "retained", string(response.Events[0].Kv.Value))
		require.Equal(t, "listed", string(response.Events[0].PrevKv.Value))
	}
}
