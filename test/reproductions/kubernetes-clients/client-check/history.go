package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"math/rand/v2"
	"os"
	"slices"
	"sort"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"github.com/rovana-cloud/kshard/internal/base/keyspace"
)

func init() { scenarios["concurrent-history"] = checkConcurrentHistory }

var receiveLimit = grpc.MaxCallRecvMsgSize(1 << 30)

// keyVersion is a KeyValue with the checksum of its value. A tombstone has version 0.
type keyVersion struct {
	key                                         string
	modRevision, createRevision, version, lease int64
	checksum                                    uint32
}

func newKeyVersion(kv *mvccpb.KeyValue) keyVersion {
	if kv == nil {
		return keyVersion{}
	}
	return keyVersion{string(kv.Key), kv.ModRevision, kv.CreateRevision, kv.Version, kv.Lease, crc32.ChecksumIEEE(kv.Value)}
}

type change struct{ current, previous keyVersion }

// history holds the events of a watch of all keys. Writes, lists and other watches are compared with it.
type history struct {
	mutex    sync.RWMutex
	changes  []change
	versions map[string][]keyVersion
	// eventTimes, expiryTimes and isClientDelete are indexed by revision.
	eventTimes, expiryTimes map[int64]time.Time
	isClientDelete          map[int64]bool
	hasFailedDelete         map[string]bool
	failedWriteCounts       map[string]int

	revision, observedRevision, compactRevision, violationCount atomic.Int64

	countMutex sync.Mutex
	counts     map[string]int
}

func (h *history) addCount(name string, count int) {
	h.countMutex.Lock()
	defer h.countMutex.Unlock()
	h.counts[name[:min(len(name), 90)]] += count
}

// observeRevision records a revision below which no later call may be answered.
func (h *history) observeRevision(revision int64) {
	h.countMutex.Lock()
	defer h.countMutex.Unlock()
	h.observedRevision.Store(max(h.observedRevision.Load(), revision))
}

func (h *history) reportViolation(format string, arguments ...any) {
	if h.violationCount.Add(1) <= 15 {
		printLog("VIOLATION %.900s", fmt.Sprintf(format, arguments...))
	}
}

func (h *history) recordEvents(client *clientv3.Client, startRevision int64) {
	for response := range client.Watch(context.Background(), "\x00", clientv3.WithFromKey(), clientv3.WithRev(startRevision), clientv3.WithPrevKV(), clientv3.WithProgressNotify()) {
		checkSetup(response.Err(), "watch all keys")
		h.mutex.Lock()
		for _, event := range response.Events {
			next := change{newKeyVersion(event.Kv), newKeyVersion(event.PrevKv)}
			key, revision := next.current.key, next.current.modRevision
			if expected := h.findVersion(key, revision); expected != next.previous || revision <= h.revision.Load() {
				h.reportViolation("event %#v after revision %d, expected previous %#v", next, h.revision.Load(), expected)
			}
			h.changes, h.versions[key], h.eventTimes[revision] = append(h.changes, next), append(h.versions[key], next.current), time.Now()
			h.revision.Store(revision)
		}
		h.revision.Store(response.Header.Revision)
		h.mutex.Unlock()
	}
}

func (h *history) findVersion(key string, revision int64) keyVersion {
	versions := h.versions[key]
	count := sort.Search(len(versions), func(index int) bool { return versions[index].modRevision > revision })
	if count == 0 || versions[count-1].version == 0 {
		return keyVersion{}
	}
	return versions[count-1]
}

func (h *history) awaitRevision(revision int64) {
	if !waitUntil(90*time.Second, func() bool { return h.revision.Load() >= revision }) {
		reportResult(false, "a current watch of all keys", "revision %d instead of %d after 90 s", h.revision.Load(), revision)
	}
}

func (h *history) getChangesFrom(revision int64) []change {
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	return h.changes[sort.Search(len(h.changes), func(index int) bool { return h.changes[index].current.modRevision >= revision }):]
}

