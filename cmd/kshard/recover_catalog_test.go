package main

import (
	"encoding/json"
	"hash/crc32"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/tools/floorlog"
	"github.com/rovana-cloud/kshard/internal/tools/recovery"
)

func TestPlanFileIsNotKeptAfterALaterRestore(t *testing.T) {
	const sourceID, plannedID, restoredID = 1, 2, 3
	t.Setenv("XDG_STATE_HOME", t.TempDir())
	path, plan := filepath.Join(t.TempDir(), "plan"), &recovery.Plan{State: cluster.State{ClusterID: plannedID, FormerClusterIDs: []uint64{sourceID}}}
	encoded, err := json.Marshal(plan)
	require.NoError(t, err)
	plan.Checksum = crc32.ChecksumIEEE(encoded)
	require.NoError(t, writeCatalogPlan(path, plan))
	require.NoError(t, floorlog.AppendRecord(floorlog.Record{ClusterIDs: []uint64{plannedID, sourceID}}))
	require.NoError(t, writeCatalogPlan(path, plan))
	require.NoError(t, floorlog.AppendRecord(floorlog.Record{ClusterIDs: []uint64{restoredID, sourceID}}))
	require.ErrorContains(t, writeCatalogPlan(path, plan), "would reuse the revisions")
}
