//go:build linux

package faults

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/test/harness"
)

// firstGroupID plus a node's ID is the group of its process, by which packet filters identify it.
const firstGroupID = 60000

// node is one `kshard node` process and its disk. It belongs to the test's goroutine.
type node struct {
	cluster.Node
	metricsAddress string
	t              testing.TB
	directory      string
	command        []string
	// disk is nil if the data directory is on the test's own file system.
	disk *disk
	// process is nil while the node is down on purpose.
	process *harness.Process
}

func (n *node) String() string           { return fmt.Sprint("node ", n.ID) }
func (n *node) getLogPath() string       { return filepath.Join(n.directory, "node.log") }
func (n *node) getMountPoint() string    { return filepath.Join(n.directory, "disk") }
func (n *node) getDataDirectory() string { return filepath.Join(n.getMountPoint(), "data") }
func (n *node) getGroupID() uint32       { return firstGroupID + uint32(n.ID) }

func (n *node) startProcess() {
	require.Nil(n.t, n.process, "%s is running", n)
	attributes := &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
	if isIsolated {
		attributes.Credential = &syscall.Credential{Gid: n.getGroupID()}
	}
	n.process = harness.LaunchProcessWithAttributes(n.t, n.getLogPath(), n.command, attributes)
}

func (n *node) pauseProcess()  { n.process.SendSignal(n.t, syscall.SIGSTOP) }
func (n *node) resumeProcess() { n.process.SendSignal(n.t, syscall.SIGCONT) }

// stopProcess stops the node gracefully and requires exit code 0.
func (n *node) stopProcess() { stopNodes(n) }

// stopNodes sends SIGTERM to all nodes before it waits for any.
func stopNodes(nodes ...*node) {
	for _, n := range nodes {
		n.process.SendSignal(n.t, syscall.SIGTERM)
	}
	for _, n := range nodes {
		require.Zero(n.t, n.process.WaitForExit(n.t), "exit code of %s", n)
		n.process = nil
	}
}

// requireHalt waits until the node has stopped itself with an error that contains expectedCause.
func (n *node) requireHalt(expectedCause string) {
	require.Equal(n.t, 1, n.process.WaitForExit(n.t), "exit code of %s", n)
	require.Contains(n.t, n.process.ReadLog(n.t), expectedCause)
	n.process = nil
}

func (n *node) waitUntilReady() {
	n.process.WaitUntil(n.t, n.String()+" is ready", n.checkReadiness)
}

func (n *node) checkReadiness() error {
	response, err := http.Get("http://" + n.metricsAddress + "/readyz")
	if err != nil {
		return err
	}
	defer func() { _ = response.Body.Close() }()
	if body, _ := io.ReadAll(response.Body); response.StatusCode != http.StatusOK {
		return fmt.Errorf("%s: %s", response.Status, body)
	}
	return nil
}

// waitForLog waits until the current process has logged message at least expectedCount times.
func (n *node) waitForLog(message string, expectedCount int) {
	n.process.WaitUntil(n.t, fmt.Sprintf("%s logs %q", n, message), func() error {
		if count := strings.Count(n.process.ReadLog(n.t), message); count < expectedCount {
			return fmt.Errorf("count is %d, expected %d", count, expectedCount)
		}
		return nil
	})
}

// checkLog fails the test if any process of the node has crashed.
func (n *node) checkLog() {
	content, _ := os.ReadFile(n.getLogPath()) // Absent if the node never started.
	for _, marker := range []string{"\npanic: ", "\nfatal error: "} {
		if _, trace, hasCrashed := strings.Cut(string(content), marker); hasCrashed {
			n.t.Errorf("%s crashed: %.4000s", n, trace)
		}
	}
}

func startNodes(nodes ...*node) {
	for _, n := range nodes {
		n.startProcess()
	}
}

// killNodes signals all nodes before it waits for any.
func killNodes(nodes ...*node) {
	for _, n := range nodes {
		n.process.SendSignal(n.t, syscall.SIGKILL)
	}
	for _, n := range nodes {
		n.process.WaitForExit(n.t)
		n.process = nil
	}
}

func pauseNodes(nodes ...*node) {
	for _, n := range nodes {
		n.pauseProcess()
	}
}

func resumeNodes(nodes ...*node) {
	for _, n := range nodes {
		n.resumeProcess()
	}
}

// cutPower kills the nodes and discards every write that they have not synced.
func cutPower(nodes ...*node) {
	pauseNodes(nodes...)
	for _, n := range nodes {
		if n.disk != nil {
			n.disk.discardUnsyncedWrites()
		}
	}
	killNodes(nodes...)
	for _, n := range nodes {
		if n.disk != nil {
			n.disk.unmountImage()
			n.disk.mountImage()
		}
	}
}
