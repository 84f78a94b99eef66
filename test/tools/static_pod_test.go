package tools

import (
	"crypto/tls"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	corev1 "k8s.io/api/core/v1"
	"k8s.io/apimachinery/pkg/util/yaml"

	"github.com/rovana-cloud/kshard/test/harness"
	"github.com/rovana-cloud/kshard/test/harness/kube"
)

// staticPod is a node with TLS that runs with the arguments of the manifest, in a temporary root directory.
type staticPod struct {
	binary, manifestPath, rootDirectory, clientAddress string
	metricsPort                                        int
}

func (p *staticPod) getCredentialPath(name string) string {
	return filepath.Join(p.rootDirectory, "etc/kshard/pki", name)
}

// startStaticPod returns once all probes of the manifest succeed.
func startStaticPod(t *testing.T) *staticPod {
	firstPort := harness.ReservePorts(t, 3)
	p := &staticPod{
		binary: harness.BuildKshard(t), manifestPath: filepath.Join(harness.GetRepositoryRoot(t), "deploy/kubernetes/kshard.yaml"),
		rootDirectory: t.TempDir(), clientAddress: harness.FormatLoopbackAddress(firstPort), metricsPort: firstPort + 2,
	}
	metricsAddress, clusterFile := harness.FormatLoopbackAddress(p.metricsPort), filepath.Join(p.rootDirectory, "etc/kshard/cluster.yaml")
	require.NoError(t, os.MkdirAll(filepath.Dir(clusterFile), 0o700))
	require.NoError(t, os.WriteFile(clusterFile, fmt.Appendf(nil, `
name: test
shards: 1
replicas: 1
nodes:
  - {id: 1, roles: [coordinator, storage, gateway], client_address: %q, peer_address: %q, metrics_address: %q}
`, p.clientAddress, harness.FormatLoopbackAddress(firstPort+1), metricsAddress), 0o600))
	harness.RequireCommand(t, p.binary, "certs", "--cluster-file", clusterFile, "--output-dir", p.getCredentialPath(""))

	manifest, err := os.ReadFile(p.manifestPath)
	require.NoError(t, err)
	var pod corev1.Pod
	require.NoError(t, yaml.UnmarshalStrict(manifest, &pod))
	container := pod.Spec.Containers[0]
	process := harness.StartProcess(t, filepath.Join(p.rootDirectory, "node.log"), p.expandCommand(container)...)
	for _, probe := range []*corev1.Probe{container.StartupProbe, container.LivenessProbe, container.ReadinessProbe} {
		url := strings.ToLower(string(probe.HTTPGet.Scheme)) + "://" + metricsAddress + probe.HTTPGet.Path
		process.WaitUntil(t, url+" succeeds", func() error { return sendProbe(url) })
	}
	return p
}

// expandCommand substitutes the container's environment variables and mount paths.
func (p *staticPod) expandCommand(container corev1.Container) []string {
	var replacements []string
	for _, variable := range container.Env {
		replacements = append(replacements, "$("+variable.Name+")", variable.Value)
	}
	for _, mount := range container.VolumeMounts {
		replacements = append(replacements, mount.MountPath, filepath.Join(p.rootDirectory, mount.MountPath))
	}
	command := []string{p.binary}
	for _, argument := range container.Args {
		command = append(command, strings.NewReplacer(replacements...).Replace(argument))
	}
	return command
}

// sendProbe acts as a kubelet does: it neither presents nor verifies a certificate.
func sendProbe(url string) error {
	client := http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{InsecureSkipVerify: true}, DisableKeepAlives: true}}
	response, err := client.Get(url)
	if err != nil {
		return err
	}
	_ = response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("status is %s", response.Status)
	}
	return nil
}

func (p *staticPod) startAPIServer(t *testing.T, flags ...string) *kube.APIServer {
	controlPlane := kube.NewControlPlane(t, []string{p.clientAddress})
	controlPlane.EnableStoreTLS(p.getCredentialPath("ca.crt"), p.getCredentialPath("client.crt"), p.getCredentialPath("client.key"))
	return controlPlane.StartAPIServer(t, flags...)
}

func TestAPIServerOnTheStaticPodAcceptsItsManifest(t *testing.T) {
	pod := startStaticPod(t)
	require.Contains(t, pod.startAPIServer(t).RunKubectl(t, "create", "--validate=strict", "--filename", pod.manifestPath), "pod/kshard created")
}
