package promises

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/knownissue"
	"github.com/rovana-cloud/kshard/test/harness"
)

// restartInjector restarts and pauses the processes of a relayedCluster.
type restartInjector struct{ *injector }

// restartGroupInTurn makes each replica load its cache while its shard takes writes.
func (i restartInjector) restartGroupInTurn() {
	for _, nodeID := range i.selectGroup() {
		i.waitUntilStopIsSafe()
		i.requireService(fmt.Sprint("the graceful stop of node ", nodeID), func() { i.relayed.processes[nodeID].Stop(i.t) })
		i.relayed.startNode(nodeID)
	}
}

// pauseGatewayDuringUpdates gives the feeds of a gateway a gap. The gateway has cached values of the
// keys that change meanwhile, and those are not the previous values of the events after the gap.
func (i restartInjector) pauseGatewayDuringUpdates() {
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
	i.requireAnswers(writer, fmt.Sprint("the pause of node ", gatewayIDs[index]))
	i.updateBulkKeys(writer, 100)
	i.sleepRandomly(3 * time.Second)
	if i.random.IntN(2) == 0 {
		i.relayed.closeConnections(domain.NodeID(gatewayIDs[index]))
	}
	process.SendSignal(i.t, syscall.SIGCONT)
	i.updateBulkKeys(writer, 16)
	waitForPosition(i.t, &position, i.writeProbes())
	i.probeThroughPausedGateway(index)
}

// probeThroughPausedGateway checks P8 for a client of all gateways. The kernel keeps the connections of a paused process
// open, so the client uses them until its own keepalive fails, which takes kube-apiserver 40 s.
func (i restartInjector) probeThroughPausedGateway(index int) {
	gatewayID := i.relayed.listNodeIDs(harness.RoleGateway)[index]
	process, client := i.relayed.processes[gatewayID], i.workload.getSharedClient()
	// The client may have no connection to a gateway that has just restarted.
	process.WaitUntil(i.t, "the gateway answers the client of all gateways", func() error {
		ctx, cancel := context.WithTimeout(i.t.Context(), requestTimeout)
		defer cancel()
		response, err := client.Get(ctx, podPrefix)
		if err == nil && response.Header.MemberId != gatewayID {
			return fmt.Errorf("gateway %d answered, expected %d", response.Header.MemberId, gatewayID)
		}
		return err
	})
	process.SendSignal(i.t, syscall.SIGSTOP)
	defer process.SendSignal(i.t, syscall.SIGCONT)
	// The workload shares the client's round-robin picker, so it takes many calls to be certain that one selects the gateway.
	const callCount = 200
	ctx, cancel := context.WithTimeout(i.t.Context(), i.maxStall)
	defer cancel()
	var calls errgroup.Group
	for range callCount {
		calls.Go(func() error {
			_, err := client.Get(ctx, podPrefix)
			return err
		})
	}
	knownissue.ExpectFailure(i.t, calls.Wait(), "context deadline exceeded")
	i.requireAnswers(i.workload.clients[(index+1)%(len(i.workload.clients)-1)], "the lasting pause of another gateway")
}

// updateBulkKeys writes updateCount values of 16 KiB in each namespace.
func (i restartInjector) updateBulkKeys(writer *clientv3.Client, updateCount int) {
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
func (i restartInjector) killLeaderDuringCatchUp() {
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

// throttleProcess lets a node run for 30 ms at a time, which is long enough to answer heartbeats.
func (i restartInjector) throttleProcess() {
	nodeID := i.selectBusyNode()
	pause := selectElement(i.random, []time.Duration{100 * time.Millisecond, 300 * time.Millisecond, 600 * time.Millisecond})
	pid := i.relayed.processes[nodeID].GetPID()
	var throttle sync.WaitGroup
	defer throttle.Wait()
	ctx, cancel := context.WithCancel(i.t.Context())
	defer cancel()
	i.requireLastingService(fmt.Sprintf("repeated pauses of node %d for %v", nodeID, pause), func() {
		throttle.Go(func() {
			for ctx.Err() == nil && syscall.Kill(pid, syscall.SIGSTOP) == nil {
				time.Sleep(pause)
				_ = syscall.Kill(pid, syscall.SIGCONT) // Fails only after an exit, which the status reports.
				time.Sleep(30 * time.Millisecond)
			}
		})
	})
}
