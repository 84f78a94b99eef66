package promises

import (
	"cmp"
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/test/harness"
)

func lacksMajority(shard harness.Shard, stoppedIDs []uint64) bool {
	survivors := slices.DeleteFunc(slices.Clone(shard.Replicas), func(nodeID uint64) bool { return slices.Contains(stoppedIDs, nodeID) })
	return len(survivors) <= len(shard.Replicas)/2
}

// startOutage allows refusals for the spans whose shards lack a majority without stoppedIDs, until maxStall after finishOutage.
func (i *injector) startOutage(status harness.Status, stoppedIDs []uint64) (finishOutage func()) {
	w := i.workload
	startTime := w.getTime()
	return func() {
		for _, span := range status.Spans {
			if lacksMajority(status.GetShard(span.Shard), stoppedIDs) {
				appendLocked(&w.history, &w.outages, outage{keyRange{span.Start, cmp.Or(span.End, "\xff")}, startTime, w.getTime() + i.maxStall})
			}
		}
	}
}

// killShard checks P5 for longer than maxStall, and than the 8 s after which gateways refuse requests for the dead shard.
func (i processInjector) killShard() {
	for index := range minShardCount {
		i.cluster.MovePrefix(i.t, podPrefix+namespaces[index]+"/", uint64(index+1))
	}
	i.waitUntilHealthy()
	w, targetNode := i.workload, i.status.GetShard(uint64(1+i.random.IntN(minShardCount)))
	defer i.startOutage(i.status.Status, targetNode.Replicas)()
	for _, nodeID := range targetNode.Replicas {
		i.cluster.KillNode(i.t, nodeID)
	}
	var healthyPrefixes []string
	endTime := time.Now().Add(i.maxStall + time.Second)
	for index := range minShardCount {
		shard, prefix := i.status.GetShard(uint64(index+1)), podPrefix+namespaces[index]+"/"
		if lacksMajority(shard, targetNode.Replicas) {
			result := w.sendWrite(w.getSharedClient(), write{key: prefix + "probe", expectedRevision: unconditional}, "")
			require.Contains(i.t, []outcome{outcomeUnknown, outcomeOverloaded}, result.outcome, "write to shard %d, which has no majority", shard.ID)
		} else {
			healthyPrefixes = append(healthyPrefixes, prefix)
			i.requireNamespaceService(prefix)
		}
	}
	require.NotEmpty(i.t, healthyPrefixes, "namespaces of shards that kept a majority")
	for ; time.Now().Before(endTime); time.Sleep(harness.PollInterval) {
		for _, prefix := range healthyPrefixes {
			i.requireNamespaceService(prefix)
		}
	}
	for _, nodeID := range targetNode.Replicas {
		i.cluster.StartNode(i.t, nodeID)
	}
}

// requireNamespaceService requires a health check, a list, writes, a resumed watch and a read within maxStall.
func (i processInjector) requireNamespaceService(prefix string) {
	w, startTime := i.workload, time.Now()
	w.requireRead(i.t, read{kind: readPoint, keyRange: newSingleKeyRange(rootPrefix + "health")})
	listed := w.requireRead(i.t, read{kind: readPage, keyRange: newPrefixRange(prefix)})
	w.requirePut(i.t, prefix+"probe")
	ctx, cancel := context.WithCancel(i.t.Context())
	defer cancel()
	var position atomic.Int64
	w.watchTasks.Go(func() {
		appendLocked(&w.history, &w.watches, w.receiveWatch(ctx, w.getSharedClient(), watch{keyRange: listed.keyRange, startRevision: listed.headerRevision + 1}, &position))
	})
	waitForPosition(i.t, &position, w.requirePut(i.t, prefix+"probe"))
	w.requireRead(i.t, read{kind: readPoint, keyRange: newSingleKeyRange(prefix + "probe")})
	require.Less(i.t, time.Since(startTime), i.maxStall, "P5: %s stalls beside a dead shard", prefix)
}
