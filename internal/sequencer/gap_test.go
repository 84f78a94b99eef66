package sequencer

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
)

func TestNoRevisionOfGapIsIssuedBeforeItsRemoval(t *testing.T) {
	checkGapIsNotIssued(t, func(state *cluster.Sequencer, gap cluster.RevisionGap) { state.Gap = gap })
}

func TestNoRevisionOfRestartGapIsIssuedBeforeItsRemoval(t *testing.T) {
	checkGapIsNotIssued(t, func(state *cluster.Sequencer, gap cluster.RevisionGap) {
		state.RestartGaps = []cluster.RevisionGap{gap}
	})
}

func checkGapIsNotIssued(t *testing.T, addGap func(*cluster.Sequencer, cluster.RevisionGap)) {
	t.Helper()
	c, gap := newTestCluster(t, 1, 3), cluster.RevisionGap{Start: 100, End: 1000}
	c.catalogDelay = 10 * time.Millisecond
	c.changeState(func(state *cluster.State) { addGap(&state.Sequencer, gap) })
	c.startMembers(1, 2, 3)
	writer, importer := c.startNode(10, 0), c.startNode(11, 0)
	var allocated domain.Revision
	isAdvanced := false
	writer.Run(func() { writer.client.Allocate(20, func(result Range) { allocated = result.Last }) })
	importer.Run(func() { importer.client.Advance(500, func() { isAdvanced = true }) })
	c.RunFor(time.Second)
	current, _ := c.allocateRevisions(c.startNode(12, 0), 1)
	require.LessOrEqual(t, current, gap.Start)
	require.Zero(t, allocated)

	c.changeState(func(state *cluster.State) {
		state.Sequencer.Gap, state.Sequencer.RestartGaps = cluster.RevisionGap{}, nil
	})
	c.waitUntil(func() bool { return isAdvanced && allocated > gap.Start })
}
