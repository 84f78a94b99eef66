package promises

import (
	"context"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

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
	updateKeys := func(updateCount int) {
		var writes sync.WaitGroup
		for _, namespace := range namespaces {
			random := rand.New(rand.NewPCG(i.random.Uint64(), 0))
			writes.Go(func() {
				for range updateCount {
					key := fmt.Sprint(bulkPrefix, namespace, "/object-", random.IntN(8))
					w.sendWrite(writer, write{key: key, expectedRevision: unconditional}, generateRandomBytes(random, 16<<10))
				}
			})
		}
		writes.Wait()
	}
	ctx, cancel := context.WithCancel(i.t.Context())
	defer cancel()
	var position atomic.Int64
	request := watch{keyRange: wideRange, startRevision: i.writeProbes() + 1}
	w.watchTasks.Go(func() {
		appendLocked(&w.history, &w.watches, w.receiveWatch(ctx, w.clients[index], request, &position))
		position.Store(1 << 53) // The checker decides whether the watch was allowed to end.
	})
	updateKeys(16)
	process.SendSignal(i.t, syscall.SIGSTOP)
	// The client of all gateways has no keepalive, so it keeps sending requests to the paused one.
	i.requireAnswers(writer, fmt.Sprint("the pause of node ", gatewayIDs[index]))
	updateKeys(100)
	i.sleepRandomly(3 * time.Second)
	if i.random.IntN(2) == 0 {
		i.relayed.closeConnections(domain.NodeID(gatewayIDs[index]))
	}
	process.SendSignal(i.t, syscall.SIGCONT)
	updateKeys(16)
	waitForPosition(i.t, &position, i.writeProbes())
}
