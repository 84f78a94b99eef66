package harness

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

var readyPattern = regexp.MustCompile(`\bready\b`)

// ClusterOptions configures `kshard dev`. A count of 0 keeps the command's default.
type ClusterOptions struct {
	ShardCount       int
	StorageNodeCount int
	GatewayCount     int
	// ClusterFile, unless empty, is the content of cluster.yaml. Its nodes may have several roles.
	ClusterFile string
	// Flags are appended to the command line.
	Flags []string
	// Binary replaces the result of BuildKshard, and Launcher precedes it on the command line.
	Binary   string
	Launcher []string
}

// Cluster is a running `kshard dev` cluster. Stop, Crash, Start and Restart must not run
// concurrently with any other method; the other methods are safe for concurrent use.
type Cluster struct {
	// Directory is the value of --data-dir.
	Directory string
	// Endpoints holds the HOST:PORT of each gateway.
	Endpoints []string

	binary     string
	devCommand []string
	devLogPath string
	devProcess *Process

	mutex sync.Mutex
	// nodes remembers each node from `kshard status`, so that it can be signaled and restarted
	// while the cluster is unavailable.
	nodes map[uint64]*nodeProcess
}

// StartCluster runs `kshard dev` in a temporary directory and waits until it is ready.
func StartCluster(t testing.TB, options ClusterOptions) *Cluster {
	t.Helper()
	if options.Binary == "" {
		options.Binary = BuildKshard(t)
	}
	directory := t.TempDir()
	cluster := &Cluster{
		Directory:  filepath.Join(directory, "cluster"),
		binary:     options.Binary,
		devLogPath: filepath.Join(directory, "dev.log"),
		nodes:      map[uint64]*nodeProcess{},
	}
	if options.ClusterFile != "" {
		require.NoError(t, os.Mkdir(cluster.Directory, 0o700))
		require.NoError(t, os.WriteFile(filepath.Join(cluster.Directory, "cluster.yaml"), []byte(options.ClusterFile), 0o600))
	}
	gatewayCount := max(options.GatewayCount, 1)
	port := ReservePorts(t, gatewayCount)
	for index := range gatewayCount {
		cluster.Endpoints = append(cluster.Endpoints, FormatLoopbackAddress(port+index))
	}
	cluster.devCommand = slices.Concat(
		options.Launcher,
		[]string{cluster.binary, "dev", "--data-dir", cluster.Directory, "--listen", cluster.Endpoints[0]},
		formatCountFlag("--shards", options.ShardCount),
		formatCountFlag("--storage-nodes", options.StorageNodeCount),
		formatCountFlag("--gateways", options.GatewayCount),
		options.Flags,
	)
	t.Cleanup(func() {
		defer cluster.printLogTails(t)
		cluster.Crash(t)
	})
	cluster.Start(t)
	return cluster
}

func formatCountFlag(name string, count int) []string {
	if count == 0 {
		return nil
	}
	return []string{name, strconv.Itoa(count)}
}

// Start runs `kshard dev` on the existing directory and ports, after Stop or Crash.
func (c *Cluster) Start(t testing.TB) {
	t.Helper()
	c.devProcess = LaunchProcess(t, c.devLogPath, c.devCommand)
	c.devProcess.WaitUntil(t, "kshard dev is ready", func() error {
		if !readyPattern.MatchString(c.devProcess.ReadLog(t)) {
			return errors.New(`no line contains "ready"`)
		}
		return nil
	})
	c.waitForNodeProcesses(t)
}

// Stop shuts the cluster down with SIGTERM and waits until every node has exited.
func (c *Cluster) Stop(t testing.TB) {
	t.Helper()
	nodes := c.listNodeProcesses()
	for _, node := range nodes {
		if node.child != nil { // Restarted by the harness, so unknown to `kshard dev`.
			node.child.Stop(t)
		}
	}
	c.devProcess.Stop(t)
	c.waitForNodeExits(t, nodes)
}

