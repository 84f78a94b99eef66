package migration

import (
	"path/filepath"
	"sort"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/rovana-cloud/kshard/test/harness"
)

func TestUndoRestoresObjectsAtTheSizeLimit(t *testing.T) {
	t.Parallel()
	const minValueSize = 3<<19 - 128
	cluster, path := harness.StartCluster(t, harness.ClusterOptions{ShardCount: 1}), filepath.Join(t.TempDir(), "test.backup")
	client, ctx := harness.NewClient(t, cluster.Endpoints), harness.NewContext(t)
	deletedKey, changedKey := getPodKey(0), getPodKey(1)
	value := strings.Repeat("x", minValueSize-1+sort.Search(128, func(excess int) bool {
		_, err := client.Put(ctx, deletedKey, strings.Repeat("x", minValueSize+excess))
		return err != nil
	}))
	putValue(t, client, deletedKey, value)
	putValue(t, client, changedKey, value)
	_, err := client.Txn(ctx).Then(clientv3.OpPut(changedKey, value)).Commit()
	require.ErrorIs(t, err, rpctypes.ErrRequestTooLarge)
	expected := listObjects(t, client, 0)
	cluster.RequireSubcommand(t, "backup", path)

	deleteAllObjects(t, client)
	putValue(t, client, changedKey, "changed")
	cluster.RequireSubcommand(t, "restore", path, "--prefix", podPrefix, "--overwrite")
	verifyAndDeleteObjects(t, client, expected, false)
}
