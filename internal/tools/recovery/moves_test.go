package recovery

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/replica"
)

const modelShardCount, modelSpanCount, modelMoveCount = 3, 2, 3

// modelSpans do not touch, so that the text of a loss names each one separately.
var modelSpans = [modelSpanCount]keyspace.Span{{Start: "a", End: "b"}, {Start: "c", End: "d"}}

type modelShard struct {
	isOwner [modelSpanCount]bool
	// hasAllWrites is true for the spans of which the shard stores every acknowledged write.
	hasAllWrites                [modelSpanCount]bool
	lastMove                    uint8
	isMoving, isFenced, hasCopy bool
}

type modelMove struct {
	span, source, destination uint8
	isCommitted, isAborted    bool
}

// moveModel is one state of the move protocol. An owner without a fence takes a write after every step.
type moveModel struct {
	shards [modelShardCount]modelShard
	routes [modelSpanCount]uint8
	// moves is indexed by move ID.
	moves    [modelMoveCount + 1]modelMove
	lastMove uint8
	// With hasStaleShard, the only replica of the shard staleIndex that survives has stopped at staleState.
	hasStaleShard bool
	staleIndex    int
	staleState    modelShard
}

func (m *moveModel) hasFinishedMove(index, id uint8) bool {
	s := m.shards[index]
	return s.lastMove > id || (s.lastMove == id && !s.isMoving)
}

func (m *moveModel) isIdle(index uint8) bool {
	for id := uint8(1); id <= m.lastMove; id++ {
		if move := m.moves[id]; (move.source == index || move.destination == index) && !m.hasFinishedMove(index, id) {
			return false
		}
	}
	return true
}

func (m *moveModel) applyWrites() {
	for index, s := range m.shards {
		for span, isOwner := range s.isOwner {
			if !isOwner || (s.isFenced && int(m.moves[s.lastMove].span) == span) {
				continue
			}
			m.staleState.hasAllWrites[span] = false
			for other := range m.shards {
				m.shards[other].hasAllWrites[span] = other == index
			}
		}
	}
}

// listMoveSteps passes addStep each step of move id, with its precondition.
func (m *moveModel) listMoveSteps(id uint8, addStep func(isEnabled bool, apply func())) {
	move := &m.moves[id]
	source, destination := &m.shards[move.source], &m.shards[move.destination]
	if move.isCommitted || move.isAborted {
		for _, index := range []uint8{move.source, move.destination} {
			addStep(!m.hasFinishedMove(index, id), func() {
				s, isOwner := &m.shards[index], move.isCommitted == (index == move.destination)
				*s = modelShard{isOwner: s.isOwner, hasAllWrites: s.hasAllWrites, lastMove: id}
				s.isOwner[move.span], s.hasAllWrites[move.span] = isOwner, isOwner
			})
		}
		return
	}
	addStep(source.lastMove < id && source.isOwner[move.span], func() { source.lastMove, source.isMoving = id, true })
	addStep(source.lastMove == id, func() { destination.lastMove, destination.isMoving = id, true })
	addStep(destination.lastMove == id, func() { destination.hasCopy = true })
	addStep(destination.hasCopy, func() { source.isFenced = true })
	addStep(source.isFenced, func() { destination.hasAllWrites[move.span] = true })
	addStep(destination.hasAllWrites[move.span], func() { move.isCommitted, m.routes[move.span] = true, move.destination })
	addStep(true, func() { move.isAborted = true })
}

func listNextModels(m moveModel) (successors []moveModel) {
	original := m
	addStep := func(isEnabled bool, apply func()) {
		if isEnabled {
			apply()
			m.applyWrites()
			successors = append(successors, m)
			m = original
		}
	}
	for id := uint8(1); id <= m.lastMove; id++ {
		m.listMoveSteps(id, addStep)
	}
	for index := range uint8(modelShardCount) {
		addStep(!m.hasStaleShard, func() { m.hasStaleShard, m.staleIndex, m.staleState = true, int(index), m.shards[index] })
		for span, source := range m.routes {
			addStep(m.lastMove < modelMoveCount && source != index && m.isIdle(source) && m.isIdle(index), func() {
				m.lastMove++
				m.moves[m.lastMove] = modelMove{span: uint8(span), source: source, destination: index}
			})
		}
	}
	return successors
}

