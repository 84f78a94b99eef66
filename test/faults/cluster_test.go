//go:build linux

package faults

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/rovana-cloud/kshard/internal/base/admin"
	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/test/harness"
)

const (
	coordinatorRole = cluster.RoleCoordinator
	storageRole     = cluster.RoleStorage
	gatewayRole     = cluster.RoleGateway

	defaultGatewayCount = 2
	// attemptTimeout bounds one attempt of a request that is retried.
	attemptTimeout = 5 * time.Second
)

// clusterOptions describe a cluster. The balancer is off and compaction is immediate, unless
// settings changes that.
type clusterOptions struct {
	shardCount, storageNodeCount int
	gatewayCount                 int
	// replicaCount is also the number of coordinators, unless coordinatorZones is longer. The default is 3.
	replicaCount int
	// diskBytes, if not zero, gives each coordinator and storage node a disk of that size.
	diskBytes int64
	// memoryLimit is the value of --memory-limit. The default is 512MiB.
	memoryLimit string
	// settings go into the cluster file.
	settings                       map[string]string
	coordinatorZones, storageZones []string
	hasGatewaysOnStorage           bool
	// hasCombinedRoles gives the coordinators all roles, and omits the other nodes.
	hasCombinedRoles bool
}

// testCluster is a cluster whose nodes the test starts itself. Only its clients may be used
// outside the test's goroutine.
type testCluster struct {
	t         testing.TB
	options   clusterOptions
	directory string
	// nodes[i] has ID i+1.
	nodes     []*node
	endpoints []string
	// network is nil unless isIsolated.
	network     *network
	client      *clientv3.Client
	adminClient *admin.Client
}

func startCluster(t testing.TB, options clusterOptions) *testCluster {
	harness.SkipOnEtcd(t)
	if options.diskBytes != 0 {
		skipUnlessIsolated(t)
	}
	directory, err := os.MkdirTemp("", "kshard-faults-")
	require.NoError(t, err)
	t.Cleanup(func() {
		if t.Failed() {
			t.Logf("the nodes' logs are in %s", directory)
		} else {
			require.NoError(t, os.RemoveAll(directory))
		}
	})
	options.replicaCount = cmp.Or(options.replicaCount, 3)
	c := &testCluster{t: t, options: options, directory: directory}
	for _, record := range listNodeRecords(options) {
		c.addNode(record)
	}
	if isIsolated {
		c.network = createNetwork(t, c.nodes)
	}
	t.Cleanup(c.destroyNodes)
	startNodes(c.nodes...)
	c.client, c.adminClient = harness.NewClient(t, c.endpoints), c.newAdminClient()
	c.waitUntilHealthy()
	return c
}

// addNode adds a node to the cluster file, without starting it.
func (c *testCluster) addNode(record cluster.Node) *node {
	t, options, directory, filePath := c.t, c.options, c.directory, filepath.Join(c.directory, "cluster.yaml")
	n, port := &node{Node: record, t: t, directory: filepath.Join(directory, fmt.Sprint(record.ID))}, harness.ReservePorts(t, 3)
	n.PeerAddress, n.metricsAddress = harness.FormatLoopbackAddress(port), harness.FormatLoopbackAddress(port+1)
	n.command = []string{harness.BuildKshard(t), "node", "--cluster-file", filePath, "--id", fmt.Sprint(n.ID),
		"--data-dir", n.getDataDirectory(), "--memory-limit", cmp.Or(options.memoryLimit, "512MiB"), "--enable-pprof"}
	require.NoError(t, os.MkdirAll(n.getMountPoint(), 0o700))
	if options.diskBytes != 0 && (n.HasRole(coordinatorRole) || n.HasRole(storageRole)) {
		n.disk = createDisk(t, n.getMountPoint(), options.diskBytes)
	}
	if c.nodes = append(c.nodes, n); n.HasRole(gatewayRole) {
		n.ClientAddress = harness.FormatLoopbackAddress(port + 2)
		c.endpoints = append(c.endpoints, n.ClientAddress)
	}
	// A node that is starting may read the file meanwhile.
	require.NoError(t, os.WriteFile(filePath+".new", []byte(formatClusterFile(options, c.nodes)), 0o600))
	require.NoError(t, os.Rename(filePath+".new", filePath))
	return n
}

func listNodeRecords(options clusterOptions) (records []cluster.Node) {
	addNodes := func(count int, role cluster.Role, zones []string) {
		for index := range count {
			record := cluster.Node{ID: domain.NodeID(len(records) + 1), Roles: []cluster.Role{role}}
			if index < len(zones) {
				record.Zone = zones[index]
			}
			if role == storageRole && options.hasGatewaysOnStorage {
				record.Roles = append(record.Roles, gatewayRole)
			}
			records = append(records, record)
		}
	}
	addNodes(max(options.replicaCount, len(options.coordinatorZones)), coordinatorRole, options.coordinatorZones)
	if options.hasCombinedRoles {
		for index := range records {
			records[index].Roles = append(records[index].Roles, storageRole, gatewayRole)
		}
		return records
	}
	addNodes(options.storageNodeCount, storageRole, options.storageZones)
	addNodes(cmp.Or(options.gatewayCount, defaultGatewayCount), gatewayRole, nil)
	return records
}

func formatClusterFile(options clusterOptions, nodes []*node) string {
	settings := map[string]string{"balancer": "false", "min_retention": "0s"}
	maps.Copy(settings, options.settings)
	text := fmt.Sprintf("name: faults\nshards: %d\nreplicas: %d\nsettings:\n", options.shardCount, options.replicaCount)
	for name, value := range settings {
		text += fmt.Sprintf("  %s: %s\n", name, value)
	}
	text += "nodes:\n"
	for _, n := range nodes {
		roles, _ := json.Marshal(n.Roles) // Strings always encode.
		text += fmt.Sprintf("  - {id: %d, roles: %s, zone: %q, peer_address: %q, client_address: %q, metrics_address: %q}\n",
			n.ID, roles, n.Zone, n.PeerAddress, n.ClientAddress, n.metricsAddress)
	}
	return text
}

