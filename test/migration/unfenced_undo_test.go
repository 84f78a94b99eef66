package migration

import (
	"errors"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/rovana-cloud/kshard/internal/base/knownissue"
	"github.com/rovana-cloud/kshard/test/harness"
)

// An undo compares only the mod revision in v0.4.0, and before the activation of format version 5.
func TestKnownIssueUndoDoesNotFenceWritesOfFormat4(t *testing.T) {
	t.Parallel()
	cluster, path := harness.StartCluster(t, harness.ClusterOptions{ShardCount: 1}), filepath.Join(t.TempDir(), "test.backup")
	client, key := harness.NewClient(t, cluster.Endpoints), getPodKey(0)
	current, err := client.Put(harness.NewContext(t), key, "current")
	require.NoError(t, err)
	cluster.RequireSubcommand(t, "backup", path)
	require.Contains(t, cluster.RequireSubcommand(t, "restore", path, "--prefix=/", "--overwrite"), "1 identical")
	isUnchanged := clientv3.Compare(clientv3.ModRevision(key), "=", current.Header.Revision)
	response, err := client.Txn(harness.NewContext(t)).If(isUnchanged).Then(clientv3.OpPut(key, "outdated")).Commit()
	require.NoError(t, err)
	if response.Succeeded {
		err = errors.New("the delayed write has replaced the restored value")
	}
	knownissue.ExpectFailure(t, err, "replaced the restored value")
}
