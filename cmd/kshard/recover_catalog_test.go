package main

import (
	"encoding/json"
	"hash/crc32"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/tools/recovery"
)

func TestEarlierPlanFileIsNotReportedAsTheResult(t *testing.T) {
	path, plan := filepath.Join(t.TempDir(), "plan"), &recovery.Plan{State: cluster.State{ClusterID: 2}}
	encoded, err := json.Marshal(plan)
	require.NoError(t, err)
	plan.Checksum = crc32.ChecksumIEEE(encoded)
	require.NoError(t, writeCatalogPlan(path, plan))
	require.ErrorContains(t, writeCatalogPlan(path, plan), "already holds a complete plan")
}
