package e2e

import (
	"context"
	"fmt"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/types"
	"k8s.io/apimachinery/pkg/watch"

	"github.com/rovana-cloud/kshard/test/harness"
	"github.com/rovana-cloud/kshard/test/harness/kube"
)

const encryptionConfig = `{"apiVersion": "apiserver.config.k8s.io/v1", "kind": "EncryptionConfiguration", "resources": [
{"resources": ["pods", "secrets"], "providers": [{"aesgcm": {"keys": [{"name": "test", "secret": "MDEyMzQ1Njc4OWFiY2RlZg=="}]}}]}]}`

func newEncryptionFlag(t *testing.T) string {
	return "--encryption-provider-config=" + kube.WriteTemporaryFile(t, "encryption.json", []byte(encryptionConfig))
}

// startServerPair stores the pods of the namespaces a and b on different shards.
func startServerPair(t *testing.T, replicaCount int, flags ...string) (*harness.Cluster, *kube.APIServer, *kube.APIServer) {
	return startServerPairWithPolicy(t, replicaCount, nil, flags...)
}

// startServerPairWithPolicy keeps the default policy if policyFlags is nil.
func startServerPairWithPolicy(t *testing.T, replicaCount int, policyFlags []string, flags ...string) (cluster *harness.Cluster, stock, shared *kube.APIServer) {
	cluster = harness.StartCluster(t, harness.ClusterOptions{
		ShardCount: 3, GatewayCount: 3, Flags: []string{"--balancer=false", "--min-retention=0", "--replicas=" + strconv.Itoa(replicaCount)},
	})
	cluster.SplitPrefix(t, "pods", "b")
	controlPlane := kube.NewControlPlane(t, cluster.Endpoints)
	controlPlane.Version = kube.NewestVersion
	if policyFlags != nil {
		controlPlane.PolicyFlags = policyFlags
	}
	stock = controlPlane.StartAPIServer(t, flags...)
	createNamespace(t, stock, "a")
	createNamespace(t, stock, "b")
	controlPlane.Version = kube.KshardAPIServer
	return cluster, stock, controlPlane.StartAPIServer(t, flags...)
}

func startPodWatch(t *testing.T, server *kube.APIServer, namespace string, options metav1.ListOptions) watch.Interface {
	watcher, err := server.Client.CoreV1().Pods(namespace).Watch(t.Context(), options)
	require.NoError(t, err)
	return watcher
}

// requireEqualEvents compares two watches until both have delivered the pod lastName.
func requireEqualEvents(t *testing.T, stock, shared watch.Interface, lastName string) {
	for {
		expected := receiveEvent(t, stock)
		require.Equal(t, expected, receiveEvent(t, shared))
		require.NotEqual(t, watch.Error, expected.Type)
		if expected.Object.(metav1.Object).GetName() == lastName {
			return
		}
	}
}

func TestSharedWatchesEqualStockWatches(t *testing.T) {
	t.Run("Plaintext", func(t *testing.T) { compareServers(t) })
	t.Run("Encrypted", func(t *testing.T) {
		compareServers(t, newEncryptionFlag(t))
	})
}

