package recovery

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/replica"
)

func TestCommittedDeletionReachesShardsWithoutItsFence(t *testing.T) {
	committed := cluster.Deletion{ID: 5, Phase: cluster.DeletionCommitted, Revision: 100}
	newCatalog := func(phase cluster.DeletionPhase, pendingShards ...domain.ShardID) []cluster.Deletion {
		return []cluster.Deletion{{ID: 5, Phase: phase, Revision: 100, PendingShards: pendingShards}}
	}
	fenced := replica.Summary{Deletion: &committed, CatalogVersion: 5, LastRevision: 110}
	finished := replica.Summary{CommittedDeletionIDs: []uint64{5}, CatalogVersion: 5, LastRevision: 120}
	for name, test := range map[string]struct {
		catalog        []cluster.Deletion
		first, second  replica.Summary
		expectedShards []domain.ShardID
	}{
		"the catalog has the commit":        {newCatalog(cluster.DeletionCommitted, 2), finished, replica.Summary{LastRevision: 130}, []domain.ShardID{2}},
		"the catalog has missed the commit": {newCatalog(cluster.DeletionFencing, 1, 2), finished, replica.Summary{LastRevision: 130}, []domain.ShardID{1, 2}},
		"only a shard has the commit":       {nil, fenced, replica.Summary{LastRevision: 90}, []domain.ShardID{1, 2}},
		"the lost majority had finished":    {newCatalog(cluster.DeletionCommitted, 1), fenced, replica.Summary{LastRevision: 90}, []domain.ShardID{1, 2}},
		"the shard may have later writes":   {newCatalog(cluster.DeletionCommitted, 1), fenced, replica.Summary{LastRevision: 101}, []domain.ShardID{1}},
		"no disk has the commit":            {newCatalog(cluster.DeletionFencing, 1, 2), replica.Summary{}, replica.Summary{}, nil},
	} {
		t.Run(name, func(t *testing.T) {
			test.first.OwnedSpans, test.second.OwnedSpans = lowerSpans, upperSpans
			reports, options := buildInput(test.first, test.second)
			reports[0].Catalog = &cluster.State{Version: 6, Settings: options.Settings, Deletions: test.catalog}
			plan, err := BuildPlan(reports, options)
			require.NoError(t, err)
			var shards []domain.ShardID
			for _, deletion := range plan.State.Deletions {
				require.Equal(t, cluster.DeletionCommitted, deletion.Phase)
				shards = append(shards, deletion.PendingShards...)
			}
			require.ElementsMatch(t, test.expectedShards, shards)
		})
	}
}

func TestStaleDeletionSkipsALaterEmptySuccessor(t *testing.T) {
	for name, test := range map[string]struct {
		recoveries     []cluster.Recovery
		expectedShards []domain.ShardID
	}{
		"empty after the deletion":  {[]cluster.Recovery{{Shard: 8, Successor: 2, Revision: 200, IsRestoring: true}}, []domain.ShardID{1}},
		"copy of such a successor":  {[]cluster.Recovery{{Shard: 8, Successor: 9, Revision: 200, IsRestoring: true}, {Shard: 9, Successor: 2, Source: 7, Revision: 300}}, []domain.ShardID{1}},
		"empty before the deletion": {[]cluster.Recovery{{Shard: 8, Successor: 2, Revision: 90}}, []domain.ShardID{1, 2}},
		"copy of a stale replica":   {[]cluster.Recovery{{Shard: 8, Successor: 2, Source: 7, Revision: 200}}, []domain.ShardID{1, 2}},
	} {
		t.Run(name, func(t *testing.T) {
			reports, options := buildInput(replica.Summary{OwnedSpans: lowerSpans, CatalogVersion: 5}, replica.Summary{OwnedSpans: upperSpans})
			deletion := cluster.Deletion{ID: 5, Phase: cluster.DeletionCommitted, Revision: 100, PendingShards: []domain.ShardID{1}}
			reports[0].Catalog = &cluster.State{Version: 6, Settings: options.Settings, Deletions: []cluster.Deletion{deletion}}
			reports[1].Recoveries = test.recoveries
			plan, err := BuildPlan(reports, options)
			require.NoError(t, err)
			require.ElementsMatch(t, test.expectedShards, plan.State.FindDeletion(5).PendingShards)
		})
	}
}

func TestPlanNamesTheCommittedDeletionThatAFillMayRevert(t *testing.T) {
	fencing := cluster.Deletion{ID: 5, Phase: cluster.DeletionFencing, Revision: 90, PendingShards: []domain.ShardID{1, 2}}
	committed := cluster.Deletion{ID: 5, Phase: cluster.DeletionCommitted, Revision: 100}
	disjoint := committed
	disjoint.Span.Span = lowerSpans[0]
	for name, test := range map[string]struct {
		catalog       []cluster.Deletion
		fence         *cluster.Deletion
		expectedCount int
	}{
		"the catalog has the commit":        {[]cluster.Deletion{committed}, nil, 1},
		"the catalog has missed the commit": {[]cluster.Deletion{fencing}, &committed, 1},
		"only a shard has the commit":       {nil, &committed, 1},
		"no disk has the commit":            {[]cluster.Deletion{fencing}, nil, 0},
		"the fill is outside the range":     {[]cluster.Deletion{disjoint}, nil, 0},
	} {
		t.Run(name, func(t *testing.T) {
			reports, options := buildInput(replica.Summary{OwnedSpans: lowerSpans, Deletion: test.fence})
			reports[0].Catalog = &cluster.State{Version: 6, Settings: options.Settings, LastShardID: 2}
			planWithoutCatalogDeletions, err := BuildPlan(reports, options)
			require.NoError(t, err)
			reports[0].Catalog.Deletions = test.catalog
			plan, err := BuildPlan(reports, options)
			require.NoError(t, err)

			fill := plan.State.FindFill(upperSpans[0])
			require.Equal(t, planWithoutCatalogDeletions.State.FindFill(upperSpans[0]), fill, "a stale catalog must not restrict the fill")
			require.False(t, plan.State.HasPendingDeletion(fill.Successor, upperSpans[0]), "a backup may have later writes")
			expectedLoss := fmt.Sprintf("--backup also restores the objects that it has deleted in %v", upperSpans)
			require.Equal(t, test.expectedCount, strings.Count(strings.Join(plan.Losses, "\n"), expectedLoss), plan.Losses)
		})
	}
}
