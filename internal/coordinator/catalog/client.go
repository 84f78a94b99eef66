package catalog

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/coordinator/catalog/catalogstate"
	"github.com/rovana-cloud/kshard/internal/sequencer"
)

// Host is the part of *rafthost.Host that the catalog uses.
type Host interface {
	sequencer.Disk
	GetValue(key string) []byte
	SetValue(key string, value []byte, done func())
	Bootstrap(shard domain.ShardID, id domain.ReplicaID, founders []domain.ReplicaID, seed []byte)
}

// Options configure a Client.
type Options struct {
	// Node holds the node's roles, addresses and zone. The client sets ID and Disk.
	Node cluster.Node
	// Coordinators are the configured coordinators, in any order. All founders of a cluster must
	// have the same list. Afterward, one reachable entry suffices.
	Coordinators []domain.NodeID
	// OtherNodes are further configured nodes. A cluster is not founded if one of them knows one, or has a
	// disk and does not answer. DisklessNodes are those of them that are only gateways.
	OtherNodes, DisklessNodes []domain.NodeID
	// SelectVoters returns the coordinators that found the catalog's group, including the first. A coordinator needs it.
	SelectVoters func(coordinators []cluster.Node) []domain.NodeID
	// KeyPrefix and Settings take effect only if this node founds the cluster.
	KeyPrefix string
	Settings  cluster.Settings
	// MaxVersion is the highest format version to whose activation the node agrees. Zero selects codec.MaxVersion.
	MaxVersion codec.Version
	// Host is the node's *rafthost.Host, or a nil interface for a node without a disk.
	Host Host
	// Sequencer is the node's sequencer client. A node with a disk needs it.
	Sequencer *sequencer.Client
	// GetReport, if set, returns the contents of the next heartbeat.
	GetReport func() Report
}

func (o *Options) validate() error {
	switch {
	case len(o.Coordinators) == 0 || len(o.Coordinators) > cluster.MaxSequencerMembers:
		return fmt.Errorf("%d coordinators are configured; configure 1 to %d", len(o.Coordinators), cluster.MaxSequencerMembers)
	case o.MaxVersion < codec.MinActiveVersion || o.MaxVersion > codec.MaxVersion:
		return fmt.Errorf("the maximum format version is %d; use %d to %d", o.MaxVersion, codec.MinActiveVersion, codec.MaxVersion)
	case len(o.Node.Roles) == 0:
		return errors.New("the node has no role")
	case !o.Node.HasRole(cluster.RoleCoordinator):
		return nil
	case o.Host == nil || o.Sequencer == nil || o.SelectVoters == nil:
		return errors.New("a coordinator needs Options.Host, Options.Sequencer and Options.SelectVoters")
	}
	return o.Settings.Validate()
}

// Client is a node's access to the catalog.
type Client struct {
	loop      *eventloop.Loop
	view      *cluster.View
	options   Options
	startTime time.Duration
	// changed is broadcast when the view or the disk changes.
	changed eventloop.Signal

	// clusterID is zero until the node has seen a state, and then equals that of the loop.
	clusterID uint64
	// viewChecksum is the position.Checksum that came with the view's state.
	viewChecksum    uint64
	bootstrapper    bootstrapper
	nextWarningTime time.Duration
	// discoveryDelayStart is the time of the last answered heartbeat or attempt of discoverCoordinators.
	discoveryDelayStart time.Duration

	lastRequestID domain.RequestID
	// leaderHint is the node that answered last as the leader, or zero.
	leaderHint domain.NodeID
	// leaderTerm is the highest term with a leader in any answer. A follower with a lower one names a former leader.
	leaderTerm uint64
	// pollHeader is that of the last reply to a long poll that named a leader.
	pollHeader wire.Header
	// firstLeaderVersion is that of the first heartbeatReply, or zero. An earlier state may precede the start of the process.
	firstLeaderVersion uint64
	// interruptPolls holds, for each polling task, a function that abandons its current poll.
	interruptPolls []func()
	// nextCompaction collects the calls of Compact while isCompacting.
	nextCompaction *compactionBatch
	isCompacting   bool

	// machine and leader are nil unless the node has a catalog replica, and unless that leads.
	machine *machine
	leader  *leader
	// triggerPublish defers publishLocalState, since listeners call back into the replication host.
	triggerPublish      func()
	announcedLeader     *leader
	leadershipListeners []func(bool)
	adminHandler        AdminHandler
	// expiredVersion is a version that the view already had callLifetime ago, or zero.
	expiredVersion uint64
	// fencedRequests holds the request of each task that runs a fenced admin call.
	fencedRequests map[*eventloop.Task]*fencedRequest
}

