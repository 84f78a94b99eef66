package harness

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
)

// nodeProcess is one run of a node.
type nodeProcess struct {
	command []string
	// process holds a pidfd on Linux, so a signal never reaches a process that reuses the ID.
	process *os.Process
	// child is set if the harness, rather than `kshard dev`, started this run.
	child     *Process
	hasExited atomic.Bool
}

// checkExited returns nil once the process has released its files and ports.
func (n *nodeProcess) checkExited() error {
	// A zombie whose other threads are gone holds nothing, even if its parent never reaps it.
	// While its parent does, the status is neither a zombie's nor reliably absent, so the result is stored.
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", n.process.Pid))
	isZombie := bytes.Contains(status, []byte("\nState:\tZ")) && bytes.Contains(status, []byte("\nThreads:\t1\n"))
	if isZombie || n.hasExited.Load() || n.process.Signal(syscall.Signal(0)) != nil {
		n.hasExited.Store(true)
		return nil
	}
	return fmt.Errorf("process %d is running", n.process.Pid)
}

// KillNode sends SIGKILL to a node and waits for it to exit.
func (c *Cluster) KillNode(t testing.TB, nodeID uint64) {
	t.Helper()
	WaitUntil(t, "the node exits", c.signalNode(t, nodeID, syscall.SIGKILL).checkExited)
}

// StopNode sends SIGTERM to a node and waits for it to exit.
func (c *Cluster) StopNode(t testing.TB, nodeID uint64) {
	t.Helper()
	WaitUntil(t, "the node exits", c.signalNode(t, nodeID, syscall.SIGTERM).checkExited)
}

// PauseNode sends SIGSTOP to a node, and waits until it has stopped all threads.
func (c *Cluster) PauseNode(t testing.TB, nodeID uint64) {
	t.Helper()
	waitUntilPaused(t, c.signalNode(t, nodeID, syscall.SIGSTOP).process.Pid)
}

// waitUntilPaused follows a SIGSTOP to pid. All its threads run on until the one that receives the signal is scheduled.
func waitUntilPaused(t testing.TB, pid int) {
	t.Helper()
	WaitUntil(t, "all threads of the process are stopped", func() error {
		threads, err := procfs.AllThreads(pid)
		for _, thread := range threads {
			if stat, err := thread.Stat(); err != nil || stat.State != "T" {
				return errors.Join(err, fmt.Errorf("thread %d has the state %q", thread.PID, stat.State))
			}
		}
		return err
	})
}

// ResumeNode sends SIGCONT to a node.
func (c *Cluster) ResumeNode(t testing.TB, nodeID uint64) {
	t.Helper()
	c.signalNode(t, nodeID, syscall.SIGCONT)
}

// StartNode runs the `command` of a killed or stopped node. It does not wait for the node to
// rejoin the cluster.
func (c *Cluster) StartNode(t testing.TB, nodeID uint64) {
	t.Helper()
	node := c.getNodeProcess(t, nodeID)
	require.NoError(t, node.checkExited(), "start node %d", nodeID)
	logDirectory := filepath.Join(c.Directory, "nodes", strconv.FormatUint(nodeID, 10))
	require.NoError(t, os.MkdirAll(logDirectory, 0o700))
	child := LaunchProcess(t, filepath.Join(logDirectory, "node.log"), node.command)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.nodes[nodeID] = &nodeProcess{command: node.command, process: child.command.Process, child: child}
}

// RestartNode kills a node and starts it again.
func (c *Cluster) RestartNode(t testing.TB, nodeID uint64) {
	t.Helper()
	c.KillNode(t, nodeID)
	c.StartNode(t, nodeID)
}

func (c *Cluster) signalNode(t testing.TB, nodeID uint64, signal syscall.Signal) *nodeProcess {
	t.Helper()
	node := c.getNodeProcess(t, nodeID)
	require.NoError(t, node.process.Signal(signal), "send signal %d to node %d", signal, nodeID)
	return node
}

func (c *Cluster) getNodeProcess(t testing.TB, nodeID uint64) *nodeProcess {
	t.Helper()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	node, isKnown := c.nodes[nodeID]
	require.True(t, isKnown, "node %d was not started by kshard dev", nodeID)
	return node
}

func (c *Cluster) listNodeProcesses() []*nodeProcess {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.Collect(maps.Values(c.nodes))
}

// waitForNodeProcesses records the nodes once the status names a running process for each.
func (c *Cluster) waitForNodeProcesses(t testing.TB) {
	t.Helper()
	c.WaitForStatus(t, "every node has a running process", func(status Status) error {
		if len(status.Nodes) == 0 {
			return errors.New("status lists no nodes")
		}
		nodes := map[uint64]*nodeProcess{}
		for _, node := range status.Nodes {
			if node.PID <= 0 || len(node.Command) == 0 {
				return fmt.Errorf("node %d has pid %d and command %q", node.ID, node.PID, node.Command)
			}
			process, err := os.FindProcess(node.PID)
			if err != nil {
				return err
			}
			nodes[node.ID] = &nodeProcess{command: node.Command, process: process}
			if nodes[node.ID].checkExited() == nil {
				return fmt.Errorf("process %d of node %d has exited", node.PID, node.ID)
			}
		}
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.nodes = nodes
		return nil
	})
}

// waitForNodeExits waits for the nodes to exit and then discards the cluster's node records.
func (c *Cluster) waitForNodeExits(t testing.TB, nodes []*nodeProcess) {
	t.Helper()
	for _, node := range nodes {
		WaitUntil(t, "the node exits", node.checkExited)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	clear(c.nodes)
}
