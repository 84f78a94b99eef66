package upgrade

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/test/harness"
)

// witnessFixture has two or three upgraded coordinators, one of which leads the catalog. The storage nodes run the previous release.
type witnessFixture struct {
	*fixture
	follower       harness.Node
	leader, absent uint64
	storageNodes   []harness.Node
}

func startWitnessFixture(t *testing.T, isFollowerUpgraded bool) *witnessFixture {
	previous, current := buildRelease(t, previousRelease), harness.BuildKshard(t)
	f := &witnessFixture{fixture: startCluster(t, previous)}
	f.writeObjects("value")
	status := f.GetStatus(t)
	coordinators := status.GetNodesWithRole(harness.RoleCoordinator)
	for index := range coordinators {
		if index > 0 || isFollowerUpgraded {
			f.restartNode(index, current)
			f.waitForLogLine(coordinators[index].ID, 0, "needs no storage nodes as witnesses")
		}
	}
	for uint64(f.getStatus().Catalog.Leader) == coordinators[0].ID {
		f.restartNode(0, map[bool]string{false: previous, true: current}[isFollowerUpgraded])
	}
	f.installProgram(current)
	f.follower, f.storageNodes = f.GetStatus(t).Nodes[0], status.GetNodesWithRole(harness.RoleStorage)
	if f.leader, f.absent = uint64(f.getStatus().Catalog.Leader), coordinators[1].ID; f.absent == f.leader {
		f.absent = coordinators[2].ID
	}
	return f
}

func (f *witnessFixture) changeCatalog(retention string) error {
	_, err := f.RunSubcommand(f.t.Context(), "settings", "--min-retention", retention, "--command-timeout", "3s")
	return err
}

func (f *witnessFixture) readLog(node uint64) string {
	contents, err := os.ReadFile(filepath.Join(f.Directory, "nodes", fmt.Sprint(node), "node.log"))
	require.NoError(f.t, err)
	return string(contents)
}

func (f *witnessFixture) waitForLogLine(node uint64, offset int, text string) {
	harness.WaitUntil(f.t, "the node has logged a line", func() error {
		if !strings.Contains(f.readLog(node)[offset:], text) {
			return fmt.Errorf("the log of node %d lacks %q", node, text)
		}
		return nil
	})
}

// The previous release accepts a snapshot of the follower's volume once the absent coordinator and the storage nodes have
// confirmed it. So the leader must commit nothing of which those know nothing.
func TestPreviousCoordinatorCountsForItsOwnDiskOnlyWithStorageNodes(t *testing.T) {
	f := startWitnessFixture(t, false)
	f.KillNode(t, f.absent)
	require.NoError(t, f.changeCatalog("11m"))
	for _, node := range f.storageNodes[1:] {
		f.PauseNode(t, node.ID)
	}
	require.Error(t, f.changeCatalog("12m"), "one storage node is no write quorum")
	f.ResumeNode(t, f.storageNodes[1].ID)
	harness.WaitUntil(t, "the catalog commits", func() error { return f.changeCatalog("13m") })
	for _, node := range f.storageNodes[2:] {
		f.ResumeNode(t, node.ID)
	}
	f.StartNode(t, f.absent)
}

// An upgraded follower needs no storage node. So the previous release must not accept a snapshot of its volume with their answers.
func TestPreviousReleaseAcceptsNoSnapshotOfAnUpgradedCoordinator(t *testing.T) {
	f := startWitnessFixture(t, true)
	bootRecordPath, store, snapshot := findBootRecord(t, f.follower.PID), filepath.Join(f.follower.DataDirectory, "store"), filepath.Join(t.TempDir(), "store")
	f.KillNode(t, f.absent)
	f.KillNode(t, f.follower.ID)
	harness.RequireCommand(t, "cp", "-a", store, snapshot)
	f.StartNode(t, f.follower.ID)
	for _, node := range f.storageNodes {
		f.KillNode(t, node.ID)
	}
	harness.WaitUntil(t, "the catalog commits", func() error { return f.changeCatalog("11m") })
	f.KillNode(t, f.leader)
	f.KillNode(t, f.follower.ID)

	restoreVolume(t, snapshot, store)
	require.NoError(t, os.Remove(bootRecordPath))
	f.installProgram(buildRelease(t, previousRelease))
	for _, node := range f.storageNodes {
		f.StartNode(t, node.ID)
	}
	offset := len(f.readLog(f.follower.ID))
	f.StartNode(t, f.follower.ID)
	f.installProgram(harness.BuildKshard(t))
	f.StartNode(t, f.absent)
	f.waitForLogLine(f.follower.ID, offset, "the machine has restarted, so the volume may be an old snapshot")
	f.StartNode(t, f.leader)
	f.waitForLogLine(f.follower.ID, offset, "disk is damaged or rolled back")
}

// findBootRecord returns the path of the file that a restart of the machine would delete.
func findBootRecord(t *testing.T, processID int) string {
	descriptors, err := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", processID))
	require.NoError(t, err)
	for _, descriptor := range descriptors {
		if path, _ := os.Readlink(descriptor); strings.HasPrefix(path, "/dev/shm/kshard-") {
			return path
		}
	}
	require.FailNow(t, "the node has no open boot record")
	return ""
}

// restoreVolume replaces store with snapshot. Like a snapshot of a volume, it keeps the identities of the files that reveal a copy.
func restoreVolume(t *testing.T, snapshot, store string) {
	findMarker := func(directory string) string {
		paths, _ := filepath.Glob(filepath.Join(directory, "marker", "*"))
		require.Len(t, paths, 1)
		return paths[0]
	}
	require.NoError(t, os.Rename(findMarker(store), findMarker(snapshot)))
	require.NoError(t, os.Rename(filepath.Join(store, "anchor"), filepath.Join(snapshot, "anchor")))
	require.NoError(t, os.RemoveAll(store))
	require.NoError(t, os.Rename(snapshot, store))
}
