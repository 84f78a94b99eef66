package catalog

import (
	"fmt"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/coordinator/catalog/catalogstate"
	"github.com/rovana-cloud/kshard/internal/raftgroup"
	"github.com/rovana-cloud/kshard/internal/raftgroup/raftstore"
	"github.com/rovana-cloud/kshard/internal/storage/engine"
)

// Group is the part of *raftgroup.Group that the catalog uses.
type Group interface {
	GetHeader(status wire.Status) wire.Header
	Propose(data []byte) (index uint64, ok bool)
	Confirm(done func())
}

// machine is the state machine of the local catalog replica.
type machine struct {
	client *Client
	group  Group
	// Store belongs to Apply. The loop sees its contents through the fields below.
	store     *catalogstate.Store
	publisher *publisher
	timeline  catalogstate.Timeline
	// timelineTime is the local time at which timeline.Elapsed was loaded or applied.
	timelineTime time.Duration
	processes    map[domain.NodeID]catalogstate.Process
}

// NewMachine returns the state machine for the local replica of domain.CatalogShard. The group has
// no seed: its first command carries the founding record.
func (c *Client) NewMachine(group Group, db *engine.DB) (raftgroup.Machine, error) {
	loaded, records, err := catalogstate.LoadStore(db)
	if err != nil {
		return nil, fmt.Errorf("load the catalog: %w", err)
	}
	m := &machine{
		client: c, group: group, store: loaded, timeline: loaded.Timeline, timelineTime: c.loop.GetTime(), processes: loaded.LoadedProcesses,
		publisher: newPublisher(c.loop, group, loaded.State, records),
	}
	c.machine = m
	c.loop.RaiseActiveVersion(loaded.State.GetFormatVersion())
	m.client.triggerPublish()
	return m, nil
}

// Apply implements raftgroup.Machine.
func (m *machine) Apply(batch *engine.Batch, entry raftstore.Entry) (any, error) {
	applied, err := m.store.ApplyEntry(batch, entry.Index, entry.Data)
	if err != nil {
		return nil, fmt.Errorf("apply catalog entry %d: %w", entry.Index, err)
	}
	return applied, batch.Commit()
}

// OnApplied implements raftgroup.Machine.
func (m *machine) OnApplied(_ raftstore.Entry, result any) {
	applied := result.(*catalogstate.AppliedEntry)
	if applied.Timeline.Elapsed != m.timeline.Elapsed {
		m.timelineTime = m.client.loop.GetTime()
	}
	m.timeline = applied.Timeline
	if leader := m.client.leader; leader != nil && m.publisher.state.IsIngesting && !applied.State.IsIngesting {
		leader.termTimeline.Samples = nil // See FinishIngest.
	}
	if applied.Process != nil {
		m.processes[applied.Process.Node] = applied.Process.Process
	}
	if len(applied.Records) > 0 {
		m.client.loop.RaiseActiveVersion(applied.State.GetFormatVersion())
		m.publisher.publishChange(applied.State, applied.Records)
		m.client.triggerPublish()
	}
	if leader := m.client.leader; leader != nil {
		leader.answerProposal(applied)
	}
}

// OnLeadership implements raftgroup.Machine.
func (m *machine) OnLeadership(isLeader bool) {
	c := m.client
	if c.leader != nil && c.leader.machine == m {
		c.leader.close()
		c.leader = nil
	}
	if isLeader {
		c.leader = newLeader(m)
	}
	c.triggerPublish()
}

// Close implements raftgroup.Machine.
func (m *machine) Close() {
	m.OnLeadership(false)
	m.publisher.close()
	if m.client.machine == m {
		m.client.machine = nil
	}
}

// publishLocalState brings the view and the leadership listeners up to date with the local replica.
func (c *Client) publishLocalState() {
	if c.machine != nil {
		c.publishState(c.machine.publisher.state, c.machine.publisher.getPosition().Checksum)
	}
	current := c.leader
	if c.machine == nil || c.machine.publisher.state.Version == 0 || c.machine.publisher.state.ClusterID != c.clusterID {
		current = nil
	}
	if current == c.announcedLeader {
		return
	}
	if c.announcedLeader != nil {
		c.announceLeader(nil)
	}
	if current != nil {
		current.startTasks()
		c.announceLeader(current)
	}
}

func (c *Client) announceLeader(current *leader) {
	c.announcedLeader = current
	for _, listener := range c.leadershipListeners {
		listener(current != nil)
	}
}

func (c *Client) handlePoll(caller eventloop.Caller, request *pollRequest) {
	c.bootstrapper.noteCluster(caller.Node, request.ClusterID)
	switch state := c.view.GetState(); {
	case c.machine != nil:
		c.machine.publisher.handlePoll(caller, request)
	case request.Version < state.Version && (request.Version == 0 || request.IsImmediate) && !c.hasOtherDisk(state):
		// The coordinators that the caller knows may all have been replaced. The state names their successors.
		c.loop.Reply(caller, &pollReply{Delta: delta{position: c.getPosition(), Records: catalogstate.DiffStates(&cluster.State{}, state)}})
	default:
		c.loop.Reply(caller, &pollReply{})
	}
}

// hasOtherDisk reports whether state lists this node with a disk that is unverified or replaced. state may be from that disk.
func (c *Client) hasOtherDisk(state *cluster.State) bool {
	node := state.FindNode(c.loop.ID)
	return node != nil && node.Disk != c.describeNode().Disk
}

func (c *Client) refuseRequest(caller eventloop.Caller) {
	header := wire.Header{Status: wire.StatusNotLeader}
	if c.machine != nil {
		header = c.machine.group.GetHeader(wire.StatusNotLeader)
	}
	c.loop.Reply(caller, &wire.Refusal{Header: header})
}
