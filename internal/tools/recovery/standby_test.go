package recovery

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/replica"
)

func TestStandbyKeepsItsLastStateThatIsKnownToBeComplete(t *testing.T) {
	for name, test := range map[string]struct {
		completeRevision, expected domain.Revision
		ingestID                   uint64
		lacksMajority              bool
	}{
		"current record":  {completeRevision: 40, expected: 50, ingestID: 4},
		"stale record":    {completeRevision: 70, expected: 70, ingestID: 4},
		"later load":      {ingestID: 5},
		"lost a majority": {ingestID: 4, lacksMajority: true},
	} {
		reports, options := buildInput(replica.Summary{OwnedSpans: allSpans, IngestID: test.ingestID, IsIngesting: true, CompleteRevision: test.completeRevision})
		position := cluster.ArchivePosition{Sequence: 3, Revision: 50}
		reports[0].Catalog = &cluster.State{
			Version: 9, FormatVersion: codec.Version7, Settings: options.Settings, IngestID: 4, IsIngesting: true, Standby: &cluster.Standby{IngestID: 4, Stored: position, Limit: position},
		}
		if log := &reports[1].Replicas[0].Log; test.lacksMajority {
			log.Voters = append(log.Voters, domain.NewReplicaID(2, 3))
		}
		plan, err := BuildPlan(reports, options)
		require.NoError(t, err, name)
		if actual := plan.State.GetStandby(); test.expected == 0 {
			require.Nil(t, actual, name)
		} else {
			require.Equal(t, test.expected, actual.Stored.Revision, name)
			require.True(t, actual.IsSkipping && actual.Limit.Revision == plan.State.Sequencer.Base, "%s: %+v", name, actual)
		}
	}
}
