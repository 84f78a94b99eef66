package tools

import (
	"fmt"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/test/harness"
	"github.com/rovana-cloud/kshard/test/harness/kube"
)

// requirePreflightPasses runs all of kubeadm's checks as warnings, because those of the kernel and the
// container runtime depend on the machine. externalEtcd holds the fields of ClusterConfiguration.etcd.external.
func requirePreflightPasses(t *testing.T, externalEtcd string) {
	directory := t.TempDir()
	configuration := kube.WriteTemporaryFile(t, "kubeadm.yaml", fmt.Appendf(nil, `
apiVersion: kubeadm.k8s.io/v1beta4
kind: InitConfiguration
localAPIEndpoint: {advertiseAddress: 192.0.2.1, bindPort: %d}
nodeRegistration: {name: localhost, criSocket: "unix://%s/absent.sock", imagePullPolicy: Never}
---
apiVersion: kubeadm.k8s.io/v1beta4
kind: ClusterConfiguration
kubernetesVersion: v1.34.3
etcd:
  external: {%s}
`, harness.ReservePorts(t, 1), directory, externalEtcd))
	command := exec.CommandContext(harness.NewContext(t), harness.FindProgram(t, "kubeadm"),
		"init", "phase", "preflight", "--config", configuration, "--dry-run", "--ignore-preflight-errors=all", "--v=1")
	command.Env = []string{"KUBEADM_INIT_DRYRUN_DIR=" + directory}
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s", output)
	require.Contains(t, string(output), "validating the external etcd version")
	require.NotContains(t, string(output), "WARNING ExternalEtcd")
}

func TestKubeadmPreflightWithTLS(t *testing.T) {
	pod := startStaticPod(t)
	requirePreflightPasses(t, fmt.Sprintf("endpoints: [%q], caFile: %q, certFile: %q, keyFile: %q",
		"https://"+pod.clientAddress, pod.getCredentialPath("ca.crt"), pod.getCredentialPath("client.crt"), pod.getCredentialPath("client.key")))
}

func TestKubeadmPreflightWithoutTLS(t *testing.T) {
	cluster := harness.StartCluster(t, harness.ClusterOptions{ShardCount: 1})
	requirePreflightPasses(t, fmt.Sprintf("endpoints: [%q]", "http://"+cluster.Endpoints[0]))
}
