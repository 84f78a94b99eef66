package migration

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/test/harness"
)

// A fork is a replica's database under another name. The fault tests read one that a node has written.
func TestForkCommandsRecoverTheObjectsOfAReplica(t *testing.T) {
	t.Parallel()
	source, binary := harness.StartCluster(t, harness.ClusterOptions{ShardCount: 1}), harness.BuildKshard(t)
	client, path := harness.NewClient(t, source.Endpoints), filepath.Join(t.TempDir(), "fork.backup")
	requireError := func(expected string, arguments ...string) {
		_, err := harness.RunCommand(harness.NewContext(t), binary, append([]string{"fork"}, arguments...)...)
		require.ErrorContains(t, err, expected)
	}
	createObjects(t, client, 100)
	deletion, err := client.Delete(harness.NewContext(t), getPodKey(0))
	require.NoError(t, err)
	expected, leader := listObjects(t, client, 0), source.WaitForLeader(t, 1)
	directories, err := filepath.Glob(filepath.Join(source.Directory, "nodes", fmt.Sprint(leader), "data", "store", "replica-*"))
	require.NoError(t, err)
	require.Len(t, directories, 1)
	requireError("that no node uses", "list", directories[0])
	source.Stop(t)

	emptyDirectory := t.TempDir()
	requireError("holds no database", "export", emptyDirectory, path)
	require.NoError(t, os.Remove(emptyDirectory))
	require.Equal(t, fmt.Sprintf("%d delete %q\n", deletion.Header.Revision, getPodKey(0)),
		harness.RequireCommand(t, binary, "fork", "list", directories[0], fmt.Sprint("--after-revision=", deletion.Header.Revision-1)))
	harness.RequireCommand(t, binary, "fork", "export", directories[0], path)
	requireError("refusing to replace", "export", directories[0], path)

	target := harness.StartCluster(t, harness.ClusterOptions{ShardCount: 1})
	requireFailure(t, target, "--allow-partial", "restore", path)
	requireFailure(t, target, "--allow-other-cluster", "restore", path, "--prefix=/", "--allow-partial")
	requireFailure(t, target, "pass --allow-partial", "restore", path, "--namespace=default", "--allow-other-cluster")
	target.RequireSubcommand(t, "restore", path, "--prefix=/", "--prefix=c", "--prefix=\xff", "--allow-other-cluster", "--allow-partial")
	actual := listObjects(t, harness.NewClient(t, target.Endpoints), 0)
	require.Len(t, actual, len(expected))
	for index := range expected {
		require.Equal(t, expected[index].Key, actual[index].Key)
		require.Equal(t, expected[index].ValueHash, actual[index].ValueHash)
		require.Equal(t, expected[index].Lease != 0, actual[index].Lease != 0)
	}
}
