package catalog

import (
	"fmt"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/coordinator/catalog/catalogstate"
)

const (
	// HeartbeatInterval is the time between two heartbeats of a node.
	HeartbeatInterval = time.Second
	pollTimeout       = pollHoldTime + 2*pollSweepInterval
	// staleMargin is how much later than the pacing interval a version may arrive.
	staleMargin     = 200 * time.Millisecond
	warningInterval = 10 * time.Second
)

// startPolling starts the long polls. A gateway keeps two, at different coordinators, so that one
// paused coordinator does not delay a routing change.
func (c *Client) startPolling() {
	isGateway := c.options.Node.HasRole(cluster.RoleGateway)
	sources := make([]domain.NodeID, 1, 2)
	if isGateway && len(c.options.Coordinators) > 1 {
		sources = sources[:2]
	}
	for index := range sources {
		c.interruptPolls = append(c.interruptPolls, func() {})
		c.loop.StartTask(func(task *eventloop.Task) {
			for retry := (eventloop.Retry{}); ; task.Sleep(retry.RecordRefusal()) {
				source := c.selectCoordinator(sources[index])
				if len(sources) > 1 && source == sources[1-index] {
					source = c.selectCoordinator(source)
				}
				for sources[index] = source; c.pollSource(task, index, source, isGateway); {
					retry = eventloop.Retry{}
				}
			}
		})
	}
}

// pollSource runs one long poll, and reports whether source is worth another.
func (c *Client) pollSource(task *eventloop.Task, index int, source domain.NodeID, isUrgent bool) bool {
	request, timeout := &pollRequest{position: c.getPosition(), IsUrgent: isUrgent}, pollTimeout
	if request.Version == 0 {
		// Leave a paused coordinator quickly at first, but let an overloaded one finish later.
		timeout = min(timeout, max(time.Second, c.loop.GetTime()-c.startTime))
	}
	return eventloop.Await(task, func(resolve func(bool)) {
		c.interruptPolls[index] = func() { resolve(false) }
		// A poll that is held is no silence of the peer.
		c.loop.CallThrough(source, source, request, timeout, func(message wire.Message, _ error) {
			reply, ok := message.(*pollReply)
			if ok && reply.Leader != 0 {
				c.pollHeader = reply.Header
			}
			resolve(ok && c.applyDelta(&reply.Delta) && reply.Leader != 0 && reply.Delta.Version >= request.Version)
		})
	})
}

func (c *Client) sendHeartbeats(task *eventloop.Task) {
	for c.view.GetState().Version == 0 {
		if !c.changed.Wait(task, HeartbeatInterval) {
			c.discoverCoordinators()
		}
	}
	isCheckingFork := false
	for {
		request := &heartbeatRequest{position: c.getPosition(), AllocatedIDs: getAllocatedIDs(c.view.GetState())}
		if c.options.GetReport != nil {
			request.Report = c.options.GetReport()
		}
		request.Report.StartID = c.lastRequestID.Session
		reply, err := callLeader[*heartbeatReply](c, task, request, 2*HeartbeatInterval)
		if err != nil {
			c.discoverCoordinators()
			continue
		}
		if c.discoveryDelayStart = c.loop.GetTime(); c.firstLeaderVersion == 0 {
			c.firstLeaderVersion = reply.Version
			c.changed.Broadcast()
		}
		if reply.LacksState && !isCheckingFork {
			// The check awaits a commit. A pause of the heartbeats would cost the node its leaderships.
			isCheckingFork = true
			c.loop.StartTask(func(task *eventloop.Task) {
				c.haltIfForked(task, request, reply.Version)
				isCheckingFork = false
			})
		}
		if source := c.leaderHint; reply.Version > c.view.GetState().Version {
			c.loop.RunAfter(getPacingInterval(c.view.GetState())+staleMargin, func() { c.recoverIfStale(source, reply.Version) })
		}
		// The jitter spreads the heartbeats of nodes that started together.
		task.Sleep(HeartbeatInterval - time.Duration(c.loop.Random.Int64N(int64(HeartbeatInterval/5))))
	}
}

// recoverIfStale fetches the state from leaderNode and switches to other coordinators, if the polls
// have not delivered version.
func (c *Client) recoverIfStale(leaderNode domain.NodeID, version uint64) {
	if c.view.GetState().Version >= version {
		return
	}
	c.fetchState(leaderNode)
	for _, interrupt := range c.interruptPolls {
		interrupt()
	}
}

// applyDelta publishes the state that change leads to, and returns false if change is unusable.
func (c *Client) applyDelta(change *delta) bool {
	// The local replica's state is cheaper than decoding, if it is as new.
	if c.machine != nil {
		c.publishState(c.machine.publisher.state, c.machine.publisher.getPosition().Checksum)
	}
	base := c.view.GetState()
	switch {
	case !c.checkClusterID(change.ClusterID) || change.Base > base.Version:
		return false
	case change.Version <= base.Version:
		return true
	case change.Base == 0:
		base = &cluster.State{}
	}
	state, err := catalogstate.ApplyRecords(base, change.Records)
	if err != nil {
		c.logThrottled("cannot decode the catalog state; run the same kshard version on all nodes", "error", err)
		return false
	}
	if current := getAllocatedIDs(c.view.GetState()); current.isAheadOf(state) {
		c.logThrottled("refusing a catalog state that lacks allocated IDs; a coordinator's disk has been rolled back", "version", state.Version)
		return false
	}
	c.publishState(state, change.Checksum)
	return true
}

func (c *Client) publishState(state *cluster.State, checksum uint64) {
	if state.Version <= c.view.GetState().Version || !c.checkClusterID(state.ClusterID) {
		return
	}
	if c.clusterID == 0 {
		c.clusterID = state.ClusterID
		c.saveMembership()
	}
	c.loop.RaiseActiveVersion(state.GetFormatVersion())
	c.viewChecksum = checksum
	c.view.Publish(state)
	c.changed.Broadcast()
}

// checkClusterID returns false if id names another cluster than the one that the node has joined.
func (c *Client) checkClusterID(id uint64) bool {
	if id == 0 || id == c.loop.GetClusterID() {
		return true
	}
	c.logThrottled("refusing the state of another cluster; correct the coordinator addresses or use an empty data directory",
		"own_cluster", fmt.Sprintf("%x", c.loop.GetClusterID()), "other_cluster", fmt.Sprintf("%x", id))
	return false
}

func (c *Client) logThrottled(message string, attributes ...any) {
	if now := c.loop.GetTime(); now >= c.nextWarningTime {
		c.nextWarningTime = now + warningInterval
		c.loop.Logger.Warn(message, attributes...)
	}
}