// Crash kills every node with SIGKILL, and then `kshard dev`.
func (c *Cluster) Crash(t testing.TB) {
	t.Helper()
	defer c.devProcess.Kill()
	nodes := c.listNodeProcesses()
	for _, node := range nodes {
		_ = node.process.Kill() // Fails only if the node has exited.
	}
	c.waitForNodeExits(t, nodes)
	if len(nodes) == 0 && c.devProcess != nil { // Only `kshard dev` knows the process IDs.
		c.devProcess.Stop(t)
	}
}

// Restart stops the whole cluster gracefully and starts it again.
func (c *Cluster) Restart(t testing.TB) {
	t.Helper()
	c.Stop(t)
	c.Start(t)
}

// RunSubcommand runs `kshard <arguments> --endpoints <gateways>` and returns its standard output.
// It may be called from any goroutine.
func (c *Cluster) RunSubcommand(ctx context.Context, arguments ...string) (string, error) {
	return RunCommand(ctx, c.binary, slices.Concat(arguments, []string{"--endpoints", strings.Join(c.Endpoints, ",")})...)
}

// RequireSubcommand is RunSubcommand with a timeout, failing the test on error.
func (c *Cluster) RequireSubcommand(t testing.TB, arguments ...string) string {
	t.Helper()
	output, err := c.RunSubcommand(NewContext(t), arguments...)
	require.NoError(t, err)
	return output
}

// SplitPrefix runs `kshard split prefix --at namespaces`.
func (c *Cluster) SplitPrefix(t testing.TB, prefix string, namespaces ...string) {
	t.Helper()
	c.RequireSubcommand(t, "split", prefix, "--at", strings.Join(namespaces, ","))
}

// MovePrefix runs `kshard move prefix --to shardID`, which returns when the move is complete.
func (c *Cluster) MovePrefix(t testing.TB, prefix string, shardID uint64) {
	t.Helper()
	c.RequireSubcommand(t, "move", prefix, "--to", strconv.FormatUint(shardID, 10))
}

// FetchStatus runs `kshard status` once. It may be called from any goroutine.
func (c *Cluster) FetchStatus(ctx context.Context) (Status, error) {
	var status Status
	output, err := c.RunSubcommand(ctx, "status", "--output", "json")
	if err != nil {
		return status, err
	}
	if err := json.Unmarshal([]byte(output), &status); err != nil {
		return status, fmt.Errorf("parse status %q: %w", output, err)
	}
	return status, nil
}

// GetStatus returns the cluster's status, retrying until `kshard status` succeeds.
func (c *Cluster) GetStatus(t testing.TB) Status {
	t.Helper()
	return c.WaitForStatus(t, "kshard status succeeds", func(Status) error { return nil })
}

// WaitForStatus returns the first status for which check returns nil.
func (c *Cluster) WaitForStatus(t testing.TB, description string, check func(Status) error) Status {
	t.Helper()
	ctx := NewContext(t)
	var status Status
	WaitUntil(t, description, func() (err error) {
		if status, err = c.FetchStatus(ctx); err != nil {
			return err
		}
		return check(status)
	})
	return status
}

// WaitForLeader returns the node ID of the shard's leader, once there is one that is not among
// excludedNodeIDs.
func (c *Cluster) WaitForLeader(t testing.TB, shardID uint64, excludedNodeIDs ...uint64) uint64 {
	t.Helper()
	status := c.WaitForStatus(t, fmt.Sprintf("shard %d has a leader", shardID), func(status Status) error {
		if leader := status.GetShard(shardID).Leader; leader == 0 || slices.Contains(excludedNodeIDs, leader) {
			return fmt.Errorf("leader is %d", leader)
		}
		return nil
	})
	return status.GetShard(shardID).Leader
}

func (c *Cluster) printLogTails(t testing.TB) {
	nodeLogPaths, _ := filepath.Glob(filepath.Join(c.Directory, "nodes", "*", "node.log")) // The pattern is valid.
	for _, logPath := range append([]string{c.devLogPath}, nodeLogPaths...) {
		PrintLogTailOnFailure(t, logPath)
	}
}
