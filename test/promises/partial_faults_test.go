package promises

import (
	"fmt"
	"maps"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/rovana-cloud/kshard/test/harness"
)

// linkInjector cuts and delays single links of a relayedCluster.
type linkInjector struct{ *injector }

type direction struct{ senderID, receiverID uint64 }

// linkFaults holds a delay, or cutLink, for each faulty direction.
type linkFaults map[direction]time.Duration

// cutLink holds back all data, but leaves the connection open, as the loss of all packets does.
const cutLink time.Duration = -1

// getSlowLinkDelay returns the time that docs/failures.md adds to a stall for the slowest link that stays in use.
func (c *relayedCluster) getSlowLinkDelay() (extraTimeout time.Duration) {
	const maxRoundTripInUse, roundTripCount = 1250 * time.Millisecond, 20
	if c == nil {
		return 0
	}
	for _, node := range c.nodes {
		for _, peer := range c.nodes {
			outbound, inbound := c.getLinkDelay(direction{node.ID, peer.ID}), c.getLinkDelay(direction{peer.ID, node.ID})
			if outbound != cutLink && inbound != cutLink && outbound+inbound < maxRoundTripInUse {
				extraTimeout = max(extraTimeout, roundTripCount*(outbound+inbound))
			}
		}
	}
	return extraTimeout
}

// readFromLaggingFollower makes the replica that gateways reach fastest the one that lacks recent
// writes. Restarted coordinators then have no record of those writes either.
func (i linkInjector) readFromLaggingFollower() {
	w, shard := i.workload, i.selectShard()
	followers := slices.DeleteFunc(slices.Clone(shard.Replicas), func(nodeID uint64) bool { return nodeID == shard.Leader })
	laggingID, delays := selectElement(i.random, followers), linkFaults{}
	for _, gatewayID := range i.relayed.listNodeIDs(harness.RoleGateway) {
		for _, nodeID := range shard.Replicas {
			if nodeID != laggingID {
				delays[direction{nodeID, gatewayID}] = 15 * time.Millisecond
			}
		}
	}
	lag := selectElement(i.random, []time.Duration{60 * time.Millisecond, 250 * time.Millisecond, cutLink, cutLink})
	delays[direction{shard.Leader, laggingID}] = lag
	defer i.relayed.linkFaults.Store(nil)
	i.requireService(fmt.Sprintf("a delay of %v from node %d to node %d", lag, shard.Leader, laggingID), func() { i.relayed.linkFaults.Store(&delays) })
	time.Sleep(time.Second)
	i.writeProbes()
	// Gateways have learned to avoid the follower by now, so the other replicas must stop answering.
	coordinatorIDs, cuts := i.relayed.listNodeIDs(harness.RoleCoordinator), maps.Clone(delays)
	for _, nodeID := range shard.Replicas {
		for _, peer := range i.relayed.nodes {
			if nodeID != laggingID && !slices.Contains(coordinatorIDs, nodeID) && !slices.Contains(coordinatorIDs, peer.ID) {
				cuts[direction{nodeID, peer.ID}] = cutLink
			}
		}
	}
	i.relayed.linkFaults.Store(&cuts)
	for _, nodeID := range coordinatorIDs {
		if nodeID != laggingID {
			i.relayed.killNode(nodeID)
			i.relayed.startNode(nodeID)
		}
	}
	var reads sync.WaitGroup
	for _, client := range w.clients {
		for _, namespace := range namespaces {
			reads.Go(func() {
				for startTime := time.Now(); time.Since(startTime) < 2*time.Second; time.Sleep(20 * time.Millisecond) {
					w.sendRead(client, newPointRead(podPrefix+namespace+"/probe"))
				}
			})
		}
	}
	reads.Wait()
}

