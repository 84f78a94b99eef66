package controller_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/admin"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/base/wire"
)

// podWriters create pods with random names, each one write at a time.
type podWriters struct {
	keyCount   int64
	maxLatency time.Duration
	openCount  int
	isStopped  bool
}

func (c *testCluster) startPodWriters(writerCount, valueBytes int, interval time.Duration) *podWriters {
	writers, gateway := &podWriters{openCount: writerCount}, c.nodes[gatewayID]
	runWriter := func(task *eventloop.Task) {
		for ; !writers.isStopped; writers.keyCount++ {
			write := wire.Write{Key: fmt.Sprint(podKey, c.Random.Uint64()), Mutation: wire.MutationPut, Value: make([]byte, valueBytes)}
			startTime := c.GetTime()
			reply := eventloop.Await(task, func(resolve func(*wire.WriteReply)) { gateway.Shards.Write(write, resolve) })
			if reply.Status != wire.StatusOK {
				c.t.Errorf("write of key %q has status %v", write.Key, reply.Status)
			}
			writers.maxLatency = max(writers.maxLatency, c.GetTime()-startTime)
			task.Sleep(startTime + interval - c.GetTime())
		}
		writers.openCount--
	}
	c.processes[gatewayID].Run(func() {
		for range writerCount {
			gateway.Loop.StartTask(runWriter)
		}
	})
	return writers
}

// requireMovedPods stops writers and checks that the first move gave shard 2 all of their keys.
func (c *testCluster) requireMovedPods(writers *podWriters) {
	c.requirePodsOnDestination(writers)
	require.EqualValues(c.t, 1, c.nodes[gatewayID].View.GetState().LastMoveID)
}

func (c *testCluster) requirePodsOnDestination(writers *podWriters) {
	writers.isStopped = true
	c.waitUntil("the writers stop", func() bool { return writers.openCount == 0 })
	require.EqualValues(c.t, 2, c.findOwner(podKey))
	var reply *wire.ScanReply
	c.runTask(func(task *eventloop.Task) {
		client := c.nodes[gatewayID].Shards
		read := eventloop.Await(task, func(resolve func(*wire.ReadReply)) { client.Read(podKey, resolve) })
		reply, _ = client.Scan(task, wire.ScanRequest{Span: keyspace.NewPrefixSpan("/registry/pods/"), Revision: read.Revision, WithCount: true})
	})
	require.Equal(c.t, writers.keyCount, reply.Count)
}

// delayExports delays every export reply, which is the only bulk message between healthy shards.
func (c *testCluster) delayExports(delay time.Duration) {
	c.GetExtraDelay = func(_, to domain.NodeID, message wire.Message) time.Duration {
		if _, isBulk := message.(wire.BulkMessage); isBulk && to >= firstStorageID {
			return delay
		}
		return 0
	}
}

func TestMoveOutrunsWritesAboveItsThrottle(t *testing.T) {
	c := newCluster(t, 2, 6)
	c.options.Controller.MoveBytesPerSecond = 5 << 10
	c.startAllNodes()
	writers := c.startPodWriters(1, 1<<10, 50*time.Millisecond)
	c.RunFor(time.Second)

	// The throttle allows 4 seconds for what was written before the move, whatever is written later.
	startTime := c.GetTime()
	c.waitForGoal(c.submitCommand(admin.MethodMove, movePods))
	require.InDelta(t, 4.5, (c.GetTime() - startTime).Seconds(), 1)
	c.requireMovedPods(writers)
	require.Less(t, writers.maxLatency, 50*time.Millisecond)
}

func TestScanUnderWritesSurvivesTheLossOfEachLeader(t *testing.T) {
	c := newCluster(t, 2, 6)
	c.options.Controller.MoveBytesPerSecond = 2 << 10
	c.startAllNodes()
	writers := c.startPodWriters(1, 500, 50*time.Millisecond)
	c.RunFor(time.Second)
	goal := c.submitCommand(admin.MethodMove, movePods)
	for _, shard := range c.GetStatus().Shards {
		c.RunFor(time.Second)
		require.EqualValues(t, 1, c.findOwner(podKey))
		c.stopNode(shard.Leader)
	}
	c.waitForGoal(goal)
	c.requireMovedPods(writers)
}

func TestMoveSlowsWritersThatItCannotOutrun(t *testing.T) {
	c := newCluster(t, 2, 2)
	c.options.Settings.ReplicaCount, c.options.Shard.MoveChunkBytes = 1, 8<<10
	c.startAllNodes()
	// Exports carry about 8 KiB of writes per 400 ms, and the writer produces 16 KiB in that time.
	c.delayExports(400 * time.Millisecond)
	writers := c.startPodWriters(1, 2<<10, 50*time.Millisecond)
	c.RunFor(500 * time.Millisecond)
	c.waitForGoal(c.submitCommand(admin.MethodMove, movePods))
	c.requireMovedPods(writers)
}

