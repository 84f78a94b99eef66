package operations

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/rovana-cloud/kshard/test/harness"
)

func TestRangeDeletion(t *testing.T) {
	d, ctx := createDeployment(t, 1, allRoles), harness.NewContext(t)
	nodes, client := d.startWithTLS(t)
	runEtcdctl := func(t *testing.T, arguments ...string) string {
		return harness.RequireCommand(t, harness.BuildEtcdctl(t), append(d.listClientFlags(1, "client"), arguments...)...)
	}
	countKeys := func(t *testing.T, prefix string) int64 {
		response, err := client.Get(ctx, prefix, clientv3.WithPrefix(), clientv3.WithCountOnly())
		require.NoError(t, err)
		return response.Count
	}
	watchDeletes := func(t *testing.T, prefix string) clientv3.WatchChan {
		events := client.Watch(harness.NewContext(t), prefix, clientv3.WithPrefix(), clientv3.WithFilterPut(), clientv3.WithCreatedNotify())
		<-events
		return events
	}

	t.Run("each key of two shards gets its own revision", func(t *testing.T) {
		d.runAdminCommand(t, "split", "pods", "--at", "m")
		for _, prefix := range []string{"/registry/pods/a/", "/registry/pods/z/", "/registry/podtemplates/a/"} {
			putNumberedKeys(t, client, prefix, 192, "value")
		}
		events := watchDeletes(t, "/registry/")
		require.Equal(t, "384\n", runEtcdctl(t, "del", "--prefix", "/registry/pods/", "--command-timeout", "1m"))
		var revisions []int64
		for len(revisions) < 384 {
			response, isOpen := <-events
			require.True(t, isOpen)
			for _, event := range response.Events {
				revisions = append(revisions, event.Kv.ModRevision)
			}
		}
		require.IsIncreasing(t, revisions)
		require.Contains(t, d.runAdminCommand(t, "backup", d.getPath("past.backup"), "--revision", fmt.Sprint(revisions[200])), " 577 objects")
		require.Zero(t, countKeys(t, "/registry/pods/"))
		require.Equal(t, "0\n", runEtcdctl(t, "del", "--prefix", "/registry/pods/"))
		require.Equal(t, "0\n", runEtcdctl(t, "del", "/registry/a/", "/a"))
		require.EqualValues(t, 193, countKeys(t, "/registry/"))
	})
	const prefix, keyCount = "/registry/jobs/default/", 8000
	startDeletion := func(ctx context.Context, t *testing.T) chan error {
		events, result := watchDeletes(t, prefix), make(chan error, 1)
		go func() {
			_, err := client.Delete(ctx, prefix, clientv3.WithPrefix())
			result <- err
		}()
		<-events
		return result
	}
	t.Run("it outlasts a cancellation, and a backup waits for it", func(t *testing.T) {
		putNumberedKeys(t, client, prefix, keyCount, "value")
		callContext, cancel := context.WithCancel(ctx)
		startDeletion(callContext, t)
		cancel()
		require.Contains(t, d.runAdminCommand(t, "backup", d.getPath("kshard.backup")), " 193 objects")
		require.Zero(t, countKeys(t, prefix))
		waitForLogLine(t, nodes[0], "deleted_keys=8000")
	})
	t.Run("each revision has the state that the events give", func(t *testing.T) {
		for _, prefix := range []string{"/registry/pods/a/", "/registry/pods/z/"} {
			putNumberedKeys(t, client, prefix, 2, "value")
		}
		events := watchDeletes(t, "/registry/pods/")
		before, err := client.Get(ctx, "/registry/pods")
		require.NoError(t, err)
		deletion, err := client.Delete(ctx, "/registry/pods/", clientv3.WithRange("/registry/pods/\xff"))
		require.NoError(t, err)
		var deleteRevisions []int64
		var deletedKeys []string
		for len(deletedKeys) < 4 {
			response, isOpen := <-events
			require.True(t, isOpen)
			for _, event := range response.Events {
				deleteRevisions, deletedKeys = append(deleteRevisions, event.Kv.ModRevision), append(deletedKeys, string(event.Kv.Key))
			}
		}
		commitRevision := readLoggedPreviousRevision(t, nodes[0], 4)
		require.IsIncreasing(t, slices.Concat([]int64{before.Header.Revision, commitRevision}, deleteRevisions, []int64{deletion.Header.Revision}))
		// The revision of the reply is that of the last shard's finish.
		for revision := before.Header.Revision; revision <= deletion.Header.Revision; revision++ {
			response, err := client.Get(ctx, "/registry/pods/", clientv3.WithPrefix(), clientv3.WithRev(revision))
			require.NoError(t, err, "revision %d", revision)
			var keys []string
			for _, keyValue := range response.Kvs {
				keys = append(keys, string(keyValue.Key))
			}
			deletedCount, _ := slices.BinarySearch(deleteRevisions, revision+1)
			require.ElementsMatch(t, deletedKeys[deletedCount:], keys, "revision %d", revision)
			require.EqualValues(t, len(keys), response.Count, "revision %d", revision)
			others, err := client.Get(ctx, "/registry/podtemplates/", clientv3.WithPrefix(), clientv3.WithCountOnly(), clientv3.WithRev(revision))
			require.NoError(t, err, "revision %d", revision)
			require.EqualValues(t, 192, others.Count)
		}
	})
	t.Run("a key that is created later survives", func(t *testing.T) {
		putNumberedKeys(t, client, prefix, keyCount, "value")
		result := startDeletion(ctx, t)
		_, err := client.Put(ctx, prefix+"later", "value")
		require.NoError(t, err)
		require.NoError(t, <-result)
		require.EqualValues(t, 1, countKeys(t, prefix))
	})
	t.Run("an open range ends at the last key", func(t *testing.T) {
		require.Equal(t, "193\n", runEtcdctl(t, "del", "--from-key", prefix))
		requireValue(t, client, "value")
	})
}

// readLoggedPreviousRevision returns the last revision before the range deletion that has deleted keyCount keys.
func readLoggedPreviousRevision(t *testing.T, gateway *harness.Process, keyCount int) int64 {
	prefix := fmt.Sprintf("deleted_keys=%d previous_revision=", keyCount)
	waitForLogLine(t, gateway, prefix)
	_, suffix, _ := strings.Cut(gateway.ReadLog(t), prefix)
	var revision int64
	_, err := fmt.Sscan(suffix, &revision)
	require.NoError(t, err)
	return revision
}
