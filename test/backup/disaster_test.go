package backup

import (
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"
	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/fields"
	"k8s.io/client-go/tools/cache"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/tools/archive"
	"github.com/rovana-cloud/kshard/test/harness"
	"github.com/rovana-cloud/kshard/test/harness/kube"
)

const deletedPrefix, deletedKeyCount = "/registry/bulk/", 3000

var loadPrefixes = []string{"/registry/widgets/", "/registry/gadgets/", "/registry/devices/"}

func (c testCluster) createDeletedKeys(t *testing.T) {
	group, ctx := errgroup.WithContext(harness.NewContext(t))
	group.SetLimit(64)
	for index := range deletedKeyCount {
		group.Go(func() error {
			_, err := c.client.Put(ctx, fmt.Sprintf("%sns-%d/object-%d", deletedPrefix, index%10, index), "value")
			return err
		})
	}
	require.NoError(t, group.Wait())
	c.SplitPrefix(t, deletedPrefix, "ns-5")
}

// changeKeys moves keys and compacts the whole history.
func (c testCluster) changeKeys(t *testing.T, shardID uint64) {
	c.MovePrefix(t, loadPrefixes[0], shardID)
	_, err := c.client.Compact(harness.NewContext(t), c.putValue(t, "compacted", ""))
	require.NoError(t, err)
}

// createConfigMap waits until the informer equals a list that has the new object.
func createConfigMap(t *testing.T, server *kube.APIServer, informer cache.SharedInformer, name string) {
	t.Helper()
	client := server.Client.CoreV1().ConfigMaps(metav1.NamespaceDefault)
	_, err := client.Create(harness.NewContext(t), &corev1.ConfigMap{ObjectMeta: metav1.ObjectMeta{Name: name}}, metav1.CreateOptions{})
	require.NoError(t, err)
	harness.WaitUntil(t, "the informer equals a list", func() error {
		list, err := client.List(t.Context(), metav1.ListOptions{})
		if err != nil {
			return err
		}
		expected, actual := map[string]string{}, map[string]string{}
		for _, item := range list.Items {
			expected[item.Name] = item.ResourceVersion
		}
		for _, item := range informer.GetStore().List() {
			actual[item.(*corev1.ConfigMap).Name] = item.(*corev1.ConfigMap).ResourceVersion
		}
		if !maps.Equal(expected, actual) {
			return fmt.Errorf("the API server has %v and the informer has %v", expected, actual)
		}
		return nil
	})
}

