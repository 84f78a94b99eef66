package migration

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	corev1 "k8s.io/api/core/v1"
	apierrors "k8s.io/apimachinery/pkg/api/errors"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"

	"github.com/rovana-cloud/kshard/test/harness"
	"github.com/rovana-cloud/kshard/test/harness/kube"
)

const runningManagerError = "kube-controller-manager is running"

// controlPlane is a cluster with an API server, and at times a kube-controller-manager.
type controlPlane struct {
	*harness.Cluster
	t       *testing.T
	server  *kube.APIServer
	manager *harness.Process
}

func startControlPlane(t *testing.T, cluster *harness.Cluster, serverFlags ...string) *controlPlane {
	return &controlPlane{Cluster: cluster, t: t, server: kube.NewControlPlane(t, cluster.Endpoints).StartAPIServer(t, serverFlags...)}
}

func createEncryptionFlag(t *testing.T, resources string) string {
	const format = `{apiVersion: apiserver.config.k8s.io/v1, kind: EncryptionConfiguration,
resources: [{resources: [%s], providers: [{aescbc: {keys: [{name: test, secret: MDEyMzQ1Njc4OWFiY2RlZg==}]}}]}]}`
	return "--encryption-provider-config=" + kube.WriteTemporaryFile(t, "encryption.yaml", fmt.Appendf([]byte("---\n"), format, resources))
}

func (p *controlPlane) runKubectl(arguments string) string {
	return p.server.RunKubectl(p.t, strings.Fields(arguments)...)
}

func (p *controlPlane) startManager(flags ...string) {
	p.manager = p.server.StartControllerManager(p.t, append([]string{"--leader-elect=true"}, flags...)...)
	p.waitForCollector()
}

// waitForCollector returns once the garbage collector has deleted a new orphan.
func (p *controlPlane) waitForCollector() {
	client := p.server.Client.CoreV1().ConfigMaps(metav1.NamespaceDefault)
	_, err := client.Create(p.t.Context(), &corev1.ConfigMap{ObjectMeta: newDependent("probe", "Secret", metav1.ObjectMeta{Name: "absent", UID: "absent"})}, metav1.CreateOptions{})
	require.NoError(p.t, err)
	p.manager.WaitUntil(p.t, "the garbage collector deletes the probe", func() error {
		if _, err := client.Get(p.t.Context(), "probe", metav1.GetOptions{}); !apierrors.IsNotFound(err) {
			return fmt.Errorf("expected NotFound, got %w", err)
		}
		return nil
	})
}

func newDependent(name, ownerKind string, owner metav1.ObjectMeta) metav1.ObjectMeta {
	return metav1.ObjectMeta{Name: name, OwnerReferences: []metav1.OwnerReference{{APIVersion: "v1", Kind: ownerKind, Name: owner.Name, UID: owner.UID}}}
}

// createOwnerChain creates a ServiceAccount that owns a ConfigMap, which owns a Secret.
func (p *controlPlane) createOwnerChain(namespace, name string) {
	client, ctx, options := p.server.Client.CoreV1(), harness.NewContext(p.t), metav1.CreateOptions{}
	account, err := client.ServiceAccounts(namespace).Create(ctx, &corev1.ServiceAccount{ObjectMeta: metav1.ObjectMeta{Name: name}}, options)
	require.NoError(p.t, err)
	configMap, err := client.ConfigMaps(namespace).Create(ctx, &corev1.ConfigMap{ObjectMeta: newDependent(name, "ServiceAccount", account.ObjectMeta)}, options)
	require.NoError(p.t, err)
	_, err = client.Secrets(namespace).Create(ctx, &corev1.Secret{ObjectMeta: newDependent(name, "ConfigMap", configMap.ObjectMeta)}, options)
	require.NoError(p.t, err)
}

// deleteOwnerChain makes the garbage collector remember the UIDs of both owners as deleted.
func (p *controlPlane) deleteOwnerChain(namespace, name string) {
	p.runKubectl("--namespace=" + namespace + " delete serviceaccount " + name)
	p.runKubectl("--namespace=" + namespace + " wait --timeout=2m --for=delete secret/" + name)
}

func (p *controlPlane) listUIDs(namespace string) []string {
	return strings.Fields(p.runKubectl("--namespace=" + namespace + " get serviceaccounts,configmaps,secrets,services --output=jsonpath={.items[*].metadata.uid}"))
}