func (m *moveModel) buildInput() ([]Report, Options) {
	var summaries []replica.Summary
	for _, s := range m.shards {
		summary := replica.Summary{LastMove: domain.MoveID(s.lastMove), IsMoving: s.isMoving}
		for span, isOwner := range s.isOwner {
			if isOwner {
				summary.OwnedSpans = append(summary.OwnedSpans, modelSpans[span])
			}
		}
		if s.hasCopy {
			summary.StoredSpans = []keyspace.Span{modelSpans[m.moves[s.lastMove].span]}
		}
		summaries = append(summaries, summary)
	}
	reports, options := buildInput(summaries...)
	if m.hasStaleShard {
		log := &reports[1].Replicas[m.staleIndex].Log
		log.Voters = append(log.Voters, domain.NewReplicaID(9, 3))
	}
	return reports, options
}

// findDataSource returns the inspected shard from which plan takes span.
func findDataSource(plan *Plan, span keyspace.Span) domain.ShardID {
	owner := plan.State.Routing.FindRoute(span.Start).Shard
	if origin := plan.State.FindOrigin(owner); origin != nil {
		return origin.Shard
	}
	return owner
}

// selectSurvivingState omits what is lost with the catalog and with the majority of the stale shard.
func selectSurvivingState(m moveModel) moveModel {
	surviving := moveModel{shards: m.shards, hasStaleShard: m.hasStaleShard, staleIndex: m.staleIndex}
	if m.hasStaleShard {
		surviving.shards[m.staleIndex] = m.staleState
	}
	for _, s := range surviving.shards {
		if s.hasCopy {
			surviving.moves[s.lastMove].span = m.moves[s.lastMove].span
		}
	}
	return surviving
}

func checkModelPlan(t *testing.T, m moveModel) {
	reports, options := m.buildInput()
	plan, err := BuildPlan(reports, options)
	require.NoError(t, err)
	// The nodes store the plan's recoveries, and the catalog is lost again before any successor exists.
	reports[1].Recoveries, options.Time = plan.State.Recoveries, options.Time.Add(cluster.FloorDelay)
	secondPlan, err := BuildPlan(reports, options)
	require.NoError(t, err)
	for index, span := range modelSpans {
		source := findDataSource(plan, span)
		if source <= modelShardCount && m.shards[source-1].hasAllWrites[index] {
			require.Equal(t, source, findDataSource(secondPlan, span), "second plan for %v in %+v", span, &m)
			continue
		}
		isAnnounced := slices.ContainsFunc(plan.Losses, func(loss string) bool { return strings.Contains(loss, span.String()) })
		require.True(t, m.hasStaleShard && (isAnnounced || plan.State.IsRestoringKey(span.Start)), "shard %d lacks writes of %v in %+v", source, span, &m)
	}
}

// The plan keeps every write while all shards have a majority. Otherwise it names each span that loses one.
func TestEveryCombinationOfInterruptedMoves(t *testing.T) {
	first := moveModel{routes: [modelSpanCount]uint8{0, 1}}
	first.shards[0].isOwner[0], first.shards[1].isOwner[1] = true, true
	first.applyWrites()
	isVisited, isChecked := map[moveModel]bool{first: true}, map[moveModel]bool{}
	for queue := []moveModel{first}; len(queue) > 0; queue = queue[1:] {
		if surviving := selectSurvivingState(queue[0]); !isChecked[surviving] {
			isChecked[surviving] = true
			checkModelPlan(t, surviving)
		}
		for _, next := range listNextModels(queue[0]) {
			if !isVisited[next] {
				isVisited[next], queue = true, append(queue, next)
			}
		}
	}
	t.Logf("%d states leave %d different sets of disks", len(isVisited), len(isChecked))
}
