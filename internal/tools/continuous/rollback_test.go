package continuous

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/knownissue"
	"github.com/rovana-cloud/kshard/internal/tools/archive"
)

func TestCompactedDeletionEndsAChainOnlyAfterARollback(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ deletedIndex, keptChangeCount, expectedObjectCount int }{
		"no rollback":                   {0, 3, 2},
		"no rollback, last put deleted": {1, 3, 2},
		"lost deletion":                 {0, 2, 3},
		"lost puts":                     {0, 0, 1},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			source := startFakeCluster(t)
			archived, _ := createArchive(t)
			writer := source.startWriter(archived)
			writer.waitForMessage(savedMessage, 1)
			source.putKey()
			waitForRevision(t, archived, source.putKey())
			deletionRevision := source.deleteKey(test.deletedIndex)
			waitForRevision(t, archived, deletionRevision+1)
			writer.stopCleanly()
			isRolledBack := test.keptChangeCount < 3
			source.edit(func(domain.Revision) {
				source.compactRevision, source.changes = deletionRevision+1, source.changes[:test.keptChangeCount]
			})
			source.putKey()
			writer = source.startWriter(archived)
			writer.stopCleanly()
			require.Equal(t, isRolledBack, strings.Contains(writer.readLog(), "taking a new base"), writer.readLog())
			require.Len(t, readObjects(t, archived, archive.Target{}), test.expectedObjectCount)
		})
	}
}

// countObjectsAfterRollback discards the last change of source after a chain without changes has saved its base.
func countObjectsAfterRollback(t *testing.T, source *fakeCluster) int {
	archived, _ := createArchive(t)
	source.startWriter(archived).stopCleanly()
	// A second writer reads no base.
	source.startWriter(archived).stopCleanly()
	source.edit(func(domain.Revision) { source.changes = source.changes[:len(source.changes)-1] })
	source.startWriter(archived).stopCleanly()
	return len(readObjects(t, archived, archive.Target{}))
}

func TestRollbackBelowTheBaseStartsANewChain(t *testing.T) {
	t.Parallel()
	source := startFakeCluster(t)
	source.putKey()
	source.putKey()
	require.Equal(t, 1, countObjectsAfterRollback(t, source))
}

func TestKnownIssueRollbackOfADeletionBelowTheBaseIsMissed(t *testing.T) {
	t.Parallel()
	source := startFakeCluster(t)
	source.putKey()
	source.putKey()
	source.deleteKey(0)
	var violation error
	if objectCount := countObjectsAfterRollback(t, source); objectCount != 2 {
		violation = fmt.Errorf("the restore has %d of 2 objects", objectCount)
	}
	knownissue.ExpectFailure(t, violation, "has 1 of 2 objects")
}