// selectRevision returns zero, or a revision near that of a change or of the compaction.
func (h *history) selectRevision() int64 {
	changes := h.getChangesFrom(0)
	if len(changes) == 0 || rand.IntN(3) == 0 {
		return 0
	}
	revision := changes[len(changes)-1-rand.IntN(min(len(changes), selectRandom(10, 1000, 5000, 20000, 1<<30)))].current.modRevision
	return max(selectRandom(revision, revision, revision, h.compactRevision.Load())+rand.Int64N(3)-1, 0)
}

func (h *history) runWriter(client *clientv3.Client, deadline time.Time, leases []clientv3.LeaseID) (writes []change) {
	for time.Now().Before(deadline) {
		key, value, ttl := generateKey(), generateValue(), selectRandom(0, 0, rand.IntN(len(leases)))
		put := clientv3.OpPut(key, string(value), clientv3.WithLease(leases[ttl]))
		operation, sendTime, minRevision := selectRandom(put, put, clientv3.OpDelete(key)), time.Now(), h.observedRevision.Load()
		ctx, cancel := context.WithTimeout(context.Background(), 30*time.Second)
		response, err := client.Txn(ctx).Then(clientv3.OpGet(key), operation, clientv3.OpGet(key)).Commit()
		cancel()
		h.mutex.Lock()
		if err != nil {
			h.hasFailedDelete[key] = h.hasFailedDelete[key] || operation.IsDelete()
			h.failedWriteCounts[key]++
			h.addCount("write: "+err.Error(), 1)
		} else if revision, previous := response.Header.Revision, response.Responses[0].GetResponseRange().Kvs; operation.IsPut() || len(previous) > 0 {
			write := change{keyVersion{key: key, modRevision: revision}, newKeyVersion(append(previous, nil)[0])}
			if h.isClientDelete[revision] = operation.IsDelete(); operation.IsPut() {
				write.current = newKeyVersion(response.Responses[2].GetResponseRange().Kvs[0])
				write.current.checksum, h.expiryTimes[revision] = crc32.ChecksumIEEE(value), sendTime.Add(time.Duration(ttl)*time.Second)
			}
			if writes = append(writes, write); revision <= minRevision {
				h.reportViolation("write at %d after one at %d", revision, minRevision)
			}
		}
		h.mutex.Unlock()
		if err == nil {
			if h.observeRevision(response.Header.Revision); response.Header.Revision < minRevision {
				h.reportViolation("Txn at %d after a response at %d", response.Header.Revision, minRevision)
			}
		}
		time.Sleep(rand.N(time.Duration(getParameter("WRITE_INTERVAL_MS", 10)) * time.Millisecond))
	}
	return writes
}

// readRange merges the chunks of a RangeStream if isStream is set.
func readRange(client *clientv3.Client, request *pb.RangeRequest, isStream bool) (*pb.RangeResponse, error) {
	ctx, cancel := context.WithTimeout(context.Background(), 40*time.Second)
	defer cancel()
	kv := pb.NewKVClient(client.ActiveConnection())
	if !isStream {
		return kv.Range(ctx, request, receiveLimit, grpc.WaitForReady(true))
	}
	stream, err := kv.RangeStream(ctx, request, receiveLimit, grpc.WaitForReady(true))
	merged := &pb.RangeResponse{}
	for err == nil {
		var chunk *pb.RangeStreamResponse
		if chunk, err = stream.Recv(); err == nil {
			proto.Merge(merged, chunk.RangeResponse)
		}
	}
	if errors.Is(err, io.EOF) {
		return merged, nil
	}
	return nil, err
}