// cutLinks cuts the links between nodeID and peerIDs in one direction or in both.
func (i linkInjector) cutLinks(nodeID uint64, peerIDs ...uint64) linkFaults {
	delays, choice := linkFaults{}, i.random.IntN(3)
	for _, peerID := range peerIDs {
		if choice != 0 {
			delays[direction{nodeID, peerID}] = cutLink
		}
		if choice != 1 {
			delays[direction{peerID, nodeID}] = cutLink
		}
	}
	return delays
}

func (i linkInjector) cutOffGateway() {
	gatewayID := selectElement(i.random, i.relayed.listNodeIDs(harness.RoleGateway))
	roles := selectElement(i.random, [][]string{
		{harness.RoleCoordinator}, {harness.RoleStorage}, {harness.RoleCoordinator, harness.RoleStorage, harness.RoleGateway},
	})
	delays := i.cutLinks(gatewayID, i.relayed.listNodeIDs(roles...)...)
	i.requireLastingService(fmt.Sprint("link faults ", delays), func() { i.relayed.linkFaults.Store(&delays) })
	i.waitForReadiness(gatewayID, http.StatusServiceUnavailable)
	i.relayed.linkFaults.Store(nil)
	i.waitForReadiness(gatewayID, http.StatusOK)
}

func (i linkInjector) waitForReadiness(nodeID uint64, expectedCode int) {
	client := http.Client{Timeout: requestTimeout, Transport: &http.Transport{DisableKeepAlives: true}}
	harness.WaitUntil(i.t, fmt.Sprintf("/readyz of node %d answers %d", nodeID, expectedCode), func() error {
		response, err := client.Get("http://" + i.relayed.getAddress(nodeID, metricsPort) + "/readyz")
		if err != nil {
			return err
		}
		defer func() { _ = response.Body.Close() }()
		if response.StatusCode != expectedCode {
			return fmt.Errorf("the status is %s", response.Status)
		}
		return nil
	})
}

// selectMinority returns nodes without which one gateway and a majority of every group remain.
func (i linkInjector) selectMinority() []uint64 {
	nodeIDs := []uint64{i.selectBusyNode()}
	for _, index := range i.random.Perm(len(i.relayed.nodes))[i.random.IntN(len(i.relayed.nodes)):] {
		extended := append(slices.Clone(nodeIDs), uint64(index+1))
		countOthers := func(members []uint64) int {
			return len(slices.DeleteFunc(slices.Clone(members), func(nodeID uint64) bool { return slices.Contains(extended, nodeID) }))
		}
		lacksMajority := func(group harness.Shard) bool { return 2*countOthers(group.Replicas) <= len(group.Replicas) }
		if countOthers(i.relayed.listNodeIDs(harness.RoleGateway)) > 0 && !lacksMajority(i.status.Catalog) && !slices.ContainsFunc(i.status.Shards, lacksMajority) {
			nodeIDs = extended
		}
	}
	return nodeIDs
}

// degradeLinks draws a condition for each direction of each link of a minority of the nodes.
func (i linkInjector) degradeLinks() {
	nodeIDs := i.selectMinority()
	conditions := selectElement(i.random, [][]time.Duration{
		{0, cutLink}, {0, 0, 0, cutLink}, {0, 0, cutLink, 40 * time.Millisecond, 700 * time.Millisecond, 3 * time.Second},
		{0, 200 * time.Millisecond, 400 * time.Millisecond, time.Second},
	})
	delays := linkFaults{}
	for len(delays) == 0 {
		for _, sender := range i.relayed.nodes {
			for _, receiver := range i.relayed.nodes {
				delay := selectElement(i.random, conditions)
				if delay != 0 && sender.ID != receiver.ID && (slices.Contains(nodeIDs, sender.ID) || slices.Contains(nodeIDs, receiver.ID)) {
					delays[direction{sender.ID, receiver.ID}] = delay
				}
			}
		}
	}
	i.requireLastingService(fmt.Sprint("link faults ", delays), func() { i.relayed.linkFaults.Store(&delays) })
	i.relayed.linkFaults.Store(nil)
	i.stopNodeWhenSafe(i.selectGroup()[0])
}

