//go:build linux

package faults

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/rovana-cloud/kshard/internal/bench/workload"
	"github.com/rovana-cloud/kshard/test/harness"
)

// prefixWatch is a clientv3 watch with previous values.
type prefixWatch struct {
	t         testing.TB
	responses clientv3.WatchChan
	cancel    func()
}

func (c *testCluster) openWatch(prefix string, startRevision int64) prefixWatch {
	ctx, cancel := context.WithCancel(context.Background())
	c.t.Cleanup(cancel)
	return prefixWatch{c.t, c.client.Watch(ctx, prefix, clientv3.WithPrefix(), clientv3.WithRev(startRevision), clientv3.WithPrevKV()), cancel}
}

func (w prefixWatch) receiveResponse() clientv3.WatchResponse {
	w.t.Helper()
	select {
	case response, isOpen := <-w.responses:
		require.True(w.t, isOpen, "the watch was closed")
		return response
	case <-time.After(harness.Timeout):
		require.FailNow(w.t, "no watch response", "timeout after %s", harness.Timeout)
		return clientv3.WatchResponse{}
	}
}

// receiveEvents returns at least minimumCount events.
func (w prefixWatch) receiveEvents(minimumCount int) (events []*clientv3.Event) {
	w.t.Helper()
	for len(events) < minimumCount {
		response := w.receiveResponse()
		require.NoError(w.t, response.Err())
		events = append(events, response.Events...)
	}
	return events
}

// openUnreadStream creates one watch for each prefix, whose watch ID is returned at the same index.
// Unlike clientv3, the stream buffers only 64 KiB, so the gateway sees a slow reader.
func (c *testCluster) openUnreadStream(prefixes []string, startRevision int64) (stream etcdserverpb.Watch_WatchClient, watchIDs []int64) {
	connection, err := grpc.NewClient(c.endpoints[0], grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithStaticStreamWindowSize(64<<10), grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(1<<30)))
	require.NoError(c.t, err)
	c.t.Cleanup(func() { _ = connection.Close() })
	stream, err = etcdserverpb.NewWatchClient(connection).Watch(harness.NewContext(c.t))
	require.NoError(c.t, err)
	for _, prefix := range prefixes {
		require.NoError(c.t, stream.Send(&etcdserverpb.WatchRequest{RequestUnion: &etcdserverpb.WatchRequest_CreateRequest{
			CreateRequest: &etcdserverpb.WatchCreateRequest{
				Key: []byte(prefix), RangeEnd: []byte(clientv3.GetPrefixRangeEnd(prefix)), StartRevision: startRevision, PrevKv: true,
			},
		}}))
		response, err := stream.Recv()
		require.NoError(c.t, err)
		require.True(c.t, response.Created)
		watchIDs = append(watchIDs, response.WatchId)
	}
	return stream, watchIDs
}