func (h *history) checkList(client *clientv3.Client) {
	start, rangeEnd := generateRange()
	request := &pb.RangeRequest{Key: []byte(start), RangeEnd: []byte(rangeEnd), Revision: h.selectRevision(),
		Limit: selectRandom[int64](0, 1, 7, 64, 65, 66, 100, 500), KeysOnly: rand.IntN(4) == 0, CountOnly: rand.IntN(8) == 0}
	var actual []keyVersion
	var totalCounts []int64
	if rand.IntN(8) == 0 {
		request.Revision = h.observedRevision.Load() + rand.Int64N(3)
	}
	hasMore, isStream := true, rand.IntN(3) == 0
	for hasMore && len(totalCounts) < 20 {
		minRevision := max(h.observedRevision.Load(), h.revision.Load())
		response, err := readRange(client, request, isStream)
		if err != nil {
			if h.addCount("list: "+err.Error(), 1); strings.Contains(err.Error(), "future") && request.Revision <= minRevision ||
				strings.Contains(err.Error(), "compacted") && request.Revision >= h.compactRevision.Load() {
				h.reportViolation("%v: %v", request, err)
			}
			return
		}
		if hasMore = response.More; response.Header.Revision < minRevision || hasMore && int64(len(response.Kvs)) != request.Limit {
			h.reportViolation("%v: %d keys, header %d, minimum %d", request, len(response.Kvs), response.Header.Revision, minRevision)
		}
		h.observeRevision(response.Header.Revision)
		request.Revision, totalCounts = cmp.Or(request.Revision, response.Header.Revision), append(totalCounts, response.Count+int64(len(actual)))
		for _, kv := range response.Kvs {
			actual, request.Key = append(actual, newKeyVersion(kv)), []byte(string(kv.Key)+"\x00")
		}
	}
	h.awaitRevision(request.Revision)
	var expected []keyVersion
	h.mutex.RLock()
	for key := range h.versions {
		if !isInRange(key, start, rangeEnd) {
			continue
		}
		if version := h.findVersion(key, request.Revision); version.version > 0 {
			if request.KeysOnly {
				version.checksum = 0
			}
			expected = append(expected, version)
		}
	}
	h.mutex.RUnlock()
	slices.SortFunc(expected, func(a, b keyVersion) int { return cmp.Compare(a.key, b.key) })
	expectedCount := int64(len(expected))
	if hasMore || request.CountOnly {
		expected = expected[:min(len(expected), len(actual))]
	}
	if !slices.Equal(expected, actual) || slices.Min(totalCounts) != expectedCount || slices.Max(totalCounts) != expectedCount {
		h.reportViolation("list from %q, %v: counts %v, expected %d; %s", start, request, totalCounts, expectedCount, describeDifference(expected, actual))
	}
	h.addCount("pages", len(totalCounts))
}

func describeDifference[T comparable](expected, actual []T) string {
	index := 0
	for index < min(len(expected), len(actual)) && expected[index] == actual[index] {
		index++
	}
	return fmt.Sprintf("index %d: expected %#v of %d, got %#v of %d", index,
		expected[index:min(index+1, len(expected))], len(expected), actual[index:min(index+1, len(actual))], len(actual))
}

