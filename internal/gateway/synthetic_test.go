package gateway

import (
	"fmt"
	"sort"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/base/payload"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/gateway/etcdwire"
	"github.com/rovana-cloud/kshard/internal/simulation/world"
)

const (
	syntheticRevision = 100
	// Namespaces 0 to 3 are on shards 1 to 4. Namespace 4 is small, and shares shard 1.
	largeNamespaceKeys = 2000
	smallNamespace     = 4
	smallNamespaceKeys = 10
	// No shard from firstDeadShard on answers.
	firstDeadShard = 100
)

var podsSpan = keyspace.NewPrefixSpan("/registry/pods/")

func getNamespaceSpan(index int) keyspace.Span {
	return keyspace.NewPrefixSpan(fmt.Sprintf("/registry/pods/n%d/", index))
}

// syntheticStore is a gateway in front of constant data whose keys share one value, so that a test
// can move gigabytes through scan admission. A scan takes 1 ms plus 5 µs for each key.
type syntheticStore struct {
	*world.World
	// ShardClient is nil: only Scan is implemented.
	ShardClient
	t         *testing.T
	node      *world.Node
	view      *cluster.View
	gateway   *Gateway
	keyValues []domain.KeyValue
	deadShard domain.ShardID
	// outageDuration is that of deadShard.
	outageDuration time.Duration
	// countError is added to the count of every scan.
	countError int64
	// scanDelay is added to the duration of every scan.
	scanDelay time.Duration
	// slowShard answers each scan slowShardDelay later.
	slowShard      domain.ShardID
	slowShardDelay time.Duration
	// All shards together finish at most one scan with a hint in each blockScanInterval, and are busy until idleTime.
	blockScanInterval, idleTime time.Duration
	// fetchDelay is added to the duration of every sequencer read.
	fetchDelay time.Duration
	// pageBytesFactor multiplies the correct wire.ScanReply.PageBytes.
	pageBytesFactor int64
	// fetchCount is the number of sequencer reads.
	fetchCount     int
	hasBulkBacklog bool
	// skippedCount sums the SkipCount of all scans.
	skippedCount int64

	// deletingShard refuses each scan as inside a range deletion.
	deletingShard domain.ShardID

	scanCount, blockScanCount, runningCount, peakRunningCount int
	// peakUnreservedCount is peakRunningCount without the scans that hold a slotLong or a slotReadAhead.
	peakUnreservedCount int
}

func newSyntheticStore(t *testing.T, options Options, value []byte) *syntheticStore {
	s := &syntheticStore{World: world.New(1), t: t, view: cluster.NewView()}
	t.Cleanup(s.Close)
	routing := keyspace.Table{{Shard: 1}}
	stored := payload.Encode(value)
	for namespace := range smallNamespace + 1 {
		span, keyCount := getNamespaceSpan(namespace), smallNamespaceKeys
		if namespace != smallNamespace {
			routing, keyCount = routing.Assign(span, domain.ShardID(namespace+1)), largeNamespaceKeys
		}
		for index := range keyCount {
			s.keyValues = append(s.keyValues, domain.KeyValue{Key: fmt.Sprintf("%s%05d", span.Start, index), Value: stored, Version: 1})
		}
	}
	s.node = s.StartNode(1)
	s.node.Run(func() {
		s.gateway = New(s.node.Loop, Dependencies{View: s.view, Shards: s, Revisions: s}, options)
		s.view.Publish(&cluster.State{FormatVersion: codec.MaxVersion, Version: 1, KeyPrefix: keyspace.DefaultPrefix, Routing: routing})
	})
	return s
}

func (s *syntheticStore) updateState(update func(*cluster.State)) {
	state := *s.view.GetState()
	state.Version++
	update(&state)
	s.node.Run(func() { s.view.Publish(&state) })
}

func (s *syntheticStore) GetOutageDuration(shard domain.ShardID) time.Duration {
	if shard != s.deadShard {
		return 0
	}
	return s.outageDuration
}

func (s *syntheticStore) HasBulkBacklog() bool { return s.hasBulkBacklog }

func (s *syntheticStore) GetCompactRevision() domain.Revision { return 0 }

func (s *syntheticStore) GetKnownRevision() domain.Revision { return syntheticRevision }

func (s *syntheticStore) FetchRevision(done func(domain.Revision)) {
	s.fetchCount++
	s.node.Loop.RunAfter(time.Millisecond+s.fetchDelay, func() { done(syntheticRevision) })
}

func (s *syntheticStore) selectKeyValues(span keyspace.Span) []domain.KeyValue {
	findIndex := func(key string) int {
		return sort.Search(len(s.keyValues), func(index int) bool { return s.keyValues[index].Key >= key })
	}
	start, end := findIndex(span.Start), findIndex(span.End)
	return s.keyValues[start:end:end]
}

