package promises

import (
	"context"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/test/harness"
)

// restartGroupInTurn makes each replica load its cache while its shard takes writes.
func (i *injector) restartGroupInTurn() {
	for _, nodeID := range i.selectGroup() {
		i.waitUntilStopIsSafe()
		i.requireService(fmt.Sprint("the graceful stop of node ", nodeID), func() { i.relayed.processes[nodeID].Stop(i.t) })
		i.relayed.startNode(nodeID)
	}
}

// restartAllOnCopies follows docs/disks.md for the move of a whole cluster. No replica has a warm peer afterwards.
func (i *injector) restartAllOnCopies() {
	nodeIDs, copyDirectory := i.relayed.listNodeIDs(harness.RoleCoordinator, harness.RoleStorage), filepath.Join(i.cluster.Directory, "store-copy")
	for _, nodeID := range nodeIDs {
		i.relayed.killNode(nodeID)
	}
	for _, index := range i.random.Perm(len(nodeIDs)) {
		i.replaceDirectory(copyDirectory, i.getStoreDirectory(nodeIDs[index]))
		i.rotateDirectories(copyDirectory, i.getStoreDirectory(nodeIDs[index]))
		i.relayed.startNode(nodeIDs[index])
	}
	i.requireService("the start of all nodes on copies", func() {})
}

// pauseGatewayDuringUpdates gives the feeds of a gateway a gap. The gateway has cached values of the
// keys that change meanwhile, and those are not the previous values of the events after the gap.
func (i *injector) pauseGatewayDuringUpdates() {
	w, gatewayIDs := i.workload, i.relayed.listNodeIDs(harness.RoleGateway)
	index := i.random.IntN(len(gatewayIDs))
	process, writer := i.relayed.processes[gatewayIDs[index]], w.clients[(index+1)%len(gatewayIDs)]
	ctx, cancel := context.WithCancel(i.t.Context())
	defer cancel()
	var position atomic.Int64
	request := watch{keyRange: wideRange, startRevision: i.writeProbes() + 1}
	w.watchTasks.Go(func() {
		appendLocked(&w.history, &w.watches, w.receiveWatch(ctx, w.clients[index], request, &position))
		position.Store(1 << 53) // The checker decides whether the watch was allowed to end.
	})
	i.updateBulkKeys(writer, 16)
	process.SendSignal(i.t, syscall.SIGSTOP)
	// The client of all gateways has no keepalive, so it keeps sending requests to the paused one.
	i.requireAnswers(writer, fmt.Sprint("the pause of node ", gatewayIDs[index]))
	i.updateBulkKeys(writer, 100)
	i.sleepRandomly(3 * time.Second)
	if i.random.IntN(2) == 0 {
		i.relayed.closeConnections(domain.NodeID(gatewayIDs[index]))
	}
	process.SendSignal(i.t, syscall.SIGCONT)
	i.updateBulkKeys(writer, 16)
	waitForPosition(i.t, &position, i.writeProbes())
}

// updateBulkKeys writes updateCount values of 16 KiB in each namespace.
func (i *injector) updateBulkKeys(writer *clientv3.Client, updateCount int) {
	var writes sync.WaitGroup
	for _, namespace := range namespaces {
		random := rand.New(rand.NewPCG(i.random.Uint64(), 0))
		writes.Go(func() {
			for range updateCount {
				key := fmt.Sprint(bulkPrefix, namespace, "/object-", random.IntN(8))
				i.workload.sendWrite(writer, write{key: key, expectedRevision: unconditional}, generateRandomBytes(random, 16<<10))
			}
		})
	}
	writes.Wait()
}

// killLeaderDuringCatchUp makes each commit depend on a follower that has missed about 28 MiB of writes.
func (i *injector) killLeaderDuringCatchUp() {
	shard := i.selectShard()
	followerID := selectElement(i.random, slices.DeleteFunc(slices.Clone(shard.Replicas), func(nodeID uint64) bool { return nodeID == shard.Leader }))
	i.requireService(fmt.Sprint("the kill of node ", followerID), func() { i.relayed.killNode(followerID) })
	i.updateBulkKeys(i.workload.getSharedClient(), 300)
	leaderID := i.cluster.WaitForLeader(i.t, shard.ID, followerID)
	i.relayed.startNode(followerID)
	i.sleepRandomly(600 * time.Millisecond)
	i.requireService(fmt.Sprint("the kill of node ", leaderID), func() { i.relayed.killNode(leaderID) })
	i.relayed.startNode(leaderID)
}
