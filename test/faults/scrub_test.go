//go:build linux

package faults

import (
	"fmt"
	"os"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/admin"
	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/storage/mvcc"
)

// No client reads between a defect and its repair, so only the scrub can find it.
func TestScrubRepairsDefectsThatNoRequestTouches(t *testing.T) {
	c := startCluster(t, clusterOptions{shardCount: 1, storageNodeCount: 3})
	value := c.putStoredValues()
	storageNodes, coordinator := c.listNodes(storageRole), c.listNodes(coordinatorRole)[0]
	for _, defect := range []struct {
		targetNode *node
		pattern    string
		inject     func(t *testing.T, path string)
		kind       cluster.AlarmKind
	}{
		{storageNodes[0], "replica-*/*.blob", flipMiddleByte, cluster.AlarmDamaged},
		{storageNodes[1], "replica-*", deleteLastRecord, cluster.AlarmDiverged},
		{coordinator, "replica-*", deleteLastRecord, cluster.AlarmDiverged},
	} {
		// A node's first pass follows its start, and the leader's pass starts the comparison.
		members := c.listNodes(defect.targetNode.Roles[0])
		defect.targetNode.stopProcess()
		killNodes(excludeNodes(members, defect.targetNode)...)
		defect.inject(t, defect.targetNode.listStoreFiles(defect.pattern)[0])
		startNodes(members...)
		c.waitForStatus(fmt.Sprintf("%s has resolved the alarm %q", defect.targetNode, defect.kind), func(status admin.Status) error {
			for _, member := range members {
				alarms := status.Nodes[member.ID-1].Alarms
				isRepaired := slices.ContainsFunc(alarms, func(alarm cluster.Alarm) bool { return alarm.Kind == defect.kind && alarm.IsResolved })
				if isRepaired != (member == defect.targetNode) {
					return fmt.Errorf("%s has the alarms %v", member, alarms)
				}
			}
			return nil
		})
		c.waitUntilHealthy()
		require.NotContains(t, defect.targetNode.process.ReadLog(t), quarantineMessage)
	}
	killNodes(storageNodes[2]) // Only rebuilt replicas remain.
	c.requireStoredValues(value)
}

func flipMiddleByte(t *testing.T, path string) {
	contents, err := os.ReadFile(path)
	require.NoError(t, err)
	contents[len(contents)/2] ^= 1
	require.NoError(t, os.WriteFile(path, contents, 0o600))
}

func deleteLastRecord(t *testing.T, path string) {
	editDatabase(t, path, func(db *pebble.DB, iterator *pebble.Iterator) {
		require.True(t, iterator.Last())
		require.NoError(t, db.Delete(iterator.Key(), pebble.NoSync))
	})
}

// editDatabase changes the database at path and leaves the checksums of its blocks valid.
func editDatabase(t *testing.T, path string, edit func(*pebble.DB, *pebble.Iterator)) {
	options := mvcc.NewPebbleOptions(nil)
	options.DisableWAL = true
	db, err := pebble.Open(path, options)
	require.NoError(t, err)
	iterator, err := db.NewIter(nil)
	require.NoError(t, err)
	edit(db, iterator)
	require.NoError(t, iterator.Close())
	require.NoError(t, db.Flush())
	require.NoError(t, db.Close())
}
