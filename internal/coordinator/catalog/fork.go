package catalog

import (
	"errors"
	"fmt"
	"hash/crc32"
	"slices"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/coordinator/catalog/catalogstate"
)

// ErrForkedView halts a node whose View is from a history that a rollback of most coordinators has discarded. A View never moves backward.
var ErrForkedView = errors.New("the node's catalog state is from a history that the coordinators have lost; start the node again")

// allocatedIDs holds the counters of a state that never decrease.
type allocatedIDs struct {
	Shard         domain.ShardID
	ReplicaSerial uint32
	Move          domain.MoveID
}

func getAllocatedIDs(state *cluster.State) allocatedIDs {
	return allocatedIDs{state.LastShardID, state.LastReplicaSerial, state.LastMoveID}
}

// Code implements codec.Coder.
func (m *allocatedIDs) Code(c *codec.Codec) {
	codec.CodeInt(c, &m.Shard)
	codec.CodeInt(c, &m.ReplicaSerial)
	codec.CodeInt(c, &m.Move)
}

func (m *allocatedIDs) isAheadOf(state *cluster.State) bool {
	return m.Shard > state.LastShardID || m.ReplicaSerial > state.LastReplicaSerial || m.Move > state.LastMoveID
}

// updateChecksums applies records to checksumsByKey, and returns the new sum.
func (p *publisher) updateChecksums(records []catalogstate.Record) uint64 {
	sum := p.getPosition().Checksum
	for _, change := range records {
		sum -= p.checksumsByKey[change.Key]
		if delete(p.checksumsByKey, change.Key); len(change.Value) > 0 {
			p.checksumsByKey[change.Key] = uint64(crc32.Update(crc32.ChecksumIEEE([]byte(change.Key)), crc32.IEEETable, change.Value))
			sum += p.checksumsByKey[change.Key]
		}
	}
	return sum
}

// hasOtherChecksum reports whether this replica has had another state at from.Version.
func (p *publisher) hasOtherChecksum(from position) bool {
	age := p.state.Version - from.Version
	return from.Checksum != 0 && from.Version <= p.state.Version && age < uint64(len(p.checksums)) && p.checksums[uint64(len(p.checksums))-1-age] != from.Checksum
}

// lacksState reports whether the state that request describes is none of this replica's, up to its current one.
func (p *publisher) lacksState(request *heartbeatRequest) bool {
	return request.Version > p.state.Version || p.hasOtherChecksum(request.position) || request.AllocatedIDs.isAheadOf(p.state)
}

// haltIfForked examines request, a heartbeat whose state a leader at leaderVersion has lacked. That leader may have been deposed, or behind a follower, so it
// repeats the heartbeat after a commit.
func (c *Client) haltIfForked(task *eventloop.Task, request *heartbeatRequest, leaderVersion uint64) {
	name, body, _ := catalogstate.EncodeCommand(catalogstate.ReserveRevisions{}) // It always encodes, and changes nothing.
	barrier, err := callLeader[*executeReply](c, task, &executeRequest{position: c.getPosition(), Proposal: catalogstate.Proposal{
		ID: c.newRequestID(), Since: leaderVersion, Name: name, Body: body,
	}}, 2*HeartbeatInterval)
	if err != nil || barrier.Outcome.Version == 0 {
		return
	}
	reply, err := callLeader[*heartbeatReply](c, task, request, 2*HeartbeatInterval)
	if err != nil || !reply.LacksState || reply.Version < barrier.Outcome.Version {
		return
	}
	own := c.view.GetState().ListWitnessCoordinators()
	shared := slices.DeleteFunc(slices.Clone(own), func(node domain.NodeID) bool { return !slices.Contains(reply.Coordinators, node) })
	switch {
	case 2*len(shared) <= len(own):
		c.logThrottled("ignoring another history of the catalog, which most coordinators are not part of", "coordinators", reply.Coordinators)
	case c.machine != nil && !c.machine.publisher.lacksState(request):
		// A restart would load the same history again. The replica is replaced once its leader reaches it.
	case 2*c.countHolders(task, reply.Coordinators, request.position) >= len(reply.Coordinators):
		// The leader's replica has diverged from the others, and the comparison of replicas replaces it.
	default:
		c.loop.Halt(fmt.Errorf("%w: it has version %d, and coordinators %v have version %d", ErrForkedView, request.Version, reply.Coordinators, reply.Version))
	}
}

// countHolders returns how many of nodes answer that their replica has had the state at from.
func (c *Client) countHolders(task *eventloop.Task, nodes []domain.NodeID, from position) (count int) {
	for _, node := range nodes {
		message, _ := task.Call(node, &pollRequest{position: from, IsImmediate: true}, 2*HeartbeatInterval)
		if reply, ok := message.(*pollReply); ok && (reply.Delta.position == from || reply.Delta.Base == from.Version) {
			count++
		}
	}
	return count
}
