package migration

import (
	"fmt"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"

	"github.com/rovana-cloud/kshard/test/harness"
)

func TestUndoKeepsOwnerChains(t *testing.T) {
	t.Parallel()
	p, path := startControlPlane(t, harness.StartCluster(t, harness.ClusterOptions{})), filepath.Join(t.TempDir(), "test.backup")
	p.startManager()
	p.runKubectl("create namespace shop")
	p.runKubectl("--namespace=shop wait --for=create configmap/kube-root-ca.crt")
	p.runKubectl("--namespace=shop wait --for=create serviceaccount/default")
	for index := range 10 {
		p.createOwnerChain("shop", fmt.Sprint("chain-", index))
	}
	expected := p.listUIDs("shop")
	p.RequireSubcommand(t, "backup", path)
	p.deleteOwnerChain("shop", "chain-0")
	p.runKubectl("delete namespace shop")

	require.Contains(t, p.RequireSubcommand(t, "restore", path, "--namespace=shop", "--dry-run"), "33 created")
	requireFailure(t, p.Cluster, runningManagerError, "restore", path, "--namespace=shop")
	require.Empty(t, p.listUIDs("shop"))
	p.manager.Kill()
	require.NotContains(t, p.RequireSubcommand(t, "restore", path, "--namespace=shop"), "orphan")
	p.startManager("--leader-elect=false")
	require.Equal(t, expected, p.listUIDs("shop"))
}

// The garbage collector deletes a dependent only if it sees it before its owner, so either outcome is possible.
func TestUndoBesideUndetectedCollectorFailsExactlyIfObjectsVanish(t *testing.T) {
	t.Parallel()
	p, path := startControlPlane(t, harness.StartCluster(t, harness.ClusterOptions{})), filepath.Join(t.TempDir(), "test.backup")
	p.startManager("--leader-elect=false", "--controllers=garbagecollector,serviceaccount")
	var names []string
	for index := range 40 {
		names = append(names, fmt.Sprint("chain-", index))
		p.createOwnerChain("default", names[index])
	}
	expected := p.listUIDs("default")
	p.RequireSubcommand(t, "backup", path)
	p.runKubectl("delete serviceaccounts " + strings.Join(names, " "))
	harness.WaitUntil(t, "the garbage collector deletes the chains", func() error {
		if remaining := p.runKubectl("get secrets --output=name"); remaining != "" {
			return fmt.Errorf("remaining: %s", remaining)
		}
		return nil
	})
	requireFailure(t, p.Cluster, "pass --controller-manager-stopped", "restore", path, "--namespace=default")
	require.Empty(t, p.runKubectl("get secrets --output=name"))
	// After the pause, the watches of the three types catch up in no particular order.
	p.manager.PauseThreads(t)
	command := startSubcommand(t, p.Endpoints, "restore", path, "--namespace=default", "--controller-manager-stopped")
	waitForOutput(t, command, "has been deleted")
	p.manager.SendSignal(t, syscall.SIGCONT)
	exitStatus := command.WaitForExit(t)
	p.waitForCollector()
	missingCount := len(expected) - len(p.listUIDs("default"))
	t.Logf("%d of %d objects are missing", missingCount, len(expected))
	require.Equal(t, min(missingCount, 1), exitStatus)
	require.Equal(t, missingCount > 0, strings.Contains(command.ReadLog(t), "deleted during the command"))
}

