package operations

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/rovana-cloud/kshard/test/harness"
)

const allRoles = "coordinator, storage, gateway"

func fetchURL(client *http.Client, url string) (string, error) {
	response, err := client.Get(url)
	if err != nil {
		return "", err
	}
	defer func() { _ = response.Body.Close() }()
	body, err := io.ReadAll(response.Body)
	if err == nil && response.StatusCode != http.StatusOK {
		err = fmt.Errorf("status %d: %s", response.StatusCode, body)
	}
	return string(body), err
}

func fetchStatus(t *testing.T, binary, endpoint string) (status harness.Status) {
	t.Helper()
	require.NoError(t, json.Unmarshal([]byte(harness.RequireCommand(t, binary, "status", "--output", "json", "--endpoints", endpoint)), &status))
	return status
}

func (d *deployment) waitUntilReady(t *testing.T, id int) {
	t.Helper()
	harness.WaitUntil(t, fmt.Sprintf("node %d is ready", id), func() error {
		_, err := fetchURL(http.DefaultClient, "http://"+d.getMetricsAddress(id)+"/readyz")
		return err
	})
}

func TestNodeRefusesUnsafeOrInvalidFlags(t *testing.T) {
	d := createDeployment(t, 1, allRoles)
	wildcard := strings.Replace(d.getAddress(2, 0), "127.0.0.1", "0.0.0.0", 1)
	for _, test := range []struct{ flags, expectedError string }{
		{"--listen-peer " + wildcard, "peer address " + wildcard + " is not on loopback and has no TLS; pass --peer-cert-file"},
		{"--listen-client " + wildcard, "client address " + wildcard + " is not on loopback and has no TLS; pass --cert-file"},
		{"--listen-metrics " + wildcard, "metrics address " + wildcard + " is not on loopback and has no TLS"},
		{"--insecure --enable-pprof --listen-metrics " + wildcard, "needs a metrics address on loopback"},
		{"--cert-file node.crt", "must be passed together"},
		{"--id 9", "no node with id 9"},
		{"--memory-limit 1MiB", "use at least 256 MiB"},
		{"--cache-size 1TiB", "with a --memory-limit of"},
	} {
		require.ErrorContains(t, d.runFailingNode(t, 1, strings.Fields(test.flags)...), test.expectedError)
	}
}

func TestDataDirectoryIsLockedPrivateAndBoundToItsNode(t *testing.T) {
	const value = "confidential-value"
	d := createDeployment(t, 1, allRoles)
	node, client := d.startNode(t, 1, "--log-level", "debug"), connectTo(t, d.getClientAddress(1))
	waitForPut(t, client, value)
	require.ErrorContains(t, d.runFailingNode(t, 1), "is in use by process")
	_, err := fetchURL(http.DefaultClient, "http://"+d.getMetricsAddress(1)+"/debug/pprof/")
	require.ErrorContains(t, err, "status 404")
	node.Stop(t)
	require.Contains(t, node.ReadLog(t), "node stopped")
	require.NotContains(t, node.ReadLog(t), value)
	require.NoError(t, filepath.Walk(d.getPath("data-1"), func(path string, info fs.FileInfo, err error) error {
		require.NoError(t, err)
		require.Zero(t, info.Mode().Perm()&0o077, "%s has mode %v", path, info.Mode())
		return nil
	}))

	header := d.header
	d.header, d.roles = header+"settings: {key_prefix: /other}\n", append(d.roles, harness.RoleStorage)
	d.writeClusterFile(t)
	require.ErrorContains(t, d.runFailingNode(t, 1), `the cluster was created with "/registry"`)
	d.header, d.roles = header, []string{allRoles, harness.RoleStorage}
	d.writeClusterFile(t)
	require.ErrorContains(t, d.runFailingNode(t, 2, "--data-dir", d.getPath("data-1")), "belongs to node 1, not node 2")
	d.startNode(t, 1)
	d.waitUntilReady(t, 1)
	requireValue(t, client, value)
}