func compareServers(t *testing.T, flags ...string) {
	cluster, stock, shared := startServerPair(t, 3, flags...)
	servers, ctx, status := []*kube.APIServer{stock, shared}, harness.NewContext(t), cluster.GetStatus(t)
	var pairs [][2]watch.Interface
	startWatches := func(resourceVersion string) {
		for _, namespace := range []string{"", "b"} {
			for _, labelSelector := range []string{"", "tier=0", "tier in (0,1)", "tier!=1"} {
				for _, fieldSelector := range []string{"", "spec.nodeName=node-0"} {
					options := metav1.ListOptions{LabelSelector: labelSelector, FieldSelector: fieldSelector, ResourceVersion: resourceVersion}
					pairs = append(pairs, [2]watch.Interface{startPodWatch(t, stock, namespace, options), startPodWatch(t, shared, namespace, options)})
				}
			}
		}
	}
	resourceVersion := listPods(t, shared, metav1.ListOptions{}).ResourceVersion
	startWatches(resourceVersion)
	shardID := status.GetShardIDsOfKeys("/registry/pods/a/x")[0]
	for round, injectFault := range []func(){
		func() { cluster.MovePrefix(t, "/registry/pods/b/", shardID) },
		func() { cluster.KillNode(t, status.GetNodesWithRole(harness.RoleGateway)[2].ID) },
		func() { cluster.KillNode(t, cluster.WaitForLeader(t, shardID)) },
		func() {
			revision, err := strconv.ParseInt(resourceVersion, 10, 64)
			require.NoError(t, err)
			_, err = harness.NewClient(t, cluster.Endpoints).Compact(ctx, revision)
			require.NoError(t, err)
		},
	} {
		// Every selector selects the last pod, which also has the highest key.
		var lastName string
		for index := range 22 {
			if index == 10 {
				injectFault()
			}
			lastName = fmt.Sprintf("pod-%d-%02d", round, index)
			pod := newPod([]string{"a", "b"}[index%2], lastName, map[string]string{"tier": "0"})
			pod.Spec.NodeName = fmt.Sprintf("node-%d", index%3)
			createPod(t, shared, pod)
			pods := servers[round%2].Client.CoreV1().Pods(pod.Namespace)
			for step := range index % 7 {
				_, err := pods.Patch(ctx, pod.Name, types.MergePatchType, fmt.Appendf(nil, `{"metadata":{"labels":{"tier":"%d"}}}`, (step+1)%3), metav1.PatchOptions{})
				require.NoError(t, err)
			}
			if index%5 == 0 {
				require.NoError(t, pods.Delete(ctx, pod.Name, *metav1.NewDeleteOptions(0)))
			}
		}
		startWatches(resourceVersion)
		startWatches("")
		for _, pair := range pairs {
			requireEqualEvents(t, pair[0], pair[1], lastName)
		}
		paged := listPods(t, shared, metav1.ListOptions{LabelSelector: "tier!=1", Limit: 3})
		for index := 0; paged.Continue != ""; index++ {
			page := listPods(t, servers[index%2], metav1.ListOptions{LabelSelector: "tier!=1", Limit: 3, Continue: paged.Continue})
			paged.Items, paged.Continue = append(paged.Items, page.Items...), page.Continue
		}
		require.Equal(t, listPods(t, stock, metav1.ListOptions{LabelSelector: "tier!=1"}).Items, paged.Items)
		resourceVersion = paged.ResourceVersion
	}
}

func TestSharedServerLeavesFrozenGateway(t *testing.T) {
	cluster, _, shared := startServerPair(t, 3)
	pods := shared.Client.CoreV1().Pods("a")
	watcher := startPodWatch(t, shared, "a", metav1.ListOptions{})
	for _, gateway := range cluster.GetStatus(t).GetNodesWithRole(harness.RoleGateway) {
		cluster.PauseNode(t, gateway.ID)
		startTime := time.Now()
		// A controller manager loses its leadership after this time.
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		var group errgroup.Group
		for range 9 {
			group.Go(func() error {
				_, err := pods.List(ctx, metav1.ListOptions{})
				return err
			})
		}
		require.NoError(t, group.Wait())
		pod := createPod(t, shared, newPod("a", fmt.Sprintf("pod-%d", gateway.ID), nil))
		require.Equal(t, []change{newChange(watch.Added, pod)}, receiveChanges(t, watcher, 1))
		require.NoError(t, ctx.Err())
		cancel()
		t.Logf("the failover from gateway %d took %s", gateway.ID, time.Since(startTime))
		cluster.ResumeNode(t, gateway.ID)
	}
}

func TestSharedWatchIgnoresUnreachableShard(t *testing.T) {
	cluster, _, shared := startServerPair(t, 1)
	pod := createPod(t, shared, newPod("b", "example", nil))
	options := metav1.ListOptions{ResourceVersion: pod.ResourceVersion}
	startPodWatch(t, shared, "", options)
	earlierWatcher := startPodWatch(t, shared, "b", options)
	cluster.KillNode(t, cluster.WaitForLeader(t, cluster.GetStatus(t).GetShardIDsOfKeys("/registry/pods/a/x")[0]))
	// Admission could need another type of the unreachable shard.
	response, err := harness.NewClient(t, cluster.Endpoints).Delete(harness.NewContext(t), "/registry/pods/b/example")
	require.NoError(t, err)
	pod.ResourceVersion = strconv.FormatInt(response.Header.Revision, 10)
	for _, watcher := range []watch.Interface{earlierWatcher, startPodWatch(t, shared, "b", options)} {
		require.Equal(t, []change{newChange(watch.Deleted, pod)}, receiveChanges(t, watcher, 1))
	}
}
