package e2e

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/watch"

	"github.com/rovana-cloud/kshard/test/harness"
)

// TestSharedServerRecordMatchesModel checks each list, event and bookmark that concurrent clients get during faults.
func TestSharedServerRecordMatchesModel(t *testing.T) {
	cluster, stock, shared := startServerPairWithPolicy(t, 3, []string{"--authorization-mode=Node,RBAC", "--disable-admission-plugins=ServiceAccount"}, "--etcd-compaction-interval=0")
	r := &podRecord{stock: stock, shared: shared, counts: map[string]int{}}
	r.historyRevision.Store(parseRevision(listPods(t, stock, metav1.ListOptions{}).ResourceVersion))
	require.NoError(t, r.checkNodeAccess(t.Context(), nil))
	var historyGroup, clientGroup sync.WaitGroup
	historyContext, stopHistory := context.WithCancel(t.Context())
	defer historyGroup.Wait()
	defer stopHistory()
	historyGroup.Go(func() { r.recordHistory(historyContext, t) })

	ctx, stopClients := context.WithCancel(t.Context())
	defer clientGroup.Wait()
	defer stopClients()
	for index := range 24 {
		random := rand.New(rand.NewPCG(*recordSeed, uint64(index)))
		clientGroup.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
				switch {
				case index < recordedWriterCount:
					r.writePod(ctx, random)
				case index == recordedWriterCount:
					_, _ = reviewAccess(ctx, shared, fmt.Sprintf("node-%d get :secrets: a/pod-0", random.IntN(recordedNodeCount))) // Keeps the node's watch.
					r.listPages(ctx, t, random)
				case index <= recordedWriterCount+3:
					r.watchPods(ctx, t, random, podQuery{}, time.Duration(6+random.IntN(6))*time.Second)
				default:
					r.watchPods(ctx, t, random, drawQuery(random), 0)
				}
			}
		})
	}
	for round := range *recordRoundCount {
		r.injectFaults(t, cluster, round)
	}
	stopClients()
	clientGroup.Wait()

	lastPod := createPod(t, shared, newPod("a", "last", nil))
	harness.WaitUntil(t, "the history is complete, and the node graph is current", func() error {
		if revision := r.historyRevision.Load(); revision < parseRevision(lastPod.ResourceVersion) {
			return fmt.Errorf("the history ends at revision %d, expected %s", revision, lastPod.ResourceVersion)
		}
		return r.checkNodeAccess(t.Context(), listPods(t, stock, metav1.ListOptions{}).Items)
	})
	stopHistory()
	historyGroup.Wait()
	t.Log(r.counts, "queue overflows:", sumMetric(t, shared, "kshard_apiserver_watch_overflows_total", "pods"))
	for _, write := range r.acknowledgedWrites {
		require.True(t, slices.ContainsFunc(r.history, func(event recordedEvent) bool { return event.eventType != watch.Deleted && event.podVersion == write }), "the history lacks %+v", write)
	}
	for _, write := range r.finalizingWrites {
		index := slices.IndexFunc(r.history, func(event recordedEvent) bool {
			return event.revision > write.revision && event.namespace == write.namespace && event.name == write.name
		})
		require.True(t, index >= 0 && r.history[index].eventType == watch.Deleted, "no deletion follows %+v", write)
	}
	for _, o := range r.observations {
		require.Equal(t, computeObservation(r.history, o), o)
	}
	for _, name := range []string{"acknowledged writes", "lists", "watch events", "bookmarks"} {
		require.Positive(t, r.counts[name], name)
	}
}

func (r *podRecord) injectFaults(t *testing.T, cluster *harness.Cluster, round int) {
	status, client := cluster.GetStatus(t), harness.NewClient(t, cluster.Endpoints)
	gateways, shardID := status.GetNodesWithRole(harness.RoleGateway), status.GetShardIDsOfKeys("/registry/pods/b/x")[0]
	pauseNode := func(nodeID uint64) {
		cluster.PauseNode(t, nodeID)
		time.Sleep(3 * time.Second)
		cluster.ResumeNode(t, nodeID)
	}
	for _, injectFault := range []func(){
		func() { pauseNode(gateways[round%len(gateways)].ID) },
		func() { cluster.RestartNode(t, gateways[(round+1)%len(gateways)].ID) },
		func() { pauseNode(cluster.WaitForLeader(t, shardID)) },
		func() { cluster.RestartNode(t, cluster.WaitForLeader(t, shardID)) },
		func() { cluster.MovePrefix(t, "/registry/pods/b/", shardID%uint64(len(status.Shards)-1)+1) },
		func() {
			// The watch of the history needs the previous values of later events.
			_, err := client.Compact(harness.NewContext(t), r.historyRevision.Load()-1)
			require.NoError(t, err)
		},
		func() {
			if round == 0 {
				cluster.RequireSubcommand(t, "index", "add", "pods", "--label", "tier")
			}
		},
	} {
		time.Sleep(time.Second)
		injectFault()
		r.waitForNewWrite(t)
	}
}

func (r *podRecord) waitForNewWrite(t *testing.T) {
	revision := r.historyRevision.Load()
	harness.WaitUntil(t, "the history has a new write", func() error {
		if r.historyRevision.Load() == revision {
			return fmt.Errorf("it ends at revision %d", revision)
		}
		return nil
	})
}
