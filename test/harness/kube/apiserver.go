package kube

import (
	"fmt"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/client-go/dynamic"
	"k8s.io/client-go/kubernetes"
	"k8s.io/client-go/rest"
	"k8s.io/client-go/tools/clientcmd"
	clientcmdapi "k8s.io/client-go/tools/clientcmd/api"

	"github.com/rovana-cloud/kshard/test/harness"
)

// APIServer is a kube-apiserver process. Its clients authenticate as AdminUser, have no rate
// limit and stay valid across restarts.
type APIServer struct {
	Config        *rest.Config
	Client        *kubernetes.Clientset
	DynamicClient *dynamic.DynamicClient

	controlPlane *ControlPlane
	directory    string
	command      []string
	process      *harness.Process
}

// StartAPIServer starts kube-apiserver and waits until it is ready. The watch cache is off
// unless flags, which override the defaults, turn it on.
func (c *ControlPlane) StartAPIServer(t testing.TB, flags ...string) *APIServer {
	t.Helper()
	port := harness.ReservePorts(t, 1)
	config := &rest.Config{
		Host:            "https://" + harness.FormatLoopbackAddress(port),
		BearerToken:     c.tokensByUser[AdminUser],
		TLSClientConfig: rest.TLSClientConfig{CAFile: c.certificatePath},
		QPS:             -1,
		WarningHandler:  rest.NoWarnings{},
	}
	server := &APIServer{
		Config:        config,
		Client:        kubernetes.NewForConfigOrDie(config),
		DynamicClient: dynamic.NewForConfigOrDie(config),
		controlPlane:  c,
		directory:     t.TempDir(),
		command: slices.Concat([]string{
			c.Version.FindProgram(t),
			c.formatStoreFlag(c.storeEndpoints),
			"--watch-cache=false",
			"--bind-address=127.0.0.1",
			"--advertise-address=127.0.0.1",
			"--endpoint-reconciler-type=none", // Endpoints objects cannot hold a loopback address.
			"--secure-port=" + strconv.Itoa(port),
			"--tls-cert-file=" + c.certificatePath,
			"--tls-private-key-file=" + c.privateKeyPath,
			"--token-auth-file=" + c.tokenPath,
			"--service-account-issuer=https://127.0.0.1",
			"--service-account-key-file=" + c.serviceAccountKeyPath,
			"--service-account-signing-key-file=" + c.serviceAccountKeyPath,
			"--service-cluster-ip-range=10.0.0.0/24",
			"--shutdown-watch-termination-grace-period=1s",
			"--shutdown-send-retry-after=true",
		}, c.PolicyFlags, c.storeTLSFlags, flags),
	}
	t.Cleanup(func() {
		server.process.Kill()
		harness.PrintLogTailOnFailure(t, server.getLogPath())
	})
	server.Start(t)
	return server
}

// Start runs a stopped server on its previous port, with extraFlags for this run only, and
// waits until it is ready.
func (s *APIServer) Start(t testing.TB, extraFlags ...string) {
	t.Helper()
	s.process = harness.LaunchProcess(t, s.getLogPath(), slices.Concat(s.command, extraFlags))
	s.WaitUntilReady(t)
}

// GetPID returns the process ID of the current run.
func (s *APIServer) GetPID() int { return s.process.GetPID() }

// NewNodeClient returns a client that impersonates the kubelet of nodeName.
func (s *APIServer) NewNodeClient(nodeName string) *kubernetes.Clientset {
	config := rest.CopyConfig(s.Config)
	config.Impersonate = rest.ImpersonationConfig{UserName: "system:node:" + nodeName, Groups: []string{"system:nodes"}}
	return kubernetes.NewForConfigOrDie(config)
}

// SetStoreEndpoints replaces --etcd-servers for later runs. Repeating that flag would extend it.
func (s *APIServer) SetStoreEndpoints(endpoints ...string) {
	index := slices.IndexFunc(s.command, func(argument string) bool { return strings.HasPrefix(argument, "--etcd-servers=") })
	s.command[index] = s.controlPlane.formatStoreFlag(endpoints)
}

