package catalog

import (
	"slices"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/failpoint"
	"github.com/rovana-cloud/kshard/internal/coordinator/catalog/catalogstate"
	"github.com/rovana-cloud/kshard/internal/net/health"
	"github.com/rovana-cloud/kshard/internal/sequencer"
)

const (
	executeTimeout = 10 * time.Second
	maxRetryDelay  = 200 * time.Millisecond
)

// Execute applies command at most once, through the catalog leader. Unless it returns
// ErrUnavailable, which takes up to 10 seconds, the local View then includes the state that the
// command produced or that refused it.
func (c *Client) Execute(task *eventloop.Task, command catalogstate.Command) (catalogstate.Result, error) {
	name, body, err := catalogstate.EncodeCommand(command)
	if err != nil {
		return catalogstate.Result{}, err
	}
	deadline := c.loop.GetTime() + executeTimeout
	for c.view.GetState().Version == 0 {
		if !c.changed.Wait(task, deadline-c.loop.GetTime()) {
			return catalogstate.Result{}, catalogstate.ErrUnavailable
		}
	}
	request := &executeRequest{position: c.getPosition(), Proposal: c.newProposal(task, name, body)}
	reply, err := callLeader[*executeReply](c, task, request, deadline-c.loop.GetTime())
	if err != nil {
		return catalogstate.Result{}, err
	}
	if c.applyDelta(&reply.Delta); c.view.GetState().Version < reply.Outcome.Version {
		return catalogstate.Result{}, catalogstate.ErrUnavailable
	}
	return catalogstate.Result{Version: reply.Outcome.Version, Value: reply.Outcome.Value, AdminReply: reply.Outcome.AdminReply}, reply.Outcome.GetError()
}

// AnnounceStop records that this process is about to stop on purpose, so that the restart is not penalized.
func (c *Client) AnnounceStop(task *eventloop.Task) {
	_, _ = c.Execute(task, catalogstate.AnnounceStop{Node: c.loop.ID, StartID: c.lastRequestID.Session}) // After an error, the stop counts as a failure.
}

// StartMember implements sequencer.Catalog.
func (c *Client) StartMember(task *eventloop.Task, epoch uint64, member cluster.SequencerMember) (domain.Revision, error) {
	result, err := c.Execute(task, catalogstate.StartMember{Epoch: epoch, Member: member})
	if failpoint.IsEnabled("member-starts-from-peers") && err == nil && domain.Revision(result.Value) != c.view.GetState().Sequencer.Base {
		counter := domain.Revision(result.Value)
		task.Wait(func(resolve func()) {
			c.loop.RunAfter(time.Second, resolve)
			c.options.Sequencer.Allocate(0, func(current sequencer.Range) { counter = current.Last; resolve() })
		})
		return counter, nil
	}
	return domain.Revision(result.Value), err
}

// RaiseCeiling implements sequencer.Catalog.
func (c *Client) RaiseCeiling(task *eventloop.Task, epoch uint64, counter domain.Revision, keepsInitialGap bool) error {
	// Another member starts at the ceiling and raises it, and a client can pass that counter on before the view has the start.
	// A raise would then only remove the gaps. The empty reservation updates the view.
	if known := c.view.GetState().Sequencer; known.Gap.End > 0 && counter >= known.Ceiling {
		if _, err := c.Execute(task, catalogstate.ReserveRevisions{}); err != nil || c.view.GetState().Sequencer.Ceiling > known.Ceiling {
			return err
		}
	}
	_, err := c.Execute(task, catalogstate.RaiseCeiling{Epoch: epoch, Counter: counter, KeepsInitialGap: keepsInitialGap})
	return err
}

// SealEpoch implements sequencer.Catalog.
func (c *Client) SealEpoch(task *eventloop.Task, epoch uint64) error {
	_, err := c.Execute(task, catalogstate.SealEpoch{Epoch: epoch})
	return err
}

// OpenEpoch implements sequencer.Catalog.
func (c *Client) OpenEpoch(task *eventloop.Task, previous uint64) error {
	if state := c.view.GetState(); state.NeedsFloor() && !failpoint.IsEnabled("recovery-keeps-floor-of-plan") {
		floor := min(cluster.ComputeClockRevision(task.Loop.GetWallTime().Add(cluster.FloorDelay)), cluster.MaxFloor)
		task.Sleep(cluster.FloorDelay)
		// The new epoch starts at the ceiling, which the reservation puts one step above Through.
		if _, err := c.Execute(task, catalogstate.ReserveRevisions{Through: max(floor-state.GetCeilingStep(), 0)}); err != nil {
			return err
		}
	}
	_, err := c.Execute(task, catalogstate.OpenEpoch{Previous: previous})
	return err
}

func (c *Client) newRequestID() domain.RequestID {
	c.lastRequestID.Number++
	return c.lastRequestID
}

// listCoordinators returns the configured coordinators and the known catalog replicas, sorted.
func (c *Client) listCoordinators() []domain.NodeID {
	nodes := slices.Clone(c.options.Coordinators)
	if group := c.view.GetState().FindShard(domain.CatalogShard); group != nil {
		for _, replica := range group.Replicas {
			nodes = append(nodes, replica.ID.GetNode())
		}
	}
	slices.Sort(nodes)
	return slices.Compact(nodes)
}

// listNearCoordinators omits those that are far slower than a majority.
func (c *Client) listNearCoordinators() []domain.NodeID {
	const margin = 500 * time.Millisecond
	nodes := c.listCoordinators()
	maxLatency := 2*health.GetMajorityLatency(c.loop, nodes, (*eventloop.Path).GetLatency) + margin
	return slices.DeleteFunc(nodes, func(node domain.NodeID) bool {
		peer := c.loop.GetPeer(node)
		return peer.IsProbed && min(peer.Direct.GetLatency(), c.loop.GetPath(node).GetLatency()) > maxLatency
	})
}

// selectCoordinator returns the near coordinator after previous, or a random one if previous is none.
func (c *Client) selectCoordinator(previous domain.NodeID) domain.NodeID {
	nodes := c.listNearCoordinators()
	if index := slices.Index(nodes, previous); index >= 0 {
		return nodes[(index+1)%len(nodes)]
	}
	return nodes[c.loop.Random.IntN(len(nodes))]
}

// ReserveLeases reserves count serial numbers for leases with a TTL of seconds, and returns the first.
// The View then has every earlier reservation, also if count is zero.
func (c *Client) ReserveLeases(task *eventloop.Task, seconds, count int64) (int64, error) {
	result, err := c.Execute(task, catalogstate.ReserveLeases{Seconds: seconds, Count: count})
	return int64(result.Value), err
}
