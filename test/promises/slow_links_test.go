package promises

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/test/harness"
)

// slowLink is the network link of one node, which all its peer connections share.
type slowLink struct {
	nodeID domain.NodeID
	// peerID, unless 0, restricts the conditions to the connections with that node.
	peerID            domain.NodeID
	inbound, outbound linkConditions
	// slowedByteCount counts the bytes that had a delay or a rate limit.
	slowedByteCount atomic.Int64

	mutex sync.Mutex
	// idleTimes holds the end of the last scheduled transmission, by whether it is outbound.
	idleTimes map[bool]time.Time
}

// linkConditions describes one direction. The zero value does not slow it.
type linkConditions struct {
	delay          time.Duration
	bytesPerSecond int
}

// slowConditions lie on both sides of the gateway's probe timeouts and, as a round trip, of the
// transport's timeouts of 4 and 5 s.
var slowConditions = []linkConditions{
	{delay: 150 * time.Millisecond},
	{delay: 400 * time.Millisecond},
	{delay: time.Second},
	{delay: 2600 * time.Millisecond},
	{bytesPerSecond: 32 << 10},
	{bytesPerSecond: 256 << 10},
	{delay: 200 * time.Millisecond, bytesPerSecond: 1 << 20},
}

func (l *slowLink) containsConnection(link peerLink) bool {
	return link.containsNode(l.nodeID) && (l.peerID == 0 || link.containsNode(l.peerID))
}

// transmitBytes blocks until the link has sent byteCount bytes, and returns the time of their arrival.
func (l *slowLink) transmitBytes(sender domain.NodeID, byteCount int) time.Time {
	isOutbound, conditions := sender == l.nodeID, l.inbound
	if isOutbound {
		conditions = l.outbound
	}
	if conditions != (linkConditions{}) {
		l.slowedByteCount.Add(int64(byteCount))
	}
	if conditions.bytesPerSecond > 0 {
		l.mutex.Lock()
		duration := max(0, time.Until(l.idleTimes[isOutbound])) + time.Duration(byteCount)*time.Second/time.Duration(conditions.bytesPerSecond)
		l.idleTimes[isOutbound] = time.Now().Add(duration)
		l.mutex.Unlock()
		time.Sleep(duration)
	}
	return time.Now().Add(conditions.delay)
}

// These kinds of node supplement the roles.
const (
	kindLeader   = "shard leader"
	kindFollower = "shard follower"
	// kindLeaderForGateway is slow only for one gateway, which therefore requests a leadership transfer.
	kindLeaderForGateway = "link of one gateway to shard leader"
)

// slowLinks slows one node of each kind in turn. All nodes run behind relays, because either end
// may dial a connection.
func (i relayInjector) slowLinks() {
	relays, nodes := &relaySet{}, i.status.Nodes
	var relayedNodes []relayedNode
	for _, node := range nodes {
		relayedNodes = append(relayedNodes, i.restartBehindRelay(relays, node.ID))
	}
	for _, kind := range []string{kindLeader, kindFollower, kindLeaderForGateway, harness.RoleCoordinator, harness.RoleGateway} {
		i.slowNode(relays, kind)
	}
	for index, node := range nodes {
		i.restartWithoutRelay(node.ID, relayedNodes[index])
	}
}

func (i relayInjector) selectNode(kind string) uint64 {
	if nodes := i.status.GetNodesWithRole(kind); len(nodes) > 0 {
		return selectElement(i.random, nodes).ID
	}
	i.status.Status = i.cluster.GetStatus(i.t)
	shard := i.selectShard()
	leader := i.cluster.WaitForLeader(i.t, shard.ID)
	if kind != kindFollower {
		return leader
	}
	return selectElement(i.random, slices.DeleteFunc(slices.Clone(shard.Replicas), func(nodeID uint64) bool { return nodeID == leader }))
}

// slowNode requires that a slow gateway does not stop the other one. Afterwards, without a restart,
// each gateway must serve a write and complete a watch that began before the fault.
func (i relayInjector) slowNode(relays *relaySet, kind string) {
	w, gateways := i.workload, i.status.GetNodesWithRole(harness.RoleGateway)
	conditions := selectElement(i.random, slowConditions)
	link := &slowLink{nodeID: domain.NodeID(i.selectNode(kind)), inbound: conditions, outbound: conditions, idleTimes: map[bool]time.Time{}}
	switch i.random.IntN(4) {
	case 0:
		link.inbound = linkConditions{}
	case 1:
		link.outbound = linkConditions{}
	}
	if kind == kindLeaderForGateway {
		link.peerID = domain.NodeID(selectElement(i.random, gateways).ID)
	}
	closesConnections := i.random.IntN(3) == 0
	i.t.Logf("%.1f s: slow %s %d: inbound %v, outbound %v, closes connections: %t",
		w.getTime().Seconds(), kind, link.nodeID, link.inbound, link.outbound, closesConnections)

	ctx, stopWatches := context.WithCancel(i.t.Context())
	defer stopWatches()
	startRevision := i.writeProbes()
	positions, haveEnded := make([]atomic.Int64, len(gateways)), make([]atomic.Bool, len(gateways))
	for index := range gateways {
		w.watchTasks.Go(func() {
			request := watch{keyRange: newPrefixRange(rootPrefix), startRevision: startRevision}
			appendLocked(&w.history, &w.watches, w.receiveWatch(ctx, w.clients[index], request, &positions[index]))
			haveEnded[index].Store(true)
		})
	}

	relays.slowLink.Store(link)
	if closesConnections {
		relays.closeConnections(link.nodeID)
	}
	time.Sleep(2 * time.Second)
	i.sleepRandomly(5 * time.Second)
	if index := slices.IndexFunc(gateways, func(node harness.Node) bool { return node.ID == uint64(link.nodeID) }); index >= 0 {
		i.writeProbesThrough(w.clients[1-index])
	}
	relays.slowLink.Store(nil)
	if link.peerID == 0 { // Otherwise a move can have taken all traffic from the link.
		require.Positive(i.t, link.slowedByteCount.Load(), "bytes on the slow link of node %d", link.nodeID)
	}

	recoveryStartTime := w.getTime()
	for index := range gateways {
		revision := i.writeProbesThrough(w.clients[index])
		harness.WaitUntil(i.t, fmt.Sprintf("the watch on gateway %d reaches revision %d", gateways[index].ID, revision), func() error {
			// The checker decides whether a watch was allowed to end.
			if position := positions[index].Load(); position < revision && !haveEnded[index].Load() {
				return fmt.Errorf("the watch is at revision %d", position)
			}
			return nil
		})
	}
	i.t.Logf("slowed %d bytes; recovered in %.1f s", link.slowedByteCount.Load(), (w.getTime() - recoveryStartTime).Seconds())
}
