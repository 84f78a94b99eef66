package backup

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"filippo.io/age"
	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/rovana-cloud/kshard/test/harness"
)

func init() { harness.SetS3Credentials() }

// version is a comparable summary of a stored version.
type version struct {
	ValueHash                                   [sha256.Size]byte
	CreateRevision, ModRevision, Version, Lease int64
}

func newVersion(kv *mvccpb.KeyValue) version {
	return version{sha256.Sum256(kv.Value), kv.CreateRevision, kv.ModRevision, kv.Version, kv.Lease}
}

// testCluster is a cluster with a client.
type testCluster struct {
	*harness.Cluster
	client *clientv3.Client
}

func startCluster(t *testing.T, shardCount int, flags ...string) testCluster {
	t.Helper()
	cluster := harness.StartCluster(t, harness.ClusterOptions{ShardCount: shardCount, Flags: flags})
	return testCluster{cluster, harness.NewClient(t, cluster.Endpoints)}
}

// readState returns all objects at revision, or at the current one if it is zero.
func (c testCluster) readState(t *testing.T, revision int64) map[string]version {
	t.Helper()
	response, err := c.client.Get(harness.NewContext(t), "\x00", clientv3.WithFromKey(), clientv3.WithRev(revision))
	require.NoError(t, err)
	state := map[string]version{}
	for _, kv := range response.Kvs {
		state[string(kv.Key)] = newVersion(kv)
	}
	return state
}

func (c testCluster) putValue(t *testing.T, key, value string, options ...clientv3.OpOption) (revision int64) {
	t.Helper()
	response, err := c.client.Put(harness.NewContext(t), key, value, options...)
	require.NoError(t, err)
	return response.Header.Revision
}

// putRandomValues writes count incompressible values.
func (c testCluster) putRandomValues(t *testing.T, prefix string, count, length int) {
	t.Helper()
	random, value := rand.NewChaCha8([32]byte{}), make([]byte, length)
	for index := range count {
		_, _ = random.Read(value)
		c.putValue(t, prefix+strconv.Itoa(index), string(value))
	}
}

func (c testCluster) requireFailure(t *testing.T, expected string, arguments ...string) {
	t.Helper()
	_, err := c.RunSubcommand(harness.NewContext(t), arguments...)
	require.ErrorContains(t, err, expected)
}

// startSubcommand runs a kshard subcommand in the background.
func (c testCluster) startSubcommand(t *testing.T, arguments ...string) *harness.Process {
	return harness.StartProcess(t, filepath.Join(t.TempDir(), arguments[0]+".log"),
		slices.Concat([]string{harness.BuildKshard(t)}, arguments, []string{"--endpoints", strings.Join(c.Endpoints, ",")})...)
}

func waitForOutput(t *testing.T, process *harness.Process, expected string) {
	t.Helper()
	process.WaitUntil(t, "the command prints "+expected, func() error {
		if output := process.ReadLog(t); !strings.Contains(output, expected) {
			return fmt.Errorf("output: %s", output)
		}
		return nil
	})
}

// parseRevision returns the last revision in output.
func parseRevision(t *testing.T, output string) int64 {
	t.Helper()
	matches := regexp.MustCompile(`revision (\d+)`).FindAllStringSubmatch(output, -1)
	require.NotEmpty(t, matches, "no revision in %s", output)
	revision, err := strconv.ParseInt(matches[len(matches)-1][1], 10, 64)
	require.NoError(t, err)
	return revision
}

// createKeyFlag returns --encryption-key with a new key.
func createKeyFlag(t *testing.T) string {
	t.Helper()
	identity, err := age.GenerateX25519Identity()
	require.NoError(t, err)
	path := filepath.Join(t.TempDir(), "key")
	require.NoError(t, os.WriteFile(path, []byte("# a comment\n"+identity.String()+"\n"), 0o600))
	return "--encryption-key=" + path
}