// A watcher lags by far more than the gateway's buffer while its keys move and are compacted.
func TestSlowWatchersSkipNoEventAndKeepPreviousValues(t *testing.T) {
	const watchCount, versionCount, compactedVersion, valueSize = 300, 16, 8, 16 << 10
	c := startCluster(t, clusterOptions{shardCount: 2, storageNodeCount: 3, memoryLimit: "256MiB"})
	prefixes := make([]string, watchCount)
	for index := range prefixes {
		prefixes[index] = fmt.Sprintf("%sns-%03d/", podsPrefix, index)
	}
	stream, watchIDs := c.openUnreadStream(prefixes, c.getRevision()+1)

	// Odd watches see no change before the compaction revision, so they must not expire.
	padding, revisions := newValue(valueSize), make([][]int64, watchCount)
	formatValue := func(index, position int) string { return fmt.Sprint(index, " ", position, " ", padding) }
	var compactRevision int64
	for version := range versionCount {
		if version == compactedVersion {
			compactRevision = c.getRevision()
		}
		require.NoError(t, runConcurrently(watchCount, 16, func(ctx context.Context, index int) error {
			if index%2 == 1 && version < compactedVersion {
				return nil
			}
			response, err := c.client.Put(ctx, prefixes[index]+"pod", formatValue(index, len(revisions[index])))
			if err == nil {
				revisions[index] = append(revisions[index], response.Header.Revision)
			}
			return err
		}))
	}
	c.compactHistory(compactRevision)
	c.movePrefix(podsPrefix, 2)

	indexByID, positions, expiredCount := map[int64]int{}, make([]int, watchCount), 0
	for index, id := range watchIDs {
		indexByID[id] = index
	}
	requireEvent := func(event *mvccpb.Event, index, position int) {
		require.Equal(t, revisions[index][position], event.Kv.ModRevision, "watch %d, event %d", index, position)
		require.True(t, formatValue(index, position) == string(event.Kv.Value), "watch %d, event %d has a wrong value", index, position)
		if position > 0 {
			require.True(t, formatValue(index, position-1) == string(event.PrevKv.GetValue()), "watch %d, event %d has a wrong previous value", index, position)
		}
	}
	for len(indexByID) > 0 {
		response, err := stream.Recv()
		require.NoError(t, err)
		index, isOpen := indexByID[response.WatchId]
		require.True(t, isOpen, "response for finished watch %d", response.WatchId)
		for _, event := range response.Events {
			requireEvent(event, index, positions[index])
			positions[index]++
		}
		if response.Canceled {
			require.Equal(t, compactRevision, response.CompactRevision)
			require.Less(t, revisions[index][positions[index]], compactRevision, "watch %d expired, but its next event is retained", index)
			expiredCount++
		}
		if response.Canceled || positions[index] == len(revisions[index]) {
			delete(indexByID, response.WatchId)
		}
	}
	t.Logf("%d of %d watches expired", expiredCount, watchCount)
	require.Positive(t, expiredCount, "the watchers did not lag behind the compaction")

	// The previous value of the oldest retained event is from before the compaction revision.
	for index := 0; index < watchCount; index += 30 {
		events := c.openWatch(prefixes[index], compactRevision+1).receiveEvents(1)
		requireEvent(events[0], index, compactedVersion)
	}
}

func TestCompactionKeepsTheDeleteAtItsRevision(t *testing.T) {
	c := startCluster(t, clusterOptions{shardCount: 2, storageNodeCount: 3})
	for _, disruption := range []string{"none", "crash", "move"} {
		prefix := podsPrefix + disruption + "/"
		putRevision := c.putKey(prefix+"deleted", "previous")
		deleteRevision := c.deleteKey(prefix + "deleted")
		c.compactHistory(deleteRevision)
		time.Sleep(1500 * time.Millisecond) // Shards discard in the background.
		switch disruption {
		case "crash":
			killNodes(c.nodes...)
			startNodes(c.nodes...)
			c.waitUntilHealthy()
		case "move":
			c.movePrefix(prefix, 2)
		}
		markerRevision := c.putKey(prefix+"marker", "")

		for _, startRevision := range []int64{deleteRevision - 1, deleteRevision, deleteRevision + 1} {
			watch := c.openWatch(prefix, startRevision)
			response := watch.receiveResponse()
			if response.CompactRevision != 0 {
				require.Equal(t, deleteRevision-1, startRevision, "%s: only a watch below the compaction revision may expire", disruption)
				continue
			}
			expected := []string{fmt.Sprint("PUT ", putRevision, " "), fmt.Sprint("DELETE ", deleteRevision, " previous"), fmt.Sprint("PUT ", markerRevision, " ")}
			for _, revision := range []int64{putRevision, deleteRevision} {
				if revision < startRevision {
					expected = expected[1:]
				}
			}
			var actual []string
			for _, event := range append(response.Events, watch.receiveEvents(len(expected)-len(response.Events))...) {
				actual = append(actual, fmt.Sprint(event.Type, " ", event.Kv.ModRevision, " ", string(event.PrevKv.GetValue())))
			}
			require.Equal(t, expected, actual, "%s: watch from revision %d", disruption, startRevision)
		}
	}
}

// The checker's rule P3-watch-progress covers every notification.
func TestProgressNeverOvertakesADelayedShard(t *testing.T) {
	c := startCluster(t, clusterOptions{shardCount: 2, storageNodeCount: 6})
	config := c.newLoadConfig()
	config.Types, config.APIServerCount, config.WatchCount, config.ProgressInterval = []string{"pods"}, 2, 20, time.Millisecond
	config.CompactInterval = 0
	c.loadObjects(config)
	c.runSubcommand("split", "pods", "--parts", "2")
	status, random := c.waitUntilHealthy(), newRandom(t, 'd')
	require.Len(t, listOwners(status, podsPrefix), 2)
	delayed := c.listReplicas(status, 2)
	requireNoClientError(t, c.runUnderLoad(config, func() {
		for range selectSize(30, 300) {
			targetNodes := selectElement(random, [][]*node{delayed, delayed[:1], delayed[1:2], delayed[2:]})
			pauseNodes(targetNodes...)
			time.Sleep(time.Duration(random.IntN(150)) * time.Millisecond)
			resumeNodes(targetNodes...)
			time.Sleep(20 * time.Millisecond)
		}
	}))
}