// WaitUntilReady waits until /readyz, which includes a read from the store, succeeds.
func (s *APIServer) WaitUntilReady(t testing.TB) {
	t.Helper()
	ctx := harness.NewContext(t)
	s.process.WaitUntil(t, "kube-apiserver is ready", func() error {
		body, err := s.Client.RESTClient().Get().AbsPath("/readyz").DoRaw(ctx)
		if err != nil {
			return fmt.Errorf("%w: %s", err, body)
		}
		return nil
	})
}

// Stop shuts the server down gracefully.
func (s *APIServer) Stop(t testing.TB) {
	t.Helper()
	s.process.Stop(t)
}

// Kill ends the server with SIGKILL.
func (s *APIServer) Kill() { s.process.Kill() }

// Restart calls Stop and then Start.
func (s *APIServer) Restart(t testing.TB, extraFlags ...string) {
	t.Helper()
	s.Stop(t)
	s.Start(t, extraFlags...)
}

// StartControllerManager starts kube-controller-manager as a client of this server and waits
// until its controllers run.
func (s *APIServer) StartControllerManager(t testing.TB, flags ...string) *harness.Process {
	t.Helper()
	process := harness.StartProcess(t, filepath.Join(s.directory, "kube-controller-manager.log"), slices.Concat([]string{
		harness.FindProgram(t, "kube-controller-manager"),
		"--kubeconfig=" + s.writeKubeconfig(t, ControllerManagerUser),
		"--secure-port=0",
		"--leader-elect=false",
		"--kube-api-qps=500",
		"--kube-api-burst=1000",
		"--root-ca-file=" + s.controlPlane.certificatePath,
		"--service-account-private-key-file=" + s.controlPlane.serviceAccountKeyPath,
		"--flex-volume-plugin-dir=" + filepath.Join(s.directory, "volume-plugins"),
	}, flags)...)
	ctx := harness.NewContext(t)
	process.WaitUntil(t, "the default service account exists", func() error {
		_, err := s.Client.CoreV1().ServiceAccounts(metav1.NamespaceDefault).Get(ctx, "default", metav1.GetOptions{})
		return err
	})
	return process
}

// StartScheduler starts kube-scheduler as a client of this server.
func (s *APIServer) StartScheduler(t testing.TB) {
	t.Helper()
	harness.StartProcess(t, filepath.Join(s.directory, "kube-scheduler.log"), harness.FindProgram(t, "kube-scheduler"),
		"--kubeconfig="+s.writeKubeconfig(t, AdminUser), "--secure-port=0", "--leader-elect=false")
}

// RunKubectl runs kubectl against this server and returns its standard output.
func (s *APIServer) RunKubectl(t testing.TB, arguments ...string) string {
	t.Helper()
	return harness.RequireCommand(t, harness.FindProgram(t, "kubectl"), slices.Concat([]string{
		"--kubeconfig=" + s.writeKubeconfig(t, AdminUser),
		"--cache-dir=" + filepath.Join(s.directory, "kubectl-cache"),
	}, arguments)...)
}

func (s *APIServer) writeKubeconfig(t testing.TB, user string) string {
	t.Helper()
	content, err := clientcmd.Write(clientcmdapi.Config{
		Clusters:       map[string]*clientcmdapi.Cluster{"test": {Server: s.Config.Host, CertificateAuthority: s.Config.CAFile}},
		AuthInfos:      map[string]*clientcmdapi.AuthInfo{user: {Token: s.controlPlane.tokensByUser[user]}},
		Contexts:       map[string]*clientcmdapi.Context{"test": {Cluster: "test", AuthInfo: user}},
		CurrentContext: "test",
	})
	require.NoError(t, err)
	return WriteTemporaryFile(t, "kubeconfig", content)
}

func (s *APIServer) getLogPath() string {
	return filepath.Join(s.directory, "kube-apiserver.log")
}