func (h *history) checkWatch(client *clientv3.Client) {
	start, rangeEnd := generateRange()
	startRevision, hasPrevious, filter := h.selectRevision(), rand.IntN(2) == 0, rand.IntN(6)
	if rand.IntN(8) == 0 {
		startRevision = h.observedRevision.Load() + rand.Int64N(selectRandom[int64](3, 100, 5000))
	}
	options := []clientv3.OpOption{clientv3.WithRange(rangeEnd), clientv3.WithRev(startRevision), clientv3.WithCreatedNotify()}
	if hasPrevious {
		options = append(options, clientv3.WithPrevKV())
	}
	if filter < 3 {
		options = append(options, []clientv3.OpOption{clientv3.WithFilterPut(), clientv3.WithFilterDelete(), clientv3.WithProgressNotify()}[filter])
	}
	isMatch := func(next change) bool {
		isPut := next.current.version > 0
		return isInRange(next.current.key, start, rangeEnd) && (filter != 0 || !isPut) && (filter != 1 || isPut)
	}
	hasMatch := func(first, last int64) bool {
		return slices.ContainsFunc(h.getChangesFrom(first), func(next change) bool { return next.current.modRevision <= last && isMatch(next) })
	}
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	var nextRevision atomic.Int64
	time.AfterFunc(rand.N(selectRandom(time.Second, time.Second, 20*time.Second)), func() {
		defer cancel()
		target, waitStart := h.revision.Load(), time.Now()
		if rand.IntN(3) > 0 && !waitUntil(45*time.Second, func() bool {
			return ctx.Err() != nil || nextRevision.Load() > 0 && !hasMatch(nextRevision.Load(), target)
		}) {
			h.reportViolation("watch [%q, %q) is before %d instead of %d after 45 s", start, rangeEnd, nextRevision.Load(), target)
		}
		h.addCount(fmt.Sprint("watches with a lag of about ", time.Since(waitStart).Truncate(4*time.Second)), 1)
	})
	var actual, expected []change
	// clientv3 resumes at resumeRevision, which precedes position after a response with events.
	position, resumeRevision, minRevision := int64(0), int64(0), h.observedRevision.Load()
	for response := range client.Watch(ctx, start, options...) {
		switch {
		case ctx.Err() != nil:
		case response.Err() != nil:
			if h.addCount("watch: "+response.Err().Error(), 1); cmp.Or(resumeRevision, minRevision, startRevision) >= h.compactRevision.Load() {
				h.reportViolation("watch [%q, %q) from %d at %d, compaction %d: %v", start, rangeEnd, startRevision, position, h.compactRevision.Load(), response.Err())
			}
			scope := keyspace.Layout{Prefix: "/registry"}.ParseScope(start)
			isScope := (scope.Type == start || scope.Namespace == start) && rangeEnd == clientv3.GetPrefixRangeEnd(start)
			h.mutex.RLock()
			isLiveKey := rangeEnd == "" && h.findVersion(start, cmp.Or(resumeRevision, minRevision, startRevision)-1).version > 0
			h.mutex.RUnlock()
			if (isScope || isLiveKey) && filter > 1 &&
				!hasMatch(cmp.Or(minRevision, nextRevision.Load()), h.compactRevision.Load()) {
				h.reportViolation("quiet watch of %q before %d has expired at compaction %d", start, nextRevision.Load(), response.CompactRevision)
			}
		case response.Created:
			if startRevision == 0 && response.Header.Revision < minRevision {
				h.reportViolation("watch created at %d after a write at %d", response.Header.Revision, minRevision)
			}
			if minRevision = 0; startRevision == 0 {
				startRevision, minRevision = response.Header.Revision+1, response.Header.Revision
			}
		default:
			if response.Header.Revision < resumeRevision-1 {
				h.reportViolation("watch [%q, %q): header %d after %d", start, rangeEnd, response.Header.Revision, position)
			}
			resumeRevision = response.Header.Revision + 1
			for _, event := range response.Events {
				resumeRevision = event.Kv.ModRevision + 1
				// clientv3 resumes a watch without a start revision at the revision of its created response.
				if event.Kv.ModRevision != minRevision {
					actual = append(actual, change{newKeyVersion(event.Kv), newKeyVersion(event.PrevKv)})
				}
			}
			position = max(position, response.Header.Revision)
			h.observeRevision(position)
		}
		nextRevision.Store(max(position+1, startRevision))
	}
	h.awaitRevision(position)
	for _, next := range h.getChangesFrom(startRevision) {
		if next.current.modRevision > position {
			break
		}
		if isMatch(next) {
			if !hasPrevious {
				next.previous = keyVersion{}
			}
			// As in etcd, an event at the compaction revision may lack its previous value.
			if index := len(expected); index < len(actual) && actual[index].previous.version == 0 && next.previous.version > 0 && next.current.modRevision <= h.compactRevision.Load() {
				h.addCount("events without a previous value", 1)
				next.previous = keyVersion{}
			}
			expected = append(expected, next)
		}
	}
	if !slices.Equal(expected, actual) {
		h.reportViolation("watch [%q, %q) from %d through %d, filter %d: %s", start, rangeEnd, startRevision, position, filter, describeDifference(expected, actual))
	}
	h.addCount("watches", 1)
	h.addCount("events", len(actual))
}

