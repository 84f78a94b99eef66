package cluster

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/knownissue"
)

func TestRecoveryFromOlderDisksIsNotReplacedByALostBranch(t *testing.T) {
	const originalID = 1<<50 | 7
	lostID, currentID := DeriveClusterID(DeriveClusterID(originalID, 1), 3), DeriveClusterID(originalID, 5)
	require.True(t, IsReplacedCluster(originalID, currentID))
	var violation error
	if IsReplacedCluster(currentID, lostID) {
		violation = errors.New("the current cluster counts as replaced")
	}
	knownissue.ExpectFailure(t, violation, "counts as replaced")
}