func TestListByNameThenWatchMissesNoCreate(t *testing.T) {
	c := startCluster(t, clusterOptions{shardCount: 2, storageNodeCount: 3})
	writer, reader := harness.NewClient(t, c.endpoints[:1]), harness.NewClient(t, c.endpoints[1:])
	raceCount := selectSize(2000, 50_000)
	wasListed := make([]bool, raceCount)
	require.NoError(t, runConcurrently(raceCount, 8, func(ctx context.Context, index int) error {
		key := fmt.Sprint(podsPrefix, "default/pod-", index)
		var created *clientv3.TxnResponse
		createErrors := make(chan error, 1)
		go func() {
			var err error
			created, err = writer.Txn(ctx).If(clientv3.Compare(clientv3.ModRevision(key), "=", 0)).Then(clientv3.OpPut(key, "value")).Commit()
			createErrors <- err
		}()
		if index%50 == 0 { // Both orders must occur, whatever the machine's speed.
			createErrors <- <-createErrors
		}
		time.Sleep(time.Duration(index%50) * 50 * time.Microsecond)
		listed, err := reader.Get(ctx, key)
		if err = errors.Join(err, <-createErrors); err != nil {
			return err
		}
		if wasListed[index] = len(listed.Kvs) > 0; wasListed[index] != (created.Header.Revision <= listed.Header.Revision) {
			return fmt.Errorf("%q was created at revision %d, but the list at %d has %d keys", key, created.Header.Revision, listed.Header.Revision, len(listed.Kvs))
		} else if wasListed[index] {
			return nil
		}
		response := <-reader.Watch(ctx, key, clientv3.WithRev(listed.Header.Revision+1))
		if len(response.Events) != 1 || response.Events[0].Kv.ModRevision != created.Header.Revision {
			return fmt.Errorf("the watch of %q from revision %d returned %+v, expected the create at %d", key, listed.Header.Revision+1, response, created.Header.Revision)
		}
		return nil
	}))
	require.Contains(t, wasListed, true)
	require.Contains(t, wasListed, false)
}

func TestConflictsAndKillsDoNotStallWatches(t *testing.T) {
	c := startCluster(t, clusterOptions{shardCount: 4, storageNodeCount: 3})
	config := c.newLoadConfig()
	config.Types, config.HotKeyWriters, config.ReadRate, config.WriteRate, config.RaceFraction = []string{"pods"}, 12, 200, 10, 0
	config.CompactInterval = 0
	c.loadObjects(config)
	c.runSubcommand("split", "pods", "--parts", "3")
	var longestLag time.Duration
	report := c.runUnderLoad(config, func() {
		watch := c.openWatch("/registry/", c.getRevision()+1)
		for round := range selectSize(4, 40) {
			targetNode := c.listNodes(gatewayRole)[round/2%defaultGatewayCount]
			if round%2 == 0 {
				targetNode = c.waitForLeader(findOwner(c.waitUntilHealthy(), podsPrefix))
			}
			killNodes(targetNode)

			// A watch over all shards passes the current revision while the target node is still down.
			startTime, revision := time.Now(), c.getRevision()
			for deliveredRevision := int64(0); deliveredRevision <= revision; {
				events := watch.receiveEvents(1)
				deliveredRevision = events[len(events)-1].Kv.ModRevision
			}
			longestLag = max(longestLag, time.Since(startTime))
			startNodes(targetNode)
			c.waitUntilHealthy()
		}
	})
	conflictShare := float64(report.ConflictCount) / float64(report.Operations[workload.Write].Count)
	t.Logf("%.0f%% of the writes conflicted; the longest watch lag after a kill was %v", 100*conflictShare, longestLag)
	require.Greater(t, conflictShare, 0.75)
	requireNoExpiredWatch(t, report)
}