func (c *testCluster) destroyNodes() {
	for _, n := range c.nodes {
		if n.disk != nil {
			n.disk.unblockWrites()
		}
		if n.process != nil && n.process.HasExited() {
			c.t.Errorf("%s exited by itself", n)
			harness.PrintLogTailOnFailure(c.t, n.getLogPath())
		}
		n.process.Kill()
		n.checkLog()
	}
}

func (c *testCluster) newAdminClient(endpoints ...string) *admin.Client {
	if len(endpoints) == 0 {
		endpoints = c.endpoints
	}
	client, err := admin.NewClient(endpoints, nil)
	require.NoError(c.t, err)
	c.t.Cleanup(client.Close)
	return client
}

func (c *testCluster) getNode(id domain.NodeID) *node { return c.nodes[id-1] }

func (c *testCluster) listNodes(role cluster.Role) []*node {
	return slices.DeleteFunc(slices.Clone(c.nodes), func(n *node) bool { return !n.HasRole(role) })
}

func excludeNodes(nodes []*node, excluded ...*node) []*node {
	return slices.DeleteFunc(slices.Clone(nodes), func(n *node) bool { return slices.Contains(excluded, n) })
}

// findShard also accepts domain.CatalogShard.
func findShard(status admin.Status, id domain.ShardID) admin.Shard {
	if index := slices.IndexFunc(status.Shards, func(shard admin.Shard) bool { return shard.ID == id }); index >= 0 {
		return status.Shards[index]
	}
	return status.Catalog
}

func findOwner(status admin.Status, key string) domain.ShardID {
	return keyspace.Table(status.Spans).Partition(keyspace.NewPrefixSpan(key))[0].Shard
}

func (c *testCluster) listReplicas(status admin.Status, shard domain.ShardID) (nodes []*node) {
	for _, id := range findShard(status, shard).Replicas {
		nodes = append(nodes, c.getNode(id))
	}
	return nodes
}

// waitForStatus returns the first status for which check returns nil. It fails if a node exits.
func (c *testCluster) waitForStatus(description string, check func(admin.Status) error) (status admin.Status) {
	c.t.Helper()
	harness.WaitUntil(c.t, description, func() error {
		for _, n := range c.nodes {
			require.False(c.t, n.process != nil && n.process.HasExited(), "%s exited while waiting until %s", n, description)
		}
		ctx, cancel := context.WithTimeout(context.Background(), 3*attemptTimeout)
		defer cancel()
		status = admin.Status{}
		if err := c.adminClient.Call(ctx, admin.MethodStatus, admin.StatusRequest{}, &status); err != nil {
			return err
		}
		return check(status)
	})
	return status
}

func hasProblem(status admin.Status, text string) bool {
	return slices.ContainsFunc(status.Problems, func(problem admin.Problem) bool { return strings.Contains(problem.Description, text) })
}

func (c *testCluster) waitForProblem(text string) admin.Status {
	c.t.Helper()
	return c.waitForStatus("the status reports "+text, func(status admin.Status) error {
		if !hasProblem(status, text) {
			return fmt.Errorf("problems: %v", status.Problems)
		}
		return nil
	})
}

// waitUntilHealthy waits until every running node is ready, and the status reports no problem
// other than an aborted move or one that contains an element of toleratedProblems.
func (c *testCluster) waitUntilHealthy(toleratedProblems ...string) admin.Status {
	c.t.Helper()
	for _, n := range c.nodes {
		if n.process != nil {
			n.waitUntilReady()
		}
	}
	toleratedProblems = append(toleratedProblems, "failed a move")
	return c.waitForStatus("the cluster is healthy", func(status admin.Status) error {
		problems := slices.DeleteFunc(status.Problems, func(problem admin.Problem) bool {
			return slices.ContainsFunc(toleratedProblems, func(text string) bool { return strings.Contains(problem.Description, text) })
		})
		if !status.IsReady || len(problems) > 0 {
			return fmt.Errorf("problems: %v", problems)
		}
		return nil
	})
}

// waitForLeader returns the shard's leader, once that is not among excluded.
func (c *testCluster) waitForLeader(shard domain.ShardID, excluded ...*node) *node {
	c.t.Helper()
	status := c.waitForStatus(fmt.Sprintf("shard %d has a leader other than %v", shard, excluded), func(status admin.Status) error {
		if leader := findShard(status, shard).Leader; leader == 0 || slices.Contains(excluded, c.getNode(leader)) {
			return fmt.Errorf("the leader is %d", leader)
		}
		return nil
	})
	return c.getNode(findShard(status, shard).Leader)
}

// restartLeader kills the shard's leader, and starts it again once it has a successor.
func (c *testCluster) restartLeader(shard domain.ShardID) {
	leader := c.waitForLeader(shard)
	killNodes(leader)
	c.waitForLeader(shard, leader)
	startNodes(leader)
	c.waitUntilHealthy()
}

func (c *testCluster) runSubcommand(arguments ...string) {
	c.t.Helper()
	harness.RequireCommand(c.t, harness.BuildKshard(c.t), append(arguments, "--endpoints", strings.Join(c.endpoints, ","))...)
}

func (c *testCluster) movePrefix(prefix string, destination domain.ShardID) {
	c.t.Helper()
	c.runSubcommand("move", prefix, "--to", fmt.Sprint(destination))
}
