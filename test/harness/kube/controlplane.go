// Package kube runs a Kubernetes control plane on loopback for tests. It is separate
// from package harness so that tests of the etcd API do not compile client-go.
package kube

import (
	"crypto/rand"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"k8s.io/client-go/util/cert"
	"k8s.io/client-go/util/keyutil"

	"github.com/rovana-cloud/kshard/test/harness"
)

// The users that the API servers authenticate. Both are in the group system:masters.
const (
	AdminUser             = "admin"
	ControllerManagerUser = "controller-manager"
)

// Version is a minor version of kube-apiserver, or KshardAPIServer.
type Version string

// The versions that scripts/install-tools.sh installs. NewestVersion lists with RangeStream.
const (
	OldestVersion Version = "1.34"
	NewestVersion Version = "1.37"
)

// KshardAPIServer is this repository's build of NewestVersion.
const KshardAPIServer Version = "kshard-apiserver"

// FindProgram returns the path of the API server.
func (v Version) FindProgram(t testing.TB) string {
	t.Helper()
	switch v {
	case KshardAPIServer:
		return harness.BuildAPIServer(t)
	case OldestVersion:
		return harness.FindProgram(t, "kube-apiserver")
	default:
		return harness.FindProgram(t, "kube-apiserver-"+string(v))
	}
}

// RunOnEachVersion runs test as a parallel subtest for each version.
func RunOnEachVersion(t *testing.T, test func(*testing.T, Version)) {
	for _, version := range []Version{OldestVersion, NewestVersion} {
		t.Run(string(version), func(t *testing.T) {
			t.Parallel()
			test(t, version)
		})
	}
}

// NodePolicyFlags are the PolicyFlags of a cluster with kubelets.
var NodePolicyFlags = []string{"--authorization-mode=Node,RBAC", "--enable-admission-plugins=NodeRestriction", "--enable-bootstrap-token-auth"}

// ControlPlane holds the generated credentials that API servers on one store share.
type ControlPlane struct {
	// Version is that of the API servers that start later. The default is OldestVersion.
	Version Version
	// PolicyFlags choose the authorizers and admission plugins of those servers. The default admits pods without a
	// controller manager.
	PolicyFlags []string

	storeEndpoints        []string
	storeScheme           string
	storeTLSFlags         []string
	tokensByUser          map[string]string
	tokenPath             string
	certificatePath       string
	privateKeyPath        string
	serviceAccountKeyPath string
}

// NewControlPlane generates credentials for API servers that store their objects at
// storeEndpoints (HOST:PORT each). It starts no process.
func NewControlPlane(t testing.TB, storeEndpoints []string) *ControlPlane {
	t.Helper()
	certificate, privateKey, err := cert.GenerateSelfSignedCertKey("127.0.0.1", nil, nil)
	require.NoError(t, err)
	serviceAccountKey, err := keyutil.MakeEllipticPrivateKeyPEM()
	require.NoError(t, err)
	tokensByUser := map[string]string{AdminUser: rand.Text(), ControllerManagerUser: rand.Text()}
	var tokenFile []byte
	for user, token := range tokensByUser {
		tokenFile = fmt.Appendf(tokenFile, "%s,%s,%s,system:masters\n", token, user, user)
	}
	return &ControlPlane{
		Version:               OldestVersion,
		PolicyFlags:           []string{"--authorization-mode=RBAC", "--disable-admission-plugins=ServiceAccount"},
		storeEndpoints:        storeEndpoints,
		storeScheme:           "http://",
		tokensByUser:          tokensByUser,
		tokenPath:             WriteTemporaryFile(t, "tokens.csv", tokenFile),
		certificatePath:       WriteTemporaryFile(t, "serving.crt", certificate),
		privateKeyPath:        WriteTemporaryFile(t, "serving.key", privateKey),
		serviceAccountKeyPath: WriteTemporaryFile(t, "service-account.key", serviceAccountKey),
	}
}

// AddNodeUsers makes the API servers that start later accept the tokens of GetNodeToken for nodeNames.
func (c *ControlPlane) AddNodeUsers(t testing.TB, nodeNames []string) {
	t.Helper()
	tokenFile, err := os.ReadFile(c.tokenPath)
	require.NoError(t, err)
	for _, name := range nodeNames {
		tokenFile = fmt.Appendf(tokenFile, "%s,system:node:%s,,system:nodes\n", c.GetNodeToken(name), name)
	}
	require.NoError(t, os.WriteFile(c.tokenPath, tokenFile, 0o600))
}

// GetNodeToken returns the bearer token of a kubelet.
func (c *ControlPlane) GetNodeToken(nodeName string) string {
	return c.tokensByUser[AdminUser] + "-" + nodeName
}

// WriteServingPEM returns the path of a file with the API servers' certificate and its private key.
func (c *ControlPlane) WriteServingPEM(t testing.TB) string {
	t.Helper()
	certificate, err := os.ReadFile(c.certificatePath)
	require.NoError(t, err)
	privateKey, err := os.ReadFile(c.privateKeyPath)
	require.NoError(t, err)
	return WriteTemporaryFile(t, "serving.pem", append(certificate, privateKey...))
}

// EnableStoreTLS makes the API servers that start later use mutual TLS with the store.
func (c *ControlPlane) EnableStoreTLS(authorityPath, certificatePath, privateKeyPath string) {
	c.storeScheme = "https://"
	c.storeTLSFlags = []string{"--etcd-cafile=" + authorityPath, "--etcd-certfile=" + certificatePath, "--etcd-keyfile=" + privateKeyPath}
}

func (c *ControlPlane) formatStoreFlag(endpoints []string) string {
	return "--etcd-servers=" + c.storeScheme + strings.Join(endpoints, ","+c.storeScheme)
}

// WriteTemporaryFile writes a file that is removed when the test ends and returns its path.
func WriteTemporaryFile(t testing.TB, name string, content []byte) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), name)
	require.NoError(t, os.WriteFile(path, content, 0o600))
	return path
}
