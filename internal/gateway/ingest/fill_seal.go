package ingest

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/coordinator/catalog"
)

// Format 3 has no wire.SealFillRequest. There the first key of each span moves to another shard and back. The owner joins it
// with the rest of the span, which then has the move's routing version, and so refuses wire.FillRoutingVersion.
const (
	sealMoveTimeout   = 5 * time.Second
	sealPollInterval  = 50 * time.Millisecond
	gatewayProbeCount = 4
	upgradeAdvice     = "upgrade all nodes, start the lost ones empty or remove them, and run `kshard finish-upgrade`"
)

// checkSealability returns nil if every gateway that the command may use next can seal a fill.
func (s Server) checkSealability(task *eventloop.Task, state *cluster.State) error {
	if state.GetFormatVersion() >= codec.Version4 {
		return nil
	}
	var gateways []domain.NodeID
	for _, node := range state.Nodes {
		if node.HasRole(cluster.RoleGateway) {
			gateways = append(gateways, node.ID)
		}
	}
	// A gateway of v0.4.0 confirms a seal in format 3 without any effect.
	for range gatewayProbeCount {
		for _, stated := range s.Catalog.ProbeVersions(task, gateways) {
			gateways = slices.DeleteFunc(gateways, func(id domain.NodeID) bool { return id == stated.Node && stated.MaxVersion >= codec.Version5 })
		}
	}
	if len(gateways) > 0 || len(listSealPartners(state)) == 0 {
		return fmt.Errorf("in format version %d, a late write of the backup could recreate a deleted key, unless all gateways run this release and another shard serves; %s",
			state.GetFormatVersion(), upgradeAdvice)
	}
	return nil
}

// listSealPartners omits the shards with a fill of their own, which a move could seal early.
func listSealPartners(state *cluster.State) (partners []domain.ShardID) {
	for _, shard := range state.Shards {
		if shard.ID != domain.CatalogShard && !shard.IsDraining && state.FindShardFill(shard.ID) == nil {
			partners = append(partners, shard.ID)
		}
	}
	return partners
}

// sealByMoves seals the fill of spans in format 3. A repeated call continues where an earlier one has ended.
func (s Server) sealByMoves(task *eventloop.Task, spans []keyspace.Span) error {
	for deadline := task.Loop.GetTime() + sealMoveTimeout; len(spans) > 0; {
		isSealed, err := s.advanceSeal(task, spans[0])
		switch {
		case err != nil && !errors.Is(err, catalog.ErrConflict):
			return err
		case isSealed:
			spans = spans[1:]
		case task.Loop.GetTime() > deadline:
			return newUnavailableError("the seal of %v waits for a move to another shard and back; if none serves, %s", spans[0], upgradeAdvice)
		default:
			task.Sleep(sealPollInterval)
		}
	}
	return nil
}

// advanceSeal starts the next move that the seal of span needs.
func (s Server) advanceSeal(task *eventloop.Task, span keyspace.Span) (isSealed bool, err error) {
	state, err := s.fetchState(task)
	if err != nil {
		return false, err
	}
	first, secondKey := keyspace.NewKeySpan(span.Start), span.Start+"\x00"
	holder := state.Routing.FindRoute(span.Start).Shard
	owner := holder
	if span.ContainsKey(secondKey) {
		owner = state.Routing.FindRoute(secondKey).Shard
	}
	move := catalog.StartMove{Span: first, Source: holder, Destination: owner, Reason: "seal of a recovery"}
	if slices.ContainsFunc(state.Moves, func(move cluster.Move) bool { return move.Span.Overlaps(span) }) {
		return false, nil
	}
	if holder == owner {
		openKey, isOpen := s.findUnsealedKey(task, state, span)
		partners := listSealPartners(state)
		switch {
		case !isOpen:
			// A move that has begun since state refuses writes too, but may be aborted.
			current, err := s.fetchState(task)
			if err != nil || current.LastMoveID != state.LastMoveID {
				return false, err
			}
			_, err = s.Catalog.Execute(task, catalog.MergeRoutes{Span: span.Intersect(keyspace.Span{Start: span.Start, End: secondKey + "\x00"})})
			return err == nil, err
		case openKey > secondKey || len(partners) == 0:
			return false, fmt.Errorf("in format version %d, no move can seal key %q; %s", state.GetFormatVersion(), openKey, upgradeAdvice)
		}
		move.Destination = partners[task.Loop.Random.IntN(len(partners))]
	}
	_, err = s.Catalog.Execute(task, move)
	return false, err
}

// findUnsealedKey returns a key of the first route in span whose owner does not refuse the writes of a fill. It avoids
// the key that moves, for which a former leader may still have the fence of an aborted move.
func (s Server) findUnsealedKey(task *eventloop.Task, state *cluster.State, span keyspace.Span) (key string, isFound bool) {
	for _, route := range state.Routing.Partition(span) {
		probe := wire.Write{Key: route.Start, Mutation: wire.MutationNone}
		if route.ContainsKey(route.Start + "\x00") {
			probe.Key += "\x00"
		}
		if eventloop.Await(task, func(resolve func(*wire.WriteReply)) { s.Shards.FillKey(probe, resolve) }).Status != wire.StatusNotOwner {
			return probe.Key, true
		}
	}
	return "", false
}
