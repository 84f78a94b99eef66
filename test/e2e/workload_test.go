package e2e

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	coordinationv1 "k8s.io/api/coordination/v1"
	corev1 "k8s.io/api/core/v1"
	"k8s.io/apimachinery/pkg/api/resource"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/fields"
	"k8s.io/apimachinery/pkg/util/wait"
	"k8s.io/client-go/kubernetes"
	"k8s.io/client-go/tools/cache"

	"github.com/rovana-cloud/kshard/test/harness"
	"github.com/rovana-cloud/kshard/test/harness/kube"
)

// startControlPlaneWithTLS starts three nodes with all roles and mutual TLS.
func startControlPlaneWithTLS(t *testing.T) (*kube.ControlPlane, []*harness.Process) {
	const nodeCount = 3
	binary, directory, port := harness.BuildKshard(t), t.TempDir(), harness.ReservePorts(t, 2*nodeCount)
	getPath := func(format string, arguments ...any) string {
		return filepath.Join(directory, fmt.Sprintf(format, arguments...))
	}
	clusterFile := "name: test\nshards: 2\nnodes:\n"
	var endpoints []string
	for index := range nodeCount {
		endpoints = append(endpoints, harness.FormatLoopbackAddress(port+index))
		clusterFile += fmt.Sprintf("  - {id: %d, roles: [coordinator, storage, gateway], client_address: %q, peer_address: %q}\n",
			index+1, endpoints[index], harness.FormatLoopbackAddress(port+nodeCount+index))
	}
	require.NoError(t, os.WriteFile(getPath("cluster.yaml"), []byte(clusterFile), 0o600))
	harness.RequireCommand(t, binary, "certs", "--cluster-file", getPath("cluster.yaml"), "--output-dir", directory)
	var nodes []*harness.Process
	for id := 1; id <= nodeCount; id++ {
		command := []string{binary, "node", "--cluster-file", getPath("cluster.yaml"), "--id", strconv.Itoa(id), "--data-dir", getPath("data-%d", id), "--memory-limit", "512MiB"}
		for _, prefix := range []string{"--", "--peer-"} {
			command = append(command, prefix+"cert-file", getPath("node-%d.crt", id), prefix+"key-file", getPath("node-%d.key", id), prefix+"trusted-ca-file", getPath("ca.crt"))
		}
		nodes = append(nodes, harness.StartProcess(t, getPath("node-%d.log", id), command...))
	}
	controlPlane := kube.NewControlPlane(t, endpoints)
	controlPlane.EnableStoreTLS(getPath("ca.crt"), getPath("client.crt"), getPath("client.key"))
	return controlPlane, nodes
}

// startSimulatedNode makes the calls of a kubelet, with its permissions, until the test ends. It repeats those that fail.
func startSimulatedNode(t *testing.T, client kubernetes.Interface, nodeName string) {
	ctx, capacity := t.Context(), corev1.ResourceList{corev1.ResourcePods: resource.MustParse("100")}
	_, err := client.CoreV1().Nodes().Create(ctx, &corev1.Node{
		ObjectMeta: metav1.ObjectMeta{Name: nodeName},
		Status:     corev1.NodeStatus{Capacity: capacity, Allocatable: capacity, Conditions: []corev1.NodeCondition{{Type: corev1.NodeReady, Status: corev1.ConditionTrue}}},
	}, metav1.CreateOptions{})
	require.NoError(t, err)
	leases := client.CoordinationV1().Leases(corev1.NamespaceNodeLease)
	_, err = leases.Create(ctx, &coordinationv1.Lease{ObjectMeta: metav1.ObjectMeta{Name: nodeName}}, metav1.CreateOptions{})
	require.NoError(t, err)
	informer := cache.NewSharedInformer(cache.NewListWatchFromClient(client.CoreV1().RESTClient(), "pods", metav1.NamespaceAll,
		fields.OneTermEqualSelector("spec.nodeName", nodeName)), &corev1.Pod{}, 0)
	var group sync.WaitGroup
	t.Cleanup(group.Wait)
	group.Go(func() { informer.RunWithContext(ctx) })
	group.Go(func() {
		wait.UntilWithContext(ctx, func(ctx context.Context) {
			if lease, err := leases.Get(ctx, nodeName, metav1.GetOptions{}); err == nil {
				lease.Spec.RenewTime = new(metav1.NowMicro())
				_, _ = leases.Update(ctx, lease, metav1.UpdateOptions{})
			}
			for _, pod := range informer.GetStore().List() {
				if err := synchronizePod(ctx, client, pod.(*corev1.Pod)); err != nil {
					t.Logf("%s: %v", nodeName, err)
				}
			}
		}, 200*time.Millisecond)
	})
}

