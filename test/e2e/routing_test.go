package e2e

import (
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/runtime/schema"
	"k8s.io/apimachinery/pkg/watch"
	"k8s.io/client-go/discovery"
	"k8s.io/client-go/dynamic"
	"k8s.io/client-go/kubernetes"
	"k8s.io/client-go/rest"

	"github.com/rovana-cloud/kshard/internal/base/knownissue"
	"github.com/rovana-cloud/kshard/test/harness"
	"github.com/rovana-cloud/kshard/test/harness/kube"
)

// startRoutedServers starts two API servers behind the sample HAProxy, and returns the configuration of its clients.
// With hasOwnGateways, each server uses only the gateway of its index.
func startRoutedServers(t *testing.T, cluster *harness.Cluster, hasOwnGateways bool) ([]*kube.APIServer, *harness.Process, *rest.Config) {
	controlPlane := kube.NewControlPlane(t, cluster.Endpoints)
	controlPlane.Version = kube.KshardAPIServer
	servers := []*kube.APIServer{controlPlane.StartAPIServer(t), controlPlane.StartAPIServer(t)}
	if hasOwnGateways {
		for index, server := range servers {
			server.SetStoreEndpoints(cluster.Endpoints[index])
			server.Restart(t)
		}
	}
	address, config := harness.FormatLoopbackAddress(harness.ReservePorts(t, 1)), rest.CopyConfig(servers[0].Config)
	proxy := harness.StartProcess(t, filepath.Join(t.TempDir(), "haproxy.log"), "env",
		"LISTEN_ADDRESS="+address, "SERVING_PEM="+controlPlane.WriteServingPEM(t), "API_CA="+config.CAFile,
		"FIRST_SERVER="+strings.TrimPrefix(servers[0].Config.Host, "https://"), "SECOND_SERVER="+strings.TrimPrefix(servers[1].Config.Host, "https://"),
		harness.FindProgram(t, "haproxy"), "-f", filepath.Join(harness.GetRepositoryRoot(t), "deploy", "route-watches.haproxy.cfg"))
	config.Host = "https://" + address
	ctx, pods := harness.NewContext(t), kubernetes.NewForConfigOrDie(config).CoreV1().Pods("")
	proxy.WaitUntil(t, "the proxy serves", func() error {
		_, err := pods.List(ctx, metav1.ListOptions{})
		return err
	})
	return servers, proxy, config
}

func TestRoutedWatchesOfOneTypeShareAServer(t *testing.T) {
	servers, _, config := startRoutedServers(t, harness.StartCluster(t, harness.ClusterOptions{}), false)
	ctx, client := harness.NewContext(t), dynamic.NewForConfigOrDie(config)
	getResource := func(name string) dynamic.NamespaceableResourceInterface {
		return client.Resource(schema.GroupVersionResource{Version: "v1", Resource: name})
	}

	// The servers themselves watch none of these types.
	serverIndexes := map[string]int{}
	for _, resource := range []string{"pods", "secrets", "serviceaccounts", "events", "podtemplates", "replicationcontrollers", "persistentvolumeclaims"} {
		for _, namespace := range []string{"", "default", "kube-system"} {
			_, err := getResource(resource).Namespace(namespace).Watch(ctx, metav1.ListOptions{})
			require.NoError(t, err)
		}
		// The Python client capitalizes the value.
		_, err := kubernetes.NewForConfigOrDie(config).CoreV1().RESTClient().Get().Resource(resource).Param("watch", "True").Watch(ctx)
		require.NoError(t, err)
		var counts []int
		harness.WaitUntil(t, "the servers count the watches of "+resource, func() error {
			counts = []int{sumMetric(t, servers[0], "kshard_apiserver_watchers", resource), sumMetric(t, servers[1], "kshard_apiserver_watchers", resource)}
			if counts[0]+counts[1] != 4 {
				return fmt.Errorf("the counts are %v", counts)
			}
			return nil
		})
		require.ElementsMatch(t, []int{0, 4}, counts, resource)
		serverIndexes[resource] = slices.Index(counts, 4)
	}
	require.Subset(t, slices.Collect(maps.Values(serverIndexes)), []int{0, 1})

	watcher, err := getResource("pods").Watch(ctx, metav1.ListOptions{})
	require.NoError(t, err)
	require.NoError(t, syscall.Kill(servers[serverIndexes["pods"]].GetPID(), syscall.SIGSTOP))
	for event := range watcher.ResultChan() {
		require.Equal(t, watch.Error, event.Type)
	}
	require.NoError(t, ctx.Err(), "the proxy must end the watch of a paused server")

	servers[serverIndexes["pods"]].Kill()
	harness.WaitUntil(t, "the other server takes the watches of pods", func() (err error) {
		watcher, err = getResource("pods").Watch(ctx, metav1.ListOptions{})
		return err
	})
	pod := createPod(t, servers[1-serverIndexes["pods"]], newPod("default", "example", nil))
	require.Equal(t, []change{newChange(watch.Added, pod)}, receiveChanges(t, watcher, 1))
}