// NewClient starts the node's client, which publishes every state that it learns to view. With a
// disk it also starts the sequencer member. A node has exactly one client.
func NewClient(loop *eventloop.Loop, view *cluster.View, options Options) (*Client, error) {
	options.Node.ID, options.MaxVersion = loop.ID, cmp.Or(options.MaxVersion, codec.MaxVersion)
	options.Coordinators = slices.Compact(slices.Sorted(slices.Values(options.Coordinators)))
	if err := options.validate(); err != nil {
		return nil, err
	}
	c := &Client{loop: loop, view: view, options: options, startTime: loop.GetTime(), lastRequestID: domain.RequestID{Session: loop.Random.Uint64()}}
	c.bootstrapper = bootstrapper{loop: loop, options: &c.options, startTime: c.startTime, changed: &c.changed, client: c}
	c.triggerPublish, c.fencedRequests = loop.NewTrigger(c.publishLocalState), map[*eventloop.Task]*fencedRequest{}
	if options.Host != nil {
		if err := c.loadMembership(); err != nil {
			return nil, err
		}
		loop.AddVersionListener(c.saveMembership)
		options.Host.AddDiskListener(func() {
			c.saveMembership()
			c.changed.Broadcast()
		})
	}
	eventloop.Handle(loop, c.bootstrapper.handleProbe)
	eventloop.Handle(loop, c.handlePoll)
	eventloop.Handle(loop, c.handleExecute)
	eventloop.Handle(loop, c.handleHeartbeat)
	eventloop.Handle(loop, c.handleAdmin)
	if options.Host != nil {
		// A node that has lost the coordinator role stays a member until its catalog replica has moved.
		sequencer.StartMember(loop, view, c, options.Host)
	}
	if options.Node.HasRole(cluster.RoleCoordinator) {
		loop.StartTask(c.bootstrapper.bootstrapCluster)
		loop.RunEvery(expiryInterval, c.scheduleExpiry)
	}
	startClusterCheck(loop, view, options)
	loop.RunOnceJoined(func() {
		c.startPolling()
		loop.StartTask(c.maintainRegistration)
		loop.StartTask(c.sendHeartbeats)
	})
	return c, nil
}

func (c *Client) getPosition() position {
	return position{ClusterID: c.clusterID, Version: c.view.GetState().Version, Checksum: c.viewChecksum}
}

// describeNode returns the record that the catalog should have for this node.
func (c *Client) describeNode() cluster.Node {
	node := c.options.Node
	if c.options.Host != nil {
		node.Disk = c.options.Host.GetDisk()
	}
	return node
}

// ProbeDisks asks nodes for their disks. It omits the nodes that do not answer, and has zero for one that still checks its disk.
func (c *Client) ProbeDisks(task *eventloop.Task, nodes []domain.NodeID) map[domain.NodeID]domain.DiskID {
	disks := map[domain.NodeID]domain.DiskID{}
	for index, reply := range c.bootstrapper.probeNodes(task, nodes, probeTimeout) {
		if reply != nil {
			disks[nodes[index]] = reply.Node.Disk
		}
	}
	return disks
}

func isSameRegistration(a, b *cluster.Node) bool {
	return a.Disk == b.Disk && a.PeerAddress == b.PeerAddress && a.ClientAddress == b.ClientAddress &&
		a.Zone == b.Zone && slices.Equal(a.Roles, b.Roles)
}

// IsRegistered reports whether the local View lists this node with its current disk and addresses.
func (c *Client) IsRegistered() bool {
	node, current := c.describeNode(), c.view.GetState().FindNode(c.loop.ID)
	return current != nil && isSameRegistration(current, &node)
}

func (c *Client) maintainRegistration(task *eventloop.Task) {
	wasRegistered := false
	for {
		state, node := c.view.GetState(), c.describeNode()
		current, isRegistered := state.FindNode(node.ID), c.IsRegistered()
		wasRegistered = wasRegistered || isRegistered && c.firstLeaderVersion != 0 && state.Version >= c.firstLeaderVersion
		isRemoved := wasRegistered && current == nil
		if state.Version == 0 || (c.options.Host != nil && node.Disk == 0) || isRegistered || isRemoved {
			c.changed.Wait(task, time.Minute)
			continue
		}
		if current != nil {
			node.RegistrationVersion = current.RegistrationVersion
		}
		if _, err := c.Execute(task, catalogstate.RegisterNode{Node: node}); err != nil {
			c.loop.Logger.Warn("node registration will be retried", "error", err)
		} else {
			wasRegistered = true
		}
		task.Sleep(maxRetryDelay)
	}
}