func (s *syntheticStore) Scan(task *eventloop.Task, request wire.ScanRequest) (*wire.ScanReply, keyspace.Span) {
	route := s.view.GetState().Routing.Partition(request.Span)[0]
	if route.Shard == s.deadShard || route.Shard >= firstDeadShard {
		task.Sleep(20 * time.Second)
		return &wire.ScanReply{Header: wire.Header{Status: wire.StatusUnavailable}}, route.Span
	}
	if route.Shard == s.deletingShard {
		return &wire.ScanReply{Header: wire.Header{Status: wire.StatusDeleting}}, route.Span
	}
	if route.Shard == s.slowShard {
		task.Sleep(s.slowShardDelay)
	}
	if request.Hint != nil {
		return s.scanMatches(task, request, route.Span), route.Span
	}
	all := s.selectKeyValues(route.Span)
	all = all[min(request.SkipCount, int64(len(all))):]
	count := min(int64(len(all)), request.Limit, 1+request.MaxBytes/int64(len(s.keyValues[0].Key)+len(s.keyValues[0].Value)))
	s.scanCount++
	s.skippedCount += request.SkipCount
	if count > wire.MaxSmallLimit {
		s.runningCount++
		s.peakRunningCount = max(s.peakRunningCount, s.runningCount)
		slots := s.gateway.admission.slots
		s.peakUnreservedCount = max(s.peakUnreservedCount, s.runningCount-slots[slotLong]-slots[slotReadAhead])
		defer func() { s.runningCount-- }()
	}
	task.Sleep(s.scanDelay + time.Millisecond + time.Duration(count)*5*time.Microsecond)
	reply := &wire.ScanReply{KeyValues: all[:count:count], Count: int64(len(all)) + s.countError, HasMore: count < int64(len(all))}
	if s.pageBytesFactor > 0 && request.WithCount {
		reply.PageBytes = s.pageBytesFactor * min(request.PageLimit, int64(len(all))) * int64(payload.GetResponseSize(&s.keyValues[0]))
	}
	return reply, route.Span
}

// listCall is a client's view of one list.
type listCall struct {
	*List
	keyCount, chunkCount int
	lastChunk            *Chunk
	err                  error
	isDone               bool
	startTime, endTime   time.Duration
}

const neverRead = time.Hour

// startList checks the order of the keys, and acknowledges each chunk after readTime.
func (s *syntheticStore) startList(request ListRequest, readTime time.Duration) *listCall {
	call := &listCall{startTime: s.GetTime()}
	expected := s.selectKeyValues(request.Span)
	expectedCount := int64(len(expected))
	if request.Hint != nil {
		expected = selectMatches(request.Hint, expected)
	}
	finish := func() {
		call.Close()
		call.isDone, call.endTime = true, s.GetTime()
	}
	s.node.Run(func() {
		call.List = s.gateway.StartList(request, func(chunk *Chunk, err error) {
			if call.err = err; err != nil {
				finish()
				return
			}
			for index, kv := range chunk.KeyValues {
				if kv.Key != expected[call.keyCount+index].Key {
					s.t.Errorf("key %d is %q, expected %q", call.keyCount+index, kv.Key, expected[call.keyCount+index].Key)
				}
			}
			if request.Hint == nil {
				require.Equal(s.t, expectedCount, chunk.Count)
			} else if chunk.IsLast {
				require.Equal(s.t, chunk.HasMore, chunk.Count > int64(call.keyCount+len(chunk.KeyValues)))
			}
			require.True(s.t, chunk.IsLast || len(chunk.KeyValues) > 0)
			if !request.IsStream && call.chunkCount > 0 {
				size := chunk.FollowingBytes
				for index := range chunk.KeyValues {
					size += int64(etcdwire.GetKeyValueSize(&chunk.KeyValues[index]))
				}
				require.Equal(s.t, call.lastChunk.FollowingBytes, size)
			}
			require.True(s.t, request.IsStream || chunk.IsLast == (chunk.FollowingBytes == 0))
			call.keyCount += len(chunk.KeyValues)
			call.chunkCount++
			call.lastChunk = &Chunk{HeaderRevision: chunk.HeaderRevision, HasMore: chunk.HasMore, FollowingBytes: chunk.FollowingBytes}
			isLast := chunk.IsLast
			s.node.Loop.RunAfter(readTime, func() {
				if call.Acknowledge(); isLast {
					finish()
				}
			})
		})
	})
	return call
}

func (s *syntheticStore) waitForLists(calls ...*listCall) {
	require.True(s.t, s.RunUntil(10*time.Minute, func() bool {
		for len(calls) > 0 && calls[0].isDone {
			calls = calls[1:]
		}
		return len(calls) == 0
	}), "a list did not finish")
}

func (s *syntheticStore) runList(request ListRequest) *listCall {
	call := s.startList(request, time.Millisecond)
	s.waitForLists(call)
	return call
}

// measureList returns the duration of a list that must succeed.
func (s *syntheticStore) measureList(request ListRequest) time.Duration {
	call := s.runList(request)
	require.NoError(s.t, call.err)
	return call.endTime - call.startTime
}

func (s *syntheticStore) requireIdle() {
	a := s.gateway.admission
	statistics := s.gateway.GetStatistics()
	require.Zero(s.t, statistics.ListBytes)
	require.Zero(s.t, a.slots)
	require.Empty(s.t, s.gateway.starts.started)
	require.Zero(s.t, statistics.QueuedScans+statistics.RunningScans+len(a.memory.quotas)+a.holders.Len())
	require.LessOrEqual(s.t, statistics.PeakListBytes, a.options.ListMemoryBytes)
}