func TestRoutedWatchesContinueAfterAStoreOutage(t *testing.T) {
	cluster := harness.StartCluster(t, harness.ClusterOptions{})
	servers, proxy, config := startRoutedServers(t, cluster, false)
	ctx, pods := harness.NewContext(t), kubernetes.NewForConfigOrDie(config).CoreV1().Pods("default")
	watcher, err := pods.Watch(ctx, metav1.ListOptions{})
	require.NoError(t, err)
	pod := createPod(t, servers[0], newPod("default", "before", nil))
	require.Equal(t, []change{newChange(watch.Added, pod)}, receiveChanges(t, watcher, 1))

	coordinators := cluster.GetStatus(t).GetNodesWithRole(harness.RoleCoordinator)
	for _, node := range coordinators {
		cluster.PauseNode(t, node.ID)
	}
	for _, backend := range []string{"watches", "requests"} {
		proxy.WaitUntil(t, "no server of backend "+backend+" is ready", func() error {
			if expected := fmt.Sprintf("backend '%s' has no server available", backend); !strings.Contains(proxy.ReadLog(t), expected) {
				return fmt.Errorf("the log lacks %q", expected)
			}
			return nil
		})
	}
	_, err = discovery.NewDiscoveryClientForConfigOrDie(config).ServerVersion()
	require.NoError(t, err, "the proxy must forward requests while no server is ready")
	for _, node := range coordinators {
		cluster.ResumeNode(t, node.ID)
	}

	servers[0].WaitUntilReady(t)
	pod = createPod(t, servers[0], newPod("default", "after", nil))
	require.Equal(t, []change{newChange(watch.Added, pod)}, receiveChanges(t, watcher, 1))
}

func TestKnownIssueRoutedWatchStaysOnAServerWithoutTheStore(t *testing.T) {
	const maxStall = 10 * time.Second
	cluster := harness.StartCluster(t, harness.ClusterOptions{GatewayCount: 2})
	gateways := cluster.GetStatus(t).GetNodesWithRole(harness.RoleGateway)
	servers, proxy, config := startRoutedServers(t, cluster, true)
	watcher, err := kubernetes.NewForConfigOrDie(config).CoreV1().Pods("default").Watch(harness.NewContext(t), metav1.ListOptions{})
	require.NoError(t, err)
	pod := createPod(t, servers[0], newPod("default", "before", nil))
	require.Equal(t, []change{newChange(watch.Added, pod)}, receiveChanges(t, watcher, 1))

	index := min(sumMetric(t, servers[1], "kshard_apiserver_watchers", "pods"), 1)
	cluster.PauseNode(t, gateways[index].ID)
	defer cluster.ResumeNode(t, gateways[index].ID)
	createPod(t, servers[1-index], newPod("default", "after", nil))
	var violation error
	select {
	case <-watcher.ResultChan():
	case <-time.After(maxStall):
		violation = fmt.Errorf("the watch has neither an event nor an end after %v:\n%s", maxStall, proxy.ReadLog(t))
	}
	knownissue.ExpectFailure(t, violation, "neither an event nor an end")
}