// delayQuorumOfLeader delays only the links from a leader to its followers, and requires another leader.
func (i linkInjector) delayQuorumOfLeader() {
	shard, delays := i.selectShard(), linkFaults{}
	delay := selectElement(i.random, []time.Duration{400 * time.Millisecond, 800 * time.Millisecond})
	for _, nodeID := range shard.Replicas {
		if nodeID != shard.Leader {
			delays[direction{shard.Leader, nodeID}] = delay
		}
	}
	defer i.relayed.linkFaults.Store(nil)
	i.requireLastingService(fmt.Sprint("link faults ", delays), func() { i.relayed.linkFaults.Store(&delays) })
	i.logStep("node %d leads shard %d", i.cluster.WaitForLeader(i.t, shard.ID, shard.Leader), shard.ID)
}

// fillReadWindow sends one gateway more reads than its window for a slow shard holds. Each burst directly
// follows a write of its key through another gateway.
func (i linkInjector) fillReadWindow() {
	const burstCount, readsPerBurst = 4, 1500
	w, gatewayIDs := i.workload, i.relayed.listNodeIDs(harness.RoleGateway)
	index, prefix, delays := i.random.IntN(len(gatewayIDs)), podPrefix+selectElement(i.random, namespaces)+"/", linkFaults{}
	delay := selectElement(i.random, []time.Duration{60 * time.Millisecond, 150 * time.Millisecond})
	for _, node := range i.relayed.nodes {
		delays[direction{node.ID, gatewayIDs[index]}] = delay
	}
	i.relayed.linkFaults.Store(&delays)
	defer i.relayed.linkFaults.Store(nil)
	var reads sync.WaitGroup
	for range burstCount {
		w.requirePutThrough(i.t, w.clients[(index+1)%len(gatewayIDs)], prefix+"probe")
		for range readsPerBurst {
			reads.Go(func() { w.sendRead(w.clients[index], newPointRead(prefix+"probe")) })
		}
	}
	i.requireService(fmt.Sprint("bursts of reads with link faults ", delays), func() {})
	reads.Wait()
}

// cutLinkAndStopThirdNode requires that the status names a problem, or that the stop is safe.
func (i linkInjector) cutLinkAndStopThirdNode() {
	const detectionTime = 6 * time.Second
	nodeIDs := i.selectGroup()
	delays, startTime := i.cutLinks(nodeIDs[0], nodeIDs[1]), time.Now()
	defer i.relayed.linkFaults.Store(nil)
	i.requireService(fmt.Sprint("link faults ", delays), func() { i.relayed.linkFaults.Store(&delays) })
	time.Sleep(detectionTime - time.Since(startTime))
	if err := i.checkStatusIsSafe(); err != nil {
		i.logStep("the status allows no stop: %.300v", err)
		return
	}
	i.requireServiceWithoutNode(nodeIDs[2])
}

// restartRelaysAroundCutLink cuts a leader off from one gateway, whose writes then pass through another
// node. The kill of that node loses requests and replies, so the gateway repeats writes that may have applied.
func (i linkInjector) restartRelaysAroundCutLink() {
	shard, gatewayIDs := i.selectShard(), i.relayed.listNodeIDs(harness.RoleGateway)
	index := i.random.IntN(len(gatewayIDs))
	if gatewayIDs[index] == shard.Leader {
		index = (index + 1) % len(gatewayIDs)
	}
	delays := i.cutLinks(shard.Leader, gatewayIDs[index])
	defer i.relayed.linkFaults.Store(nil)
	i.requireService(fmt.Sprint("link faults ", delays), func() { i.relayed.linkFaults.Store(&delays) })
	for _, nodeID := range shard.Replicas {
		if nodeID != shard.Leader && nodeID != gatewayIDs[index] {
			i.writeProbesThrough(i.workload.clients[index])
			i.relayed.killNode(nodeID)
			i.requireService(fmt.Sprint("the restart of node ", nodeID), func() { i.relayed.startNode(nodeID) })
		}
	}
}