func TestNodesAddedToTheFileJoinTheRunningCluster(t *testing.T) {
	d := createDeployment(t, 1, allRoles)
	founder := d.startNode(t, 1)
	waitForPut(t, connectTo(t, d.getClientAddress(1)), "before")

	d.roles = append(d.roles, "coordinator, storage", harness.RoleGateway)
	d.writeClusterFile(t)
	for id := 2; id <= 3; id++ {
		d.startNode(t, id)
		d.waitUntilReady(t, id)
	}
	endpoint := d.getClientAddress(3)
	harness.RequireCommand(t, d.binary, "node", "drain", "1", "--endpoints", endpoint)
	founder.Stop(t)
	status := fetchStatus(t, d.binary, endpoint)
	require.Len(t, status.Nodes, 3)
	require.Len(t, status.Shards, 2)
	for _, shard := range status.Shards {
		require.Equal(t, []uint64{2}, shard.Replicas)
	}
	requireValue(t, connectTo(t, endpoint), "before")
}

func TestNodeOfAnotherClusterIsRefused(t *testing.T) {
	d := createDeployment(t, 1, allRoles)
	member := d.startNode(t, 1)
	d.waitUntilReady(t, 1)
	d.header, d.roles = strings.Replace(d.header, "name: test", "name: other", 1), append(d.roles, harness.RoleGateway)
	d.writeClusterFile(t)
	waitForLogLine(t, d.startNode(t, 2), "peer belongs to cluster")
	waitForLogLine(t, member, "refused a peer connection")
	_, err := fetchURL(http.DefaultClient, "http://"+d.getMetricsAddress(2)+"/readyz")
	require.ErrorContains(t, err, "no coordinator has supplied the catalog")
}

func TestRollingRestartFailsNoRequest(t *testing.T) {
	d := createDeployment(t, 3, allRoles, allRoles, allRoles)
	var nodes []*harness.Process
	for id := 1; id <= 3; id++ {
		nodes = append(nodes, d.startNode(t, id))
	}
	client := connectTo(t, d.getClientAddress(1), d.getClientAddress(2), d.getClientAddress(3))
	waitForPut(t, client, "0")

	var writers errgroup.Group
	ctx := harness.NewContext(t)
	load, stopLoad := context.WithCancel(ctx)
	defer stopLoad()
	lastValue := 0
	writers.Go(func() (err error) {
		for err == nil && load.Err() == nil {
			lastValue++
			_, err = client.Put(ctx, testKey, fmt.Sprint(lastValue))
		}
		return err
	})
	for index, node := range nodes {
		node.Stop(t)
		d.startNode(t, index+1)
		d.waitUntilReady(t, index+1)
	}
	stopLoad()
	require.NoError(t, writers.Wait())
	requireValue(t, client, fmt.Sprint(lastValue))
}

func TestReleaseArchiveRunsOutsideTheCheckout(t *testing.T) {
	t.Setenv("VERSION", "v0.0.0-test")
	directory := t.TempDir()
	// The build has no timeout of its own, since it may have to compile every dependency.
	archive, err := harness.RunCommand(t.Context(), "bash", filepath.Join(harness.GetRepositoryRoot(t), "scripts", "build-release.sh"), directory)
	require.NoError(t, err)
	d := createDeployment(t, 1, allRoles)
	t.Chdir(directory)
	harness.RequireCommand(t, "sha256sum", "--check", strings.TrimSpace(archive)+".sha256")
	harness.RequireCommand(t, "tar", "-xzf", strings.TrimSpace(archive), "--strip-components=1")
	d.binary = filepath.Join(directory, "kshard")
	require.Contains(t, harness.RequireCommand(t, d.binary, "version"), "kshard v0.0.0-test")
	require.Contains(t, harness.RequireCommand(t, "go", "version", "-m", d.binary), "CGO_ENABLED=0")
	require.Contains(t, harness.RequireCommand(t, d.binary, "certs", "--cluster-file", "deploy/cluster.yaml", "--output-dir", "pki"), "issued node-6.crt")

	// The unit's own command line must start a node.
	unit, err := os.ReadFile("deploy/systemd/kshard@.service")
	require.NoError(t, err)
	_, command, _ := strings.Cut(string(unit), "ExecStart=")
	command, _, _ = strings.Cut(command, "$KSHARD_FLAGS")
	d.createCertificates(t)
	harness.StartProcess(t, d.getPath("unit.log"), strings.Fields(strings.NewReplacer(
		"\\", "", "%i", "1", "/usr/local/bin", directory, "/etc/kshard", d.directory, "/var/lib/kshard", d.directory).Replace(command))...)
	client := d.connectWithTLS(t, 1, "client")
	waitForPut(t, client, "released")
	requireValue(t, client, "released")
}
