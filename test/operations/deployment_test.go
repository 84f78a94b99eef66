package operations

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/rovana-cloud/kshard/test/harness"
)

const (
	maxDeploymentNodeCount = 8
	portsPerNode           = 3
	testKey                = "/registry/configmaps/default/test"
)

// deployment is a cluster of `kshard node` processes that share a cluster file.
type deployment struct {
	binary, directory string
	firstPort         int
	header            string
	// roles[i] holds the roles of node i+1.
	roles []string
}

func createDeployment(t *testing.T, replicaCount int, roles ...string) *deployment {
	d := &deployment{
		binary: harness.BuildKshard(t), directory: t.TempDir(), roles: roles,
		firstPort: harness.ReservePorts(t, portsPerNode*maxDeploymentNodeCount),
		header:    fmt.Sprintf("name: test\nshards: 2\nreplicas: %d\n", replicaCount),
	}
	d.writeClusterFile(t)
	return d
}

func (d *deployment) getPath(format string, arguments ...any) string {
	return filepath.Join(d.directory, fmt.Sprintf(format, arguments...))
}

func (d *deployment) getAddress(id, offset int) string {
	return harness.FormatLoopbackAddress(d.firstPort + portsPerNode*(id-1) + offset)
}

func (d *deployment) getPeerAddress(id int) string    { return d.getAddress(id, 0) }
func (d *deployment) getClientAddress(id int) string  { return d.getAddress(id, 1) }
func (d *deployment) getMetricsAddress(id int) string { return d.getAddress(id, 2) }

func (d *deployment) writeClusterFile(t *testing.T) {
	text := d.header + "nodes:\n"
	for index, roles := range d.roles {
		id := index + 1
		text += fmt.Sprintf("  - id: %d\n    roles: [%s]\n    peer_address: %s\n    metrics_address: %s\n",
			id, roles, d.getPeerAddress(id), d.getMetricsAddress(id))
		if strings.Contains(roles, harness.RoleGateway) {
			text += fmt.Sprintf("    client_address: %s\n", d.getClientAddress(id))
		}
	}
	require.NoError(t, os.WriteFile(d.getPath("cluster.yaml"), []byte(text), 0o600))
}

func (d *deployment) listNodeArguments(id int, flags ...string) []string {
	return append([]string{
		"node", "--cluster-file", d.getPath("cluster.yaml"), "--id", fmt.Sprint(id), "--data-dir", d.getPath("data-%d", id), "--memory-limit", "512MiB",
	}, flags...)
}

func (d *deployment) startNode(t *testing.T, id int, flags ...string) *harness.Process {
	return harness.StartProcess(t, d.getPath("node-%d.log", id), slices.Concat([]string{d.binary}, d.listNodeArguments(id, flags...))...)
}

// runFailingNode returns the error of a node that must exit by itself.
func (d *deployment) runFailingNode(t *testing.T, id int, flags ...string) error {
	_, err := harness.RunCommand(harness.NewContext(t), d.binary, d.listNodeArguments(id, flags...)...)
	require.ErrorContains(t, err, "exit status 1")
	return err
}

func connectTo(t *testing.T, endpoints ...string) *clientv3.Client {
	return harness.NewConfiguredClient(t, clientv3.Config{Endpoints: endpoints})
}

// waitForPut retries while the cluster forms.
func waitForPut(t *testing.T, client *clientv3.Client, value string) {
	t.Helper()
	harness.WaitUntil(t, "a put succeeds", func() error {
		ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
		defer cancel()
		_, err := client.Put(ctx, testKey, value)
		return err
	})
}

func requireValue(t *testing.T, client *clientv3.Client, expected string) {
	t.Helper()
	response, err := client.Get(harness.NewContext(t), testKey)
	require.NoError(t, err)
	require.Len(t, response.Kvs, 1)
	require.Equal(t, expected, string(response.Kvs[0].Value))
}

func waitForLogLine(t *testing.T, process *harness.Process, expected string) {
	t.Helper()
	process.WaitUntil(t, "the log contains "+expected, func() error {
		if log := process.ReadLog(t); !strings.Contains(log, expected) {
			return fmt.Errorf("log is %q", log)
		}
		return nil
	})
}
