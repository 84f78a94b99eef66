package rangedelete

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/knownissue"
	"github.com/rovana-cloud/kshard/internal/net/shardclient"
)

func newTestPacer() *pacer {
	return &pacer{deletions: map[uint64]*observedDeletion{}, isShardDown: func(domain.ShardID) bool { return false }}
}

func (p *pacer) observeDeletions(now time.Duration, ids ...uint64) *cluster.State {
	state := &cluster.State{}
	for _, id := range ids {
		state.Deletions = append(state.Deletions, cluster.Deletion{ID: id, Phase: cluster.DeletionCommitted})
	}
	p.observeState(state, now)
	return state
}

func TestOnlyOneShortDeletionProlongsALongOne(t *testing.T) {
	p := newTestPacer()
	state := p.observeDeletions(0, 1)
	require.False(t, p.canStart(state, true, exclusiveDuration-1))
	require.True(t, p.canStart(state, true, exclusiveDuration))
	require.False(t, p.canStart(state, false, time.Hour))

	p.observeDeletions(time.Minute, 1, 2)
	state = p.observeDeletions(2*time.Minute, 2)
	require.False(t, p.canStart(state, true, 3*time.Minute))

	state = p.observeDeletions(3 * time.Minute)
	require.False(t, p.canStart(state, true, 3*time.Minute))
	require.True(t, p.canStart(state, false, 3*time.Minute+maxGap))
}

func TestDeletionBlocksOthersOnlyWhileItsKeyCountFalls(t *testing.T) {
	p := newTestPacer()
	state := p.observeDeletions(0, 1)
	for index, keyCount := range []int64{1000, 900, 800} {
		now := time.Duration(index+1) * stallTimeout
		p.deletions[1].recordCount(keyCount, now)
		require.False(t, p.canStart(state, false, now))
	}
	p.deletions[1].recordCount(800, 4*stallTimeout-1)
	require.False(t, p.canStart(state, false, 4*stallTimeout))
	p.deletions[1].recordCount(math.MaxInt64, 4*stallTimeout)
	require.True(t, p.canStart(state, false, 4*stallTimeout))
}

func TestKnownIssueSlowDeletionOfFewKeysProlongsAnother(t *testing.T) {
	const duration = 3 * shardclient.RequestTimeout / 4
	p := newTestPacer()
	state := p.observeDeletions(0, 1)
	var violation error
	if startTime := duration - time.Second; p.canStart(state, true, startTime) {
		violation = fmt.Errorf("two deletions of %v hide all revisions for %v, longer than a list waits", duration, startTime+duration)
	}
	knownissue.ExpectFailure(t, violation, "longer than a list waits")
}
