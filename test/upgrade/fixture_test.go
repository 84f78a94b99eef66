package upgrade

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/rovana-cloud/kshard/internal/base/admin"
	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/test/harness"
)

var releaseCommits = map[string]string{
	"v0.1.0": "2163838", "v0.2.0": "4356233", "v0.3.0": "c3a0061", "v0.4.0": "646295f", "v0.5.0": "b99bb6da", "v0.6.0": "495467d5",
}

// The oldest release that works together with this one, and its highest format version.
const (
	previousRelease = "v0.5.0"
	previousVersion = codec.Version5
)

// runForCompatibleReleases runs test for each release that works together with this one. It passes the path of that
// release's program, and its highest format version.
func runForCompatibleReleases(t *testing.T, test func(t *testing.T, program string, version codec.Version)) {
	for release, version := range map[string]codec.Version{previousRelease: previousVersion, "v0.6.0": codec.Version6} {
		t.Run(release, func(t *testing.T) { test(t, buildRelease(t, release), version) })
	}
}

// buildRelease returns the path of the kshard program of release, which stays in bin/ for later runs.
func buildRelease(t *testing.T, release string) string {
	root := harness.GetRepositoryRoot(t)
	program := filepath.Join(root, "bin", "kshard-"+release)
	if _, err := os.Stat(program); err == nil {
		return program
	}
	source := t.TempDir()
	archive := filepath.Join(source, "source.tar")
	harness.RequireCommand(t, "git", "-C", root, "archive", "--output", archive, releaseCommits[release], "go.mod", "go.sum", "cmd", "internal")
	harness.RequireCommand(t, "tar", "-C", source, "-xf", archive)
	_, err := harness.RunCommand(t.Context(), "go", "-C", source, "build", "-o", program, "./cmd/kshard")
	require.NoError(t, err)
	return program
}

// fixture is a cluster whose nodes and commands run the program that was installed last.
type fixture struct {
	*harness.Cluster
	t             *testing.T
	installedPath string
}

func startCluster(t *testing.T, program string) *fixture {
	harness.SkipOnEtcd(t)
	f := &fixture{t: t, installedPath: filepath.Join(t.TempDir(), "kshard")}
	f.installProgram(program)
	f.Cluster = harness.StartCluster(t, harness.ClusterOptions{ShardCount: 3, GatewayCount: 2, Binary: f.installedPath})
	return f
}

// installProgram leaves the running nodes as they are.
func (f *fixture) installProgram(program string) {
	harness.RequireCommand(f.t, "install", program, f.installedPath)
}

func (f *fixture) getStatus() (status admin.Status) {
	require.NoError(f.t, json.Unmarshal([]byte(f.RequireSubcommand(f.t, "status", "--output", "json")), &status))
	return status
}

func (f *fixture) waitForFormatVersion(expected codec.Version) {
	harness.WaitUntil(f.t, "the format version is active", func() error {
		if actual := f.getStatus().FormatVersion; actual != expected {
			return fmt.Errorf("format_version is %d, expected %d", actual, expected)
		}
		return nil
	})
}

// restartNode follows the documented procedure: SIGTERM, a start, and a wait until status has no problems.
func (f *fixture) restartNode(index int, program string) {
	node := f.GetStatus(f.t).Nodes[index]
	f.StopNode(f.t, node.ID)
	f.installProgram(program)
	f.StartNode(f.t, node.ID)
	f.waitForRestart(index, node.PID)
}

func (f *fixture) waitForRestart(index, previousProcessID int) {
	f.WaitForStatus(f.t, "the node has rejoined", func(status harness.Status) error {
		if node := status.Nodes[index]; node.PID == previousProcessID || len(status.Problems) > 0 {
			return fmt.Errorf("node %d has process ID %d, and the problems are %v", node.ID, node.PID, status.Problems)
		}
		return nil
	})
}

// runNodeUntilExit returns the error of a node that is expected to exit by itself.
func (f *fixture) runNodeUntilExit(node harness.Node, flags ...string) error {
	_, err := harness.RunCommand(harness.NewContext(f.t), node.Command[0], slices.Concat(node.Command[1:], flags)...)
	return err
}

// writeObjects creates, overwrites and deletes keys of several types.
func (f *fixture) writeObjects(value string) {
	client, ctx := harness.NewClient(f.t, f.Endpoints), harness.NewContext(f.t)
	lease, err := client.Grant(ctx, 3600)
	require.NoError(f.t, err)
	for index := range 60 {
		key := fmt.Sprintf("/registry/%s/namespace-%d/object", []string{"pods", "events", "secrets"}[index%3], index%13)
		switch {
		case index%7 == 0:
			_, err = client.Delete(ctx, key)
		case index%3 == 1:
			_, err = client.Put(ctx, key, value, clientv3.WithLease(lease.ID))
		default:
			_, err = client.Put(ctx, key, strings.Repeat(value, 10*index))
		}
		require.NoError(f.t, err)
	}
}

// listObjects returns all keys with their values, revisions and leases.
func (f *fixture) listObjects(options ...clientv3.OpOption) (text string, revision int64) {
	response, err := harness.NewClient(f.t, f.Endpoints).Get(harness.NewContext(f.t), "/registry/", append(options, clientv3.WithPrefix())...)
	require.NoError(f.t, err)
	require.NotEmpty(f.t, response.Kvs)
	return fmt.Sprint(response.Kvs), response.Header.Revision
}