// checkEventCauses requires a write or an elapsed TTL for each event, and an event for each elapsed TTL.
func (h *history) checkEventCauses() {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for _, next := range h.changes {
		key, revision := next.current.key, next.current.modRevision
		if next.current.version == 0 && !h.isClientDelete[revision] && !h.hasFailedDelete[key] {
			if expiryTime, isKnown := h.expiryTimes[next.previous.modRevision]; isKnown {
				h.addCount(fmt.Sprint("expiries with a delay of about ", h.eventTimes[revision].Sub(expiryTime).Truncate(2*time.Second)), 1)
			}
			if next.previous.lease == 0 || h.eventTimes[revision].Before(h.expiryTimes[next.previous.modRevision]) {
				h.reportViolation("expiry %#v is %v early", next, h.expiryTimes[next.previous.modRevision].Sub(h.eventTimes[revision]))
			}
		}
		if _, isAcknowledged := h.expiryTimes[revision]; next.current.version > 0 && !isAcknowledged {
			if h.failedWriteCounts[key]--; h.failedWriteCounts[key] < 0 {
				h.reportViolation("no write for the event %#v", next)
			}
		}
		if next.current.lease != 0 && h.findVersion(key, 1<<62) == next.current {
			h.reportViolation("%#v has not expired", next.current)
		}
	}
}

func checkConcurrentHistory() {
	c := startTwoGatewayCluster("min_retention: 0s", "progress_notify_interval: 1s")
	h := &history{versions: map[string][]keyVersion{}, eventTimes: map[int64]time.Time{}, expiryTimes: map[int64]time.Time{},
		isClientDelete: map[int64]bool{}, hasFailedDelete: map[string]bool{}, failedWriteCounts: map[string]int{}, counts: map[string]int{}}
	endpoints := c.startProxy(os.Getenv("PROXY"), getEndpoint(4), getEndpoint(5))
	connect := func() *clientv3.Client { return newClient(endpoints...) }
	client, leases := connect(), []clientv3.LeaseID{0}
	for ttl := range int64(8) {
		lease, err := client.Grant(context.Background(), ttl+1)
		checkSetup(err, "grant a lease")
		leases = append(leases, lease.ID)
	}
	go h.recordEvents(connect(), 1)
	deadline := time.Now().Add(time.Duration(getParameter("DURATION_SECONDS", 90)) * time.Second)
	var group sync.WaitGroup
	runRepeatedly := func(action func()) {
		group.Go(func() {
			for time.Now().Before(deadline) {
				action()
			}
		})
	}
	group.Go(func() { h.addCount("moves", c.runMoves(deadline)) })
	group.Go(func() { h.addCount("faults", c.runFaults(deadline, 1, 2, 3, 4, 5)) })
	for index := range 8 {
		client := connect()
		group.Go(func() {
			for _, write := range h.runWriter(client, deadline, leases) {
				h.awaitRevision(write.current.modRevision)
				if changes := h.getChangesFrom(write.current.modRevision); len(changes) == 0 || changes[0] != write {
					h.reportViolation("no event for the write %#v", write)
				}
				h.addCount("writes", 1)
			}
		})
		runRepeatedly(func() { h.checkList(client) })
		for range getParameter("WATCHES_PER_STREAM", 12) {
			runRepeatedly(func() { h.checkWatch(client) })
		}
		if index%2 == 0 {
			runRepeatedly(func() {
				ctx, cancel := context.WithTimeout(context.Background(), rand.N(200*time.Millisecond))
				defer cancel()
				_ = client.RequestProgress(ctx)
				<-ctx.Done()
			})
		}
	}
	runRepeatedly(func() {
		revision := h.selectRevision()
		if time.Sleep(rand.N(time.Duration(getParameter("COMPACTION_INTERVAL_MS", 6000)) * time.Millisecond)); revision > h.compactRevision.Load() && revision < h.revision.Load() {
			h.compactRevision.Store(revision)
			_, _ = client.Compact(context.Background(), revision)
			h.addCount("compactions", 1)
		}
	})
	group.Wait()
	time.Sleep(12 * time.Second)
	h.checkEventCauses()
	for name, count := range h.counts {
		printLog("%8d %s", count, name)
	}
	reportResult(h.violationCount.Load() == 0, "no violation", "%d", h.violationCount.Load())
}
