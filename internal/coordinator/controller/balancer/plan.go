// Package balancer decides which spans move between shards. It is pure: the same Input always
// yields the same moves.
//
// Even shards are not a goal: keys move only for a rule or for a measured limit. A plan has six stages,
// in order of priority. Enforcement moves spans that violate a placement rule or sit on a draining shard.
// Joining returns an indivisible type to one shard. Redirection passes a bulk load on to emptier nodes. Shedding relieves
// shards that are low on disk space. Relief takes load from a node or a log that is near its limit. Merging returns
// emptied parts of a type to their neighbors. A shard takes part in at most one move at a time.
//
// No stage divides an indivisible type, unless a rule requires that.
//
// The package owns no state, so any goroutine may call it.
package balancer

import (
	"slices"
	"strings"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
)

// Shard is a data shard as the planner sees it.
type Shard struct {
	ID domain.ShardID
	// Nodes hold its voters.
	Nodes []domain.NodeID
	// IsAvailable reports that a leader answers. Other shards take part in no new move.
	IsAvailable bool
	// IsBusy keeps an available shard out of this plan.
	IsBusy bool
	// IsExempt limits the shard to the moves of enforcement.
	IsExempt   bool
	IsDraining bool
	// IsNearFull marks a shard that refuses keys. IsLowOnSpace marks one that should get fewer.
	IsNearFull, IsLowOnSpace bool
	// OversizedCopy is known from a move that did not fit. The profile misses the size of a span with few keys.
	OversizedCopy CopySize
	// IsReclaimingSpace marks a shard that has been low on space for too short a time to compact its history and garbage.
	IsReclaimingSpace bool
	// DiskBytes is the size of one replica, history included.
	DiskBytes float64
	// Log is the fraction of the time in which the leader applies its log, which is serial work.
	Log Usage
}

// Move transfers Span, which Source owns, to Destination.
type Move struct {
	keyspace.Span
	Source      domain.ShardID
	Destination domain.ShardID
	// Reason explains the move in logs.
	Reason string
}

// optionalPrefix starts the Reason of the moves of all stages after enforcement.
const optionalPrefix = "balancer: "

// IsOptional reports whether the move came from a stage after enforcement.
func (m Move) IsOptional() bool { return strings.HasPrefix(m.Reason, optionalPrefix) }

// Input is everything that a plan depends on.
type Input struct {
	Layout  keyspace.Layout
	Routing keyspace.Table
	// Shards is sorted by ID.
	Shards  []Shard
	Rules   Rules
	Profile Profile
	// PreviousProfile is one monitoring round older than Profile, and EarlierProfile SustainedRoundCount rounds.
	PreviousProfile, EarlierProfile Profile
	NodeUsages                      map[domain.NodeID]NodeUsage
	// SpareBytes is what each node's disk can take before it is low on space. Unknown values are absent.
	SpareBytes map[domain.NodeID]float64
	// UsableBytes is what each node's disk can take before it is near full. Unknown values are absent. Nil means no limits.
	UsableBytes map[domain.NodeID]int64
	// ActiveMoves are under way.
	ActiveMoves []Move
	// RecentMoves finished within the last few minutes. Balancing does not reverse them, and
	// merging leaves their spans alone.
	RecentMoves []Move
	// SettlingMoves are the RecentMoves whose effect the usages do not show yet.
	SettlingMoves []Move
	// IsBalancing enables all stages after enforcement.
	IsBalancing bool
}

// planner holds the state of one call to Plan.
type planner struct {
	Input
	// segments are the routes, joined and then cut at every rule's bounds, so that the same rules
	// apply to all keys of a segment.
	segments []keyspace.Route
	// separatedSegments are also cut at the bounds of separateSpans.
	separatedSegments []keyspace.Route
	separateSpans     []keyspace.Span
	ownedTypes        map[domain.ShardID]typeSet
	// isDividedByRule is the result of Rules.FindDividedTypes.
	isDividedByRule map[keyspace.Span]bool
	reserved        map[domain.ShardID]bool
	loads           map[domain.ShardID]Load
	// isFree marks the available shards that are in no active or planned move.
	isFree map[domain.ShardID]bool
	shards map[domain.ShardID]Shard
	// nodeLoads counts each replica with the whole load of its shard, since leadership moves at no cost.
	nodeLoads map[domain.NodeID]Load
	// isMoving marks the nodes of the active and the planned moves. isUnsettled adds those of the settling moves.
	isMoving, isUnsettled map[domain.NodeID]bool
	moves                 []Move
	lacksSpace            map[domain.ShardID]bool
}

// Plan returns the moves to start now. They involve disjoint shards that are in no active move.
func Plan(input Input) []Move {
	moves, _ := PlanWithShortages(input)
	return moves
}

