package operations

import (
	"bytes"
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/rovana-cloud/kshard/test/harness"
)

// findFilesWithValues returns the data files that contain the first 24 bytes of any of values, which compression keeps.
func (d *deployment) findFilesWithValues(t *testing.T, values map[string][]byte) (paths []string) {
	require.NoError(t, filepath.WalkDir(d.directory, func(path string, _ fs.DirEntry, _ error) error {
		content, _ := os.ReadFile(path) // A directory or a deleted file has none.
		for _, value := range values {
			if bytes.Contains(content, value[:24]) {
				paths = append(paths, path)
				break
			}
		}
		return nil
	}))
	return paths
}

func TestErasedValuesLeaveAllFiles(t *testing.T) {
	d, ctx, random := createDeployment(t, 3, allRoles, allRoles, allRoles), harness.NewContext(t), rand.NewChaCha8([32]byte{})
	nodes := []*harness.Process{d.startNode(t, 1), d.startNode(t, 2), d.startNode(t, 3)}
	client := connectTo(t, d.getClientAddress(1))
	waitForPut(t, client, "value")
	runKshard := func(arguments ...string) error {
		_, err := harness.RunCommand(ctx, d.binary, append(arguments, "--endpoints", d.getClientAddress(1))...)
		return err
	}
	var lastRevision int64
	putValues := func(prefix string) map[string][]byte {
		values := map[string][]byte{}
		// Inline, separated, large and compressible values.
		for index, sizes := range [][2]int{{40, 40}, {2000, 2000}, {1 << 20, 1 << 20}, {50_000, 32}} {
			key, value := fmt.Sprint(prefix, index), make([]byte, sizes[0])
			_, _ = random.Read(value[:sizes[1]])
			response, err := client.Put(ctx, key, string(value))
			require.NoError(t, err)
			values[key], lastRevision = value, response.Header.Revision
		}
		return values
	}
	requireSecrets := func(t *testing.T, revision int64, valueSets ...map[string][]byte) {
		response, err := client.Get(ctx, "/registry/secrets/", clientv3.WithPrefix(), clientv3.WithRev(revision))
		require.NoError(t, err, "a read at the revision of the last Compact call")
		expected, actual := map[string][]byte{}, map[string][]byte{}
		for _, values := range valueSets {
			maps.Copy(expected, values)
		}
		for _, keyValue := range response.Kvs {
			actual[string(keyValue.Key)] = keyValue.Value
		}
		require.True(t, maps.EqualFunc(expected, actual, bytes.Equal), "the secrets at revision %d", revision)
	}
	require.NoError(t, runKshard("settings", "--min-retention", "0s"))
	liveValues, oldValues := putValues("/registry/secrets/a/"), putValues("/registry/secrets/z/")
	nodes[1].Stop(t) // It flushes the values to tables and blob files.
	d.startNode(t, 2)
	require.NoError(t, runKshard("split", "secrets", "--at", "m"))

	t.Run("defragment after a move, with the last write at the compaction revision", func(t *testing.T) {
		newValues := putValues("/registry/secrets/z/")
		compactRevision := lastRevision
		_, err := client.Compact(ctx, compactRevision)
		require.NoError(t, err)
		require.NotEmpty(t, d.findFilesWithValues(t, oldValues))
		_, err = client.Defragment(ctx, d.getClientAddress(1))
		require.NoError(t, err)
		require.Empty(t, d.findFilesWithValues(t, oldValues))
		oldValues = newValues

		_, err = client.Defragment(ctx, d.getClientAddress(2))
		require.NoError(t, err)
		_, err = client.Get(ctx, "/registry/secrets/z/0", clientv3.WithRev(compactRevision+1))
		require.NoError(t, err, "a second gateway has raised the compaction revision")
		require.Equal(t, 1, strings.Count(nodes[0].ReadLog(t), "erased the compacted values"), "rewrites of node 1")
		putValues("/registry/secrets/y/")
		requireSecrets(t, compactRevision, liveValues, oldValues)
		_, err = client.Get(ctx, "/registry/secrets/z/0", clientv3.WithRev(compactRevision-1))
		require.ErrorIs(t, err, rpctypes.ErrCompacted)
	})
	t.Run("defragment with a write after the compaction revision", func(t *testing.T) {
		retainedValues := putValues("/registry/secrets/y/")
		response, err := client.Delete(ctx, "/registry/secrets/y/0")
		require.NoError(t, err)
		compactRevision := response.Header.Revision - 1
		_, err = client.Compact(ctx, compactRevision)
		require.NoError(t, err)
		_, err = client.Defragment(ctx, d.getClientAddress(1))
		require.NoError(t, err)
		requireSecrets(t, compactRevision, liveValues, retainedValues, oldValues)
	})
	t.Run("a dead node is named", func(t *testing.T) {
		nodes[2].Kill()
		waitForPut(t, client, "value")
		for key := range oldValues {
			_, err := client.Delete(ctx, key)
			require.NoError(t, err)
		}
		require.ErrorContains(t, runKshard("erase", "--node-timeout", "0s"), "nodes [3] have not answered")
		require.NotEmpty(t, d.findFilesWithValues(t, oldValues))
	})
	d.startNode(t, 3)
	require.NoError(t, runKshard("erase"))
	require.Empty(t, d.findFilesWithValues(t, oldValues))

	preservedPath := d.getPath("data-2/store/diverged-shard-1")
	require.NoError(t, os.Mkdir(preservedPath, 0o700))
	require.ErrorContains(t, runKshard("erase"), fmt.Sprintf("%q on node 2", preservedPath))
	require.DirExists(t, preservedPath)
	require.NoError(t, os.Remove(preservedPath))
	require.NoError(t, runKshard("erase", "--revision", fmt.Sprint(lastRevision)))
	require.ErrorContains(t, runKshard("erase", "--revision", "1000000000000"), "current revision")
	for key, value := range liveValues {
		response, err := client.Get(ctx, key)
		require.NoError(t, err)
		require.Equal(t, value, response.Kvs[0].Value)
	}
}