// All values are encrypted and outside key_prefix, so only revisions and deletions reveal the garbage collector.
func TestUndoDetectsEveryControllerManager(t *testing.T) {
	t.Parallel()
	const acceptFlag = "--accept-unverified=owners,readability,deletions"
	p := startControlPlane(t, harness.StartCluster(t, harness.ClusterOptions{}), "--etcd-prefix=/other/prefix", createEncryptionFlag(t, `"*.*"`))
	path := filepath.Join(t.TempDir(), "test.backup")
	p.startManager("--leader-elect=false")
	p.createOwnerChain("default", "chain")
	p.RequireSubcommand(t, "backup", path)
	p.deleteOwnerChain("default", "chain")
	requireFailure(t, p.Cluster, `deleted meanwhile: "/other/prefix/secrets/default/chain"`, "restore", path, "--prefix=/other/prefix/secrets/", "--controller-manager-stopped", acceptFlag)
	p.manager.Kill()

	arguments := []string{"restore", path, "--prefix=/other/prefix/serviceaccounts/default/chain", "--controller-manager-stopped", acceptFlag}
	command := startSubcommand(t, p.Endpoints, arguments...)
	waitForOutput(t, command, "has no lease")
	command.PauseThreads(t)
	p.startManager()
	command.SendSignal(t, syscall.SIGCONT)
	require.Equal(t, 1, command.WaitForExit(t))
	require.Contains(t, command.ReadLog(t), "acquired its lease")
	requireFailure(t, p.Cluster, runningManagerError, arguments...)
}

func TestUndoReportsWhatKubernetesWouldReject(t *testing.T) {
	t.Parallel()
	p, path := startControlPlane(t, harness.StartCluster(t, harness.ClusterOptions{})), filepath.Join(t.TempDir(), "test.backup")
	p.runKubectl("create namespace shop")
	p.createOwnerChain("shop", "chain")
	createServices := func(namespace string) {
		p.runKubectl("--namespace=" + namespace + " create service nodeport port --tcp=80 --node-port=30080")
		p.runKubectl("--namespace=" + namespace + " create service clusterip address --tcp=80 --clusterip=10.0.0.9")
		p.runKubectl("--namespace=" + namespace + " create service clusterip headless --clusterip=None")
	}
	createServices("shop")
	expected := p.listUIDs("shop")
	p.RequireSubcommand(t, "backup", path)
	p.runKubectl("--namespace=shop delete services,configmaps,secrets --all")
	createServices("default")

	require.NotContains(t, p.RequireSubcommand(t, "restore", path, "--prefix=/registry/configmaps/shop/", "--dry-run"), "orphan")
	require.Contains(t, p.RequireSubcommand(t, "restore", path, "--prefix=/registry/secrets/shop/", "--dry-run"), `orphan "/registry/secrets/shop/chain"`)
	requireFailure(t, p.Cluster, "will delete 1 restored objects", "restore", path, "--prefix=/registry/secrets/shop/")

	_, err := p.RunSubcommand(harness.NewContext(t), "restore", path, "--namespace=shop")
	require.ErrorContains(t, err, `"node port 30080", which now belongs to "/registry/services/specs/default/port"`)
	require.ErrorContains(t, err, `"cluster IP 10.0.0.9", which now belongs to "/registry/services/specs/default/address"`)
	require.Equal(t, "service/headless\n", p.runKubectl("--namespace=shop get services --output=name"))
	p.runKubectl("delete services port address")
	require.Contains(t, p.RequireSubcommand(t, "restore", path, "--namespace=shop"), "2 created")
	require.Equal(t, expected, p.listUIDs("shop"))
	_, err = p.server.Client.CoreV1().Services("default").Create(harness.NewContext(t), &corev1.Service{
		ObjectMeta: metav1.ObjectMeta{Name: "port"}, Spec: corev1.ServiceSpec{Type: corev1.ServiceTypeNodePort, Ports: []corev1.ServicePort{{Port: 80, NodePort: 30080}}},
	}, metav1.CreateOptions{})
	require.ErrorContains(t, err, "already allocated")

	p.runKubectl("delete namespace shop --wait=false")
	requireFailure(t, p.Cluster, `namespace "shop" is Terminating`, "restore", path, "--prefix=/registry/secrets/shop/")
	p.RequireSubcommand(t, "backup", path)
	_, err = harness.NewClient(t, p.Endpoints).Delete(harness.NewContext(t), "/registry/namespaces/shop")
	require.NoError(t, err)
	requireFailure(t, p.Cluster, "already Terminating in the backup", "restore", path, "--namespace=shop")
}
