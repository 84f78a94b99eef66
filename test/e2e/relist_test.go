package e2e

import (
	"errors"
	"fmt"
	"strconv"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"

	"github.com/rovana-cloud/kshard/test/harness"
	"github.com/rovana-cloud/kshard/test/harness/kube"
)

const (
	busyNamespace  = "busy"
	quietNamespace = "quiet"
	// minInformerCount guards against a run in which the controller manager's informers are absent,
	// or relist without trying to resume.
	minInformerCount = 40
)

// relists holds the informers that listed again after a rolling restart.
type relists struct {
	unfiltered []informerID
	filtered   []informerID
}

// TestRelistsAfterRollingRestart counts the informers that relist when their API servers restart
// after the informers' revisions have been compacted.
func TestRelistsAfterRollingRestart(t *testing.T) {
	t.Parallel()
	kube.RunOnEachVersion(t, testRelistsAfterRollingRestart)
}

func testRelistsAfterRollingRestart(t *testing.T, version kube.Version) {
	startKshard := func(t *testing.T, flags ...string) []string {
		harness.SkipOnEtcd(t)
		return harness.StartCluster(t, harness.ClusterOptions{GatewayCount: 2, Flags: flags}).Endpoints
	}
	t.Run("etcd", func(t *testing.T) {
		t.Parallel()
		result := measureRelists(t, version, []string{harness.StartEtcd(t)}, true)
		assert.NotEmpty(t, result.unfiltered, "the workload must make quiet informers relist on the baseline")
		assert.NotEmpty(t, result.filtered)
	})
	t.Run("Default", func(t *testing.T) {
		t.Parallel()
		assert.Empty(t, measureRelists(t, version, startKshard(t), false).unfiltered)
	})
	// Without a minimum retention, only expiry by range and bookmarks prevent relists.
	t.Run("NoMinRetention", func(t *testing.T) {
		t.Parallel()
		assert.Empty(t, measureRelists(t, version, startKshard(t, "--min-retention=0"), true).unfiltered)
	})
	t.Run("NoMinRetentionWithBookmarks", func(t *testing.T) {
		t.Parallel()
		endpoints := startKshard(t, "--min-retention=0", "--bookmark-prefix=/registry/", "--bookmark-interval=500ms")
		assert.Equal(t, relists{}, measureRelists(t, version, endpoints, true))
	})
}

// measureRelists runs the workload. discardsAtOnce says that a compaction takes effect at once.
//
// Only the first run of the first API server compacts. No compaction therefore passes an informer
// while it is disconnected, as with the default interval of five minutes and a short restart.
func measureRelists(t *testing.T, version kube.Version, endpoints []string, discardsAtOnce bool) relists {
	controlPlane := kube.NewControlPlane(t, endpoints)
	controlPlane.Version = version
	logsBefore := []auditLog{newAuditLog(t), newAuditLog(t)}
	servers := []*kube.APIServer{
		controlPlane.StartAPIServer(t, append(logsBefore[0].getFlags(), "--etcd-compaction-interval=3s")...),
		controlPlane.StartAPIServer(t, append(logsBefore[1].getFlags(), "--etcd-compaction-interval=0")...),
	}
	servers[0].StartControllerManager(t)
	createNamespace(t, servers[0], busyNamespace)
	createNamespace(t, servers[0], quietNamespace)
	for _, server := range servers {
		configMaps := server.DynamicClient.Resource(configMapResource)
		startInformer(t, server.DynamicClient.Resource(podResource), "")
		startInformer(t, configMaps, "")
		startInformer(t, configMaps.Namespace(quietNamespace), "")
		startInformer(t, configMaps, "matches=nothing")
	}
	for _, log := range logsBefore {
		waitForStableWatches(t, log, nil)
	}
	writeUntilCompacted(t, servers[1], harness.NewClient(t, endpoints), discardsAtOnce)

	var activitiesBefore []informerActivity
	logsAfter := []auditLog{newAuditLog(t), newAuditLog(t)}
	for index, server := range servers {
		activitiesBefore = append(activitiesBefore, waitForStableWatches(t, logsBefore[index], nil))
		server.Restart(t, append(logsAfter[index].getFlags(), "--etcd-compaction-interval=0")...)
	}

	var result relists
	informerCount, resumedCount := 0, 0
	for index, before := range activitiesBefore {
		after := waitForStableWatches(t, logsAfter[index], before.stableWatchCounts)
		for informer := range before.stableWatchCounts {
			informerCount++
			if after.resumed[informer] {
				resumedCount++
			}
			switch {
			case !after.listed[informer]:
			case informer.Selector == "":
				result.unfiltered = append(result.unfiltered, informer)
			default:
				result.filtered = append(result.filtered, informer)
			}
		}
	}
	t.Logf("of %d informers, %d tried to resume, and %d unfiltered and %d filtered relisted",
		informerCount, resumedCount, len(result.unfiltered), len(result.filtered))
	require.GreaterOrEqual(t, resumedCount, minInformerCount, "informers that tried to resume a watch")
	return result
}

// waitForStableWatches waits until every open watch is stable and the expected ones are among them.
func waitForStableWatches(t *testing.T, log auditLog, expectedCounts map[informerID]int) informerActivity {
	var activity informerActivity
	harness.WaitUntil(t, "every informer has a stable watch", func() error {
		activity = log.readActivity(t)
		for informer, expectedCount := range expectedCounts {
			if activity.stableWatchCounts[informer] < expectedCount {
				return fmt.Errorf("informer %+v has no stable watch", informer)
			}
		}
		stableCount := 0
		for _, watchCount := range activity.stableWatchCounts {
			stableCount += watchCount
		}
		if stableCount < activity.openWatchCount {
			return fmt.Errorf("%d of %d watches are stable", stableCount, activity.openWatchCount)
		}
		return nil
	})
	return activity
}

// writeUntilCompacted writes config maps until an API server has compacted past the first ones.
func writeUntilCompacted(t *testing.T, server *kube.APIServer, client *clientv3.Client, discardsAtOnce bool) {
	ctx := harness.NewContext(t)
	createConfigMap := func() int64 {
		configMap := &corev1.ConfigMap{ObjectMeta: metav1.ObjectMeta{GenerateName: "busy-"}}
		created, err := server.Client.CoreV1().ConfigMaps(busyNamespace).Create(ctx, configMap, metav1.CreateOptions{})
		require.NoError(t, err)
		revision, err := strconv.ParseInt(created.ResourceVersion, 10, 64)
		require.NoError(t, err)
		return revision
	}
	firstRevision := createConfigMap()
	harness.WaitUntil(t, "the first config map's revision is compacted", func() error {
		createConfigMap()
		response, err := client.Get(ctx, "compact_rev_key")
		require.NoError(t, err)
		if len(response.Kvs) == 0 {
			return errors.New("compact_rev_key does not exist")
		}
		compactionRevision, err := strconv.ParseInt(string(response.Kvs[0].Value), 10, 64)
		require.NoError(t, err)
		if compactionRevision <= firstRevision {
			return fmt.Errorf("compaction revision %d is not above %d", compactionRevision, firstRevision)
		}
		if !discardsAtOnce {
			return nil
		}
		_, err = client.Get(ctx, "/registry/configmaps/", clientv3.WithPrefix(), clientv3.WithRev(firstRevision))
		if !errors.Is(err, rpctypes.ErrCompacted) {
			return errors.Join(fmt.Errorf("revision %d has not expired", firstRevision), err)
		}
		return nil
	})
}