func synchronizePod(ctx context.Context, client kubernetes.Interface, pod *corev1.Pod) error {
	core := client.CoreV1()
	if pod.DeletionTimestamp != nil {
		return core.Pods(pod.Namespace).Delete(ctx, pod.Name, *metav1.NewDeleteOptions(0))
	} else if pod.Status.Phase == corev1.PodRunning {
		return nil
	}
	if _, err := core.ConfigMaps(pod.Namespace).Get(ctx, "kube-root-ca.crt", metav1.GetOptions{}); err != nil {
		return err
	}
	if _, err := core.ServiceAccounts(pod.Namespace).CreateToken(ctx, pod.Spec.ServiceAccountName, newTokenRequest("Pod", pod), metav1.CreateOptions{}); err != nil {
		return err
	}
	pod, err := core.Pods(pod.Namespace).Get(ctx, pod.Name, metav1.GetOptions{})
	if err != nil {
		return err
	}
	pod.Status.Phase, pod.Status.Conditions = corev1.PodRunning, []corev1.PodCondition{{Type: corev1.PodReady, Status: corev1.ConditionTrue}}
	_, err = core.Pods(pod.Namespace).UpdateStatus(ctx, pod, metav1.UpdateOptions{})
	return err
}

func TestSharedServerRunsWorkloadsWithTLS(t *testing.T) {
	const replicaCount = 12
	controlPlane, storeNodes := startControlPlaneWithTLS(t)
	controlPlane.Version, controlPlane.PolicyFlags = kube.KshardAPIServer, kube.NodePolicyFlags
	server := controlPlane.StartAPIServer(t)
	server.StartControllerManager(t, "--use-service-account-credentials", "--node-monitor-period=500ms")
	server.StartScheduler(t)
	for index := range 3 {
		nodeName := fmt.Sprintf("node-%d", index)
		startSimulatedNode(t, server.NewNodeClient(nodeName), nodeName)
	}
	checkRunningPods := func(fieldSelector string) error {
		list, err := server.Client.CoreV1().Pods("default").List(t.Context(), metav1.ListOptions{FieldSelector: "status.phase=Running," + fieldSelector})
		if err == nil && len(list.Items) != replicaCount {
			return fmt.Errorf("%d pods run with %s", len(list.Items), fieldSelector)
		}
		return err
	}
	server.RunKubectl(t, "create", "deployment", "example", "--image=example", "--replicas="+strconv.Itoa(replicaCount))
	harness.WaitUntil(t, "all pods run", func() error { return checkRunningPods("spec.nodeName!=") })
	nodeName := listPods(t, server, metav1.ListOptions{}).Items[0].Spec.NodeName
	require.Contains(t, server.RunKubectl(t, "describe", "node", nodeName), "example-")

	originalNodes := map[string]string{}
	for _, pod := range listPods(t, server, metav1.ListOptions{}).Items {
		originalNodes[pod.Name] = pod.Spec.NodeName
	}

	storeNodes[0].Kill()
	server.Restart(t)
	server.RunKubectl(t, "drain", nodeName)
	for _, pod := range listPods(t, server, metav1.ListOptions{}).Items {
		require.NotEqual(t, nodeName, originalNodes[pod.Name], "the drain has missed pod %s", pod.Name)
	}
	// Each informer reconnects after its own backoff, so the scheduler can see a new pod before it sees the cordon.
	harness.WaitUntil(t, "all pods run on the other nodes", func() error {
		server.RunKubectl(t, "drain", nodeName)
		return checkRunningPods("spec.nodeName!=" + nodeName)
	})
	server.RunKubectl(t, "delete", "deployment", "example")
	waitForPodCount(t, server, "app=example", 0)
}