// startSmallChunkCluster returns a cluster whose pods need about 200 chunks of a move.
func startSmallChunkCluster(t *testing.T) (*testCluster, *podWriters) {
	c := newCluster(t, 2, 2)
	c.options.Settings.ReplicaCount, c.options.Shard.MoveChunkBytes = 1, 1<<10
	c.startAllNodes()
	writers := c.startPodWriters(10, 1<<10, 50*time.Millisecond)
	c.RunFor(time.Second)
	writers.isStopped = true
	return c, writers
}

func TestScanKeepsSeveralExportsInFlight(t *testing.T) {
	const exportLatency = 50 * time.Millisecond
	c, writers := startSmallChunkCluster(t)
	c.delayExports(exportLatency)
	startTime := c.GetTime()
	c.waitForGoal(c.submitCommand(admin.MethodMove, movePods))
	require.Less(t, c.GetTime()-startTime, time.Duration(writers.keyCount)*exportLatency/4)
	c.requireMovedPods(writers)
}

func TestScanHasNoGapIfExportsAreLostRepeatedOrReordered(t *testing.T) {
	c, writers := startSmallChunkCluster(t)
	c.DuplicationRate, c.MaxDelay = 0.1, 20*time.Millisecond
	c.GetExtraDelay = func(_, _ domain.NodeID, message wire.Message) time.Duration {
		if _, isBulk := message.(wire.BulkMessage); isBulk {
			return c.DrawDuration(0, 20*time.Millisecond)
		}
		return 0
	}
	// The scan ends before the fence. A later loss rightly aborts the move, which bounds the pause.
	isFenced := false
	c.Filter = func(_, _ domain.NodeID, message wire.Message) bool {
		request, isStep := message.(*wire.MoveRequest)
		isFenced = isFenced || (isStep && request.Step == wire.StepFence)
		_, isBulk := message.(wire.BulkMessage)
		return !isBulk || isFenced || c.Random.IntN(20) > 0
	}
	c.waitForGoal(c.submitCommand(admin.MethodMove, movePods))
	c.requireMovedPods(writers)
}

func TestExportThatIsLostAfterTheFenceLosesNoKey(t *testing.T) {
	for _, lostCount := range []int{1, 1000} {
		c := startCluster(t, 2, 3)
		writers := c.startPodWriters(10, 1<<10, 10*time.Millisecond)
		c.RunFor(200 * time.Millisecond)
		c.delayExports(20 * time.Millisecond)
		isFenced, exportCount := false, 0
		c.Filter = func(_, to domain.NodeID, message wire.Message) bool {
			request, isStep := message.(*wire.MoveRequest)
			isFenced = isFenced || (isStep && request.Step == wire.StepFence)
			if _, isBulk := message.(wire.BulkMessage); !isBulk || !isFenced || to < firstStorageID {
				return true
			}
			exportCount++
			return exportCount > lostCount
		}
		c.submitCommand(admin.MethodMove, movePods)
		c.waitUntil("the move has finished or is aborted", func() bool { return isFenced && len(c.GetStatus().Moves) == 0 })
		require.Positive(t, exportCount)
		c.Filter = nil
		c.waitForGoal(c.submitCommand(admin.MethodMove, movePods))
		c.requirePodsOnDestination(writers)
	}
}

// slowDiskDriver starts each background job of loop after delay.
type slowDiskDriver struct {
	eventloop.Driver
	loop  *eventloop.Loop
	delay time.Duration
}

func (d slowDiskDriver) RunInBackground(work, done func()) {
	d.loop.RunAfter(d.delay, func() { d.Driver.RunInBackground(work, done) })
}

// The open exports together take longer than the timeout of one, and each takes longer than the
// first timeout of a call to a leader.
func TestScanFinishesIfEachExportIsSlow(t *testing.T) {
	const readDelay = 600 * time.Millisecond
	c := newCluster(t, 2, 2)
	c.options.Settings.ReplicaCount, c.options.Shard.MoveChunkBytes = 1, 1<<10
	c.startAllNodes()
	writers := c.startPodWriters(1, 1<<10, 50*time.Millisecond)
	c.RunFor(time.Second)
	writers.isStopped = true
	source := c.processes[c.GetStatus().Shards[0].Leader].Loop
	source.Driver = slowDiskDriver{source.Driver, source, readDelay}
	c.submitCommand(admin.MethodMove, movePods)
	c.waitUntil("shard 2 owns the pods", func() bool { return c.findOwner(podKey) == 2 })
	source.Driver = source.Driver.(slowDiskDriver).Driver
	c.requireMovedPods(writers)
}