// The informer is never restarted. Every change of the source happens under load.
func TestClusterIsDestroyedAndRestoredFromS3(t *testing.T) {
	t.Parallel()
	server, source, keyFlag := harness.StartS3Server(t), startCluster(t, 3, "--min-retention=0"), createKeyFlag(t)
	url, recorded := server.GetURL("production"), recordHistory(t, source)
	archived, backupArguments := openArchive(t, url, keyFlag), []string{"backup", url, "--continuous", "--base-interval=15s", keyFlag}
	apiServer := kube.NewControlPlane(t, source.Endpoints).StartAPIServer(t)
	informer := cache.NewSharedInformer(cache.NewListWatchFromClient(apiServer.Client.CoreV1().RESTClient(), "configmaps", metav1.NamespaceDefault, fields.Everything()), &corev1.ConfigMap{}, 0)
	go informer.RunWithContext(t.Context())
	source.createDeletedKeys(t)
	stopLoad := recorded.startLoad(t, source, loadPrefixes...)

	writer := source.startSubcommand(t, backupArguments...)
	waitForOutput(t, writer, "saved a base")
	firstRevision := recorded.waitForEvents(t, source)
	standby := startCluster(t, 2)
	follower := standby.startSubcommand(t, "restore", url, "--follow", keyFlag)
	source.requireFailure(t, "another continuous backup writes to this location", backupArguments...)
	createConfigMap(t, apiServer, informer, "saved")
	source.changeKeys(t, 2)
	deleted, err := source.client.Delete(harness.NewContext(t), deletedPrefix, clientv3.WithPrefix())
	require.NoError(t, err)
	require.EqualValues(t, deletedKeyCount, deleted.Deleted)
	waitForOutput(t, follower, "ready for the promotion")

	// The catalog's hold must cover each outage, in which the clients compact everything.
	writer.Kill()
	follower.Kill()
	source.changeKeys(t, 3)
	writer, follower = source.startSubcommand(t, backupArguments...), standby.startSubcommand(t, "restore", url, "--follow", keyFlag)
	waitForArchive(t, archived, recorded.waitForEvents(t, source))
	waitForOutput(t, follower, "ready for the promotion")
	require.NotContains(t, follower.ReadLog(t), "loaded", "the standby did not resume")
	server.Process.Kill()
	waitForOutput(t, writer, "retrying")
	source.changeKeys(t, 1)
	server.Start(t)
	waitForArchive(t, archived, recorded.waitForEvents(t, source))
	require.NotContains(t, writer.ReadLog(t), "has removed changes")
	standby.requireFailure(t, "still receives writes", "restore", url, "--promote", keyFlag)
	require.Contains(t, source.RequireSubcommand(t, "status"), `to "s3://backups/production": restorable through revision`)

	// The backup dies first, so that the record covers whatever it has saved.
	writer.Kill()
	lossTime := time.Now()
	createConfigMap(t, apiServer, informer, "lost")
	recorded.waitForEvents(t, source)
	source.Crash(t)
	apiServer.Kill()
	stopLoad()
	require.NoError(t, os.RemoveAll(source.Directory))

	restored := startCluster(t, 2)
	revision := parseRevision(t, restored.RequireSubcommand(t, "restore", url, keyFlag))
	require.Equal(t, recorded.getState(t, revision), restored.readState(t, 0))
	firstLost := recorded.findAcknowledgement(func(write acknowledgement) bool { return write.revision > revision })
	t.Logf("restored revision %d, which lacks the writes of the last %v", revision, lossTime.Sub(firstLost.time))
	output := standby.RequireSubcommand(t, "restore", url, "--promote", keyFlag)
	require.Equal(t, revision, parseRevision(t, output), output)
	require.Equal(t, recorded.getState(t, revision), standby.readState(t, 0))
	require.Zero(t, follower.WaitForExit(t))
	require.Greater(t, standby.putValue(t, "new", ""), recorded.changes[len(recorded.changes)-1].ModRevision)

	apiServer.SetStoreEndpoints(restored.Endpoints...)
	apiServer.Start(t)
	createConfigMap(t, apiServer, informer, "new")
	require.ElementsMatch(t, []string{"default/saved", "default/new"}, informer.GetStore().ListKeys())
	checkPastStates(t, archived, recorded, firstRevision, revision)
}

// checkPastStates compares states from first to last with the record.
func checkPastStates(t *testing.T, archived archive.Archive, recorded *history, first, last int64) {
	var deletions []int64
	for _, change := range recorded.changes {
		if strings.HasPrefix(change.key, deletedPrefix) && change.Version == 0 {
			deletions = append(deletions, change.ModRevision)
		}
	}
	requested := []int64{deletions[0], deletions[len(deletions)/2], deletions[len(deletions)-1]}
	for index := range int64(8) {
		requested = append(requested, first+(last-first)*index/8)
	}
	for _, target := range requested {
		state, _, revision := assembleState(t, archived, archive.Target{Revision: domain.Revision(target)})
		require.Equal(t, recorded.getState(t, revision), state, "revision %d", target)
		remaining := slices.DeleteFunc(slices.Collect(maps.Keys(state)), func(key string) bool { return !strings.HasPrefix(key, deletedPrefix) })
		require.Contains(t, []int{0, deletedKeyCount}, len(remaining), "revision %d", target)
		require.True(t, revision == target || (revision < target && len(remaining) > 0), "revision %d instead of %d", revision, target)
	}
	for _, target := range requested[3:] {
		pastTime := recorded.findAcknowledgement(func(write acknowledgement) bool { return write.revision >= target }).time
		state, _, revision := assembleState(t, archived, archive.Target{Time: pastTime})
		require.Equal(t, recorded.getState(t, revision), state, "time %v", pastTime)
		// Each writer has one write in flight, and its next one starts after pastTime.
		for _, prefix := range loadPrefixes {
			next := func(start time.Time) acknowledgement {
				return recorded.findAcknowledgement(func(write acknowledgement) bool {
					return strings.HasPrefix(write.key, prefix) && write.time.After(start)
				})
			}
			require.Less(t, revision, next(next(pastTime).time).revision, "the state is later than %v", pastTime)
		}
	}
}