// PlanWithShortages is Plan, and also returns the shards that lack the disk space for a required move.
func PlanWithShortages(input Input) (moves []Move, lacksSpace map[domain.ShardID]bool) {
	p := newPlanner(input)
	p.lacksSpace = map[domain.ShardID]bool{}
	p.enforceAssignments()
	p.enforceSpreads()
	if input.IsBalancing {
		for _, shard := range input.Shards {
			p.isFree[shard.ID] = p.isFree[shard.ID] && !shard.IsExempt
		}
		p.joinDividedTypes()
		p.redirectAppends()
		p.shedData()
		p.relieveBottlenecks()
		p.mergeEmptySpans()
	}
	return p.moves, p.lacksSpace
}

func newPlanner(input Input) *planner {
	p := &planner{Input: input, reserved: input.Rules.GetReservedShards(), loads: map[domain.ShardID]Load{}, isFree: map[domain.ShardID]bool{}}
	p.shards, p.nodeLoads, p.isMoving = map[domain.ShardID]Shard{}, map[domain.NodeID]Load{}, map[domain.NodeID]bool{}
	p.separateSpans, p.ownedTypes, p.isUnsettled = listSeparateSpans(input.Layout), map[domain.ShardID]typeSet{}, map[domain.NodeID]bool{}
	p.isDividedByRule = input.Rules.FindDividedTypes(input.Layout)
	for _, shard := range input.Shards {
		p.isFree[shard.ID], p.shards[shard.ID] = shard.IsAvailable && !shard.IsBusy, shard
	}
	for _, move := range input.ActiveMoves {
		p.reserveShards(move)
	}
	for _, move := range input.SettlingMoves {
		p.markNodes(p.isUnsettled, move)
	}
	p.segments, p.separatedSegments = p.Rules.cutRoutes(p.Routing), p.Rules.cutRoutes(p.Routing, p.separateSpans...)
	for _, segment := range p.separatedSegments {
		p.loads[segment.Shard] = p.loads[segment.Shard].add(p.Profile.GetLoad(segment.Span))
		p.ownedTypes[segment.Shard] |= p.classifySpan(segment.Span)
	}
	for _, shard := range input.Shards {
		for _, node := range shard.Nodes {
			p.nodeLoads[node] = p.nodeLoads[node].add(p.loads[shard.ID])
		}
	}
	return p
}

// reserveShards takes the shards of move out of the plan, and treats the move as finished.
func (p *planner) reserveShards(move Move) {
	p.isFree[move.Source], p.isFree[move.Destination] = false, false
	p.Routing = p.Routing.Assign(move.Span, move.Destination)
	p.markNodes(p.isUnsettled, move)
	p.markNodes(p.isMoving, move)
}

func (p *planner) markNodes(isMarked map[domain.NodeID]bool, move Move) {
	for _, node := range slices.Concat(p.shards[move.Source].Nodes, p.shards[move.Destination].Nodes) {
		isMarked[node] = true
	}
}

func (p *planner) addMove(move Move) {
	p.reserveShards(move)
	p.moves = append(p.moves, move)
}

// listDestinations returns the free shards that the rules allow to receive keys of segment.
func (p *planner) listDestinations(segment keyspace.Route) []domain.ShardID {
	var destinations []domain.ShardID
	for _, shard := range p.Shards {
		if shard.ID != segment.Shard && p.isFree[shard.ID] && !shard.IsDraining && !shard.IsNearFull &&
			p.Rules.isAllowed(segment.Start, shard.ID, p.reserved) {
			destinations = append(destinations, shard.ID)
		}
	}
	return destinations
}

// ListOwners returns the sorted, distinct shards that own keys of span.
func ListOwners(routing keyspace.Table, span keyspace.Span) []domain.ShardID {
	var owners []domain.ShardID
	for _, route := range routing.Partition(span) {
		owners = append(owners, route.Shard)
	}
	slices.Sort(owners)
	return slices.Compact(owners)
}

// mergeEmptySpans moves each part of a type that has neither keys nor traffic to the shard of an
// adjacent part of the same type.
func (p *planner) mergeEmptySpans() {
	for index, segment := range p.segments {
		typePrefix := p.Layout.FindSpanScope(segment.Span).Type
		load := p.Profile.GetLoad(segment.Span)
		if typePrefix == "" || !p.isFree[segment.Shard] || load[Keys] > 0 || load[Requests] > 0 || p.separatesType(segment.Span) ||
			slices.ContainsFunc(p.RecentMoves, func(move Move) bool { return move.Overlaps(segment.Span) }) {
			continue
		}
		destinations := p.listOptionalDestinations(segment)
		for _, neighbor := range p.segments[max(index-1, 0):min(index+2, len(p.segments))] {
			if neighbor.Overlaps(keyspace.NewPrefixSpan(typePrefix)) && slices.Contains(destinations, neighbor.Shard) &&
				p.keepsSpread(segment.Span, neighbor.Shard) {
				p.addMove(Move{segment.Span, segment.Shard, neighbor.Shard, optionalPrefix + "empty span"})
				break
			}
		}
	}
}
