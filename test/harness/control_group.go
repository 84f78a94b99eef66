package harness

import (
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
)

// MemoryControlGroup is a Linux control group (v1 or v2) that limits the memory of its processes, with their
// page cache. The kernel kills a process that exceeds the limit.
type MemoryControlGroup struct{ directory string }

// NewMemoryControlGroup creates a group with limit, such as 4G, and no swap. It needs root. The group is removed
// when the test ends, so a later cleanup must end its processes.
func NewMemoryControlGroup(t testing.TB, limit string) *MemoryControlGroup {
	t.Helper()
	const advice = "run as root, or set KSHARD_TEST_CONTROL_GROUP to a delegated control group with the memory controller"
	directory, err := os.MkdirTemp(getParentControlGroup(t), "kshard-test-")
	require.NoError(t, err, advice)
	t.Cleanup(func() { WaitUntil(t, "the control group is removed", func() error { return os.Remove(directory) }) })
	g := &MemoryControlGroup{directory}
	require.NoError(t, os.WriteFile(g.findFile("memory.max", "memory.limit_in_bytes"), []byte(limit), 0o600), advice)
	require.NoError(t, os.WriteFile(g.findFile("memory.swap.max", "memory.swappiness"), []byte("0"), 0o600))
	return g
}

// getParentControlGroup defaults to the group of this process, whose limits then apply to the new one too.
func getParentControlGroup(t testing.TB) string {
	if directory := os.Getenv("KSHARD_TEST_CONTROL_GROUP"); directory != "" {
		return directory
	}
	memberships, err := os.ReadFile("/proc/self/cgroup")
	require.NoError(t, err)
	// The line of the unified hierarchy is the last one.
	match := regexp.MustCompile(`(?m)^\d+:(memory|):(.*)$`).FindStringSubmatch(string(memberships))
	require.NotNil(t, match, "no memory controller in %q", memberships)
	return filepath.Join("/sys/fs/cgroup", match[1], match[2])
}

func (g *MemoryControlGroup) findFile(version2Name, version1Name string) string {
	if _, err := os.Stat(filepath.Join(g.directory, version2Name)); err == nil {
		return filepath.Join(g.directory, version2Name)
	}
	return filepath.Join(g.directory, version1Name)
}

// WrapCommand returns a command that enters the group and executes argv.
func (g *MemoryControlGroup) WrapCommand(argv []string) []string {
	return append([]string{"sh", "-c", `echo $$ >"$0/cgroup.procs" && exec "$@"`, g.directory}, argv...)
}

// EnforceMemoryLimits moves each running node to a control group of its own. The memory that a node holds
// already stays charged to its old group, so it is deducted from limitMiB.
func (c *Cluster) EnforceMemoryLimits(t testing.TB, limitMiB int) {
	t.Helper()
	for _, node := range c.listNodeProcesses() {
		pid := strconv.Itoa(node.process.Pid)
		remainingKiB := limitMiB<<10 - readInteger(t, filepath.Join("/proc", pid, "status"), `VmRSS:\s*(\d+) kB`)
		group := NewMemoryControlGroup(t, strconv.Itoa(remainingKiB)+"K")
		t.Cleanup(func() { _ = node.process.Kill() }) // Fails only if the node has exited.
		require.NoError(t, os.WriteFile(filepath.Join(group.directory, "cgroup.procs"), []byte(pid), 0o600))
	}
}

// GetPeakMiB returns the highest usage so far, with the page cache.
func (g *MemoryControlGroup) GetPeakMiB(t testing.TB) int {
	t.Helper()
	return readInteger(t, g.findFile("memory.peak", "memory.max_usage_in_bytes"), `(\d+)`) >> 20
}
