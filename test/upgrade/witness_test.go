package upgrade

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/test/harness"
)

// The previous release accepts a snapshot of the follower's volume once the absent coordinator and the storage nodes have
// confirmed it. So the leader must commit nothing of which those know nothing, whichever program the follower runs now.
func TestCoordinatorCountsForItsOwnDiskOnlyWithStorageNodes(t *testing.T) {
	for name, isFollowerUpgraded := range map[string]bool{"previous follower": false, "upgraded follower": true} {
		t.Run(name, func(t *testing.T) {
			previous, current := buildRelease(t, previousRelease), harness.BuildKshard(t)
			f := startCluster(t, previous)
			f.writeObjects("value")
			status := f.GetStatus(t)
			coordinators, storageNodes := status.GetNodesWithRole(harness.RoleCoordinator), status.GetNodesWithRole(harness.RoleStorage)
			follower := coordinators[0].ID
			for index := range coordinators {
				if index > 0 || isFollowerUpgraded {
					f.restartNode(index, current)
				}
			}
			if !isFollowerUpgraded {
				for uint64(f.getStatus().Catalog.Leader) == follower {
					f.restartNode(0, previous)
				}
			}
			f.installProgram(current)
			leader := uint64(f.getStatus().Catalog.Leader)
			absent := coordinators[1].ID
			if absent == leader {
				absent = coordinators[2].ID
			}
			changeCatalog := func(retention string) error {
				_, err := f.RunSubcommand(t.Context(), "settings", "--min-retention", retention, "--command-timeout", "3s")
				return err
			}

			f.KillNode(t, absent)
			require.NoError(t, changeCatalog("11m"))
			for _, node := range storageNodes[1:] {
				f.PauseNode(t, node.ID)
			}
			require.Error(t, changeCatalog("12m"), "one storage node is no write quorum")
			f.ResumeNode(t, storageNodes[1].ID)
			harness.WaitUntil(t, "the catalog commits", func() error { return changeCatalog("13m") })
			for _, node := range storageNodes[2:] {
				f.ResumeNode(t, node.ID)
			}
			f.StartNode(t, absent)
		})
	}
}
