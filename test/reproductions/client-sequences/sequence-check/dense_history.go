package main

import (
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"math/rand/v2"
	"slices"
	"sort"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
)

func init() { scenarios["dense-history"] = checkDenseHistory }

// The linked files define these for other programs.
var _ = []any{readWatchMetrics, generateRange, isInRange, (*cluster).runMoves}

// keyVersion has version 0 for a delete.
type keyVersion struct {
	modRevision, createRevision, version int64
	checksum                             uint32
}

// keyHistory is locked during each write, so a reader that locks it sees every write that its response can contain.
type keyHistory struct {
	sync.Mutex
	versions []keyVersion
}

func (h *keyHistory) getVersion(revision int64) keyVersion {
	h.Lock()
	defer h.Unlock()
	index := sort.Search(len(h.versions), func(index int) bool { return h.versions[index].modRevision > revision })
	if index == 0 || h.versions[index-1].version == 0 {
		return keyVersion{}
	}
	return h.versions[index-1]
}

func convertVersion(kv *mvccpb.KeyValue) keyVersion {
	return keyVersion{kv.GetModRevision(), kv.GetCreateRevision(), kv.GetVersion(), crc32.ChecksumIEEE(kv.GetValue())}
}

// denseModel derives the expected state from the responses to the writes alone.
type denseModel struct {
	keys                                          []string
	histories                                     []keyHistory
	lastRevision, compactRevision                 atomic.Int64
	writeCount, pageCount, eventCount, errorCount atomic.Int64
}

func (m *denseModel) writeKey(client *clientv3.Client, index int, isDelete bool) {
	history, key := &m.histories[index], m.keys[index]
	history.Lock()
	defer history.Unlock()
	var previous keyVersion
	if count := len(history.versions); count > 0 && history.versions[count-1].version > 0 {
		previous = history.versions[count-1]
	} else if isDelete {
		return
	}
	value, operation := generateValue(), clientv3.OpDelete(key, clientv3.WithPrevKV())
	if !isDelete {
		operation = clientv3.OpPut(key, string(value))
	}
	response, err := client.Txn(context.Background()).If(clientv3.Compare(clientv3.ModRevision(key), "=", previous.modRevision)).Then(operation).Commit()
	checkSetup(err, "write "+key)
	if !response.Succeeded || isDelete && convertVersion(response.Responses[0].GetResponseDeleteRange().PrevKvs[0]) != previous {
		reportResult(false, "a successful write", "%q after %v: %v", key, previous, response)
	}
	next := keyVersion{modRevision: response.Header.Revision}
	if !isDelete {
		next.createRevision, next.version, next.checksum = previous.createRevision, previous.version+1, crc32.ChecksumIEEE(value)
		if previous.version == 0 {
			next.createRevision = next.modRevision
		}
	}
	history.versions = append(history.versions, next)
	m.lastRevision.Store(next.modRevision)
	m.writeCount.Add(1)
}

// selectRange returns the bounds of a random range, and the indexes of its keys.
func (m *denseModel) selectRange() (start, end string, first, last int) {
	index := rand.IntN(len(m.keys))
	start = m.keys[index]
	switch rand.IntN(6) {
	case 0:
		end = start + "\x00"
	case 1, 2:
		end = m.keys[min(index+rand.IntN(20000), len(m.keys)-1)] + "\x00"
	default:
		start = start[:selectRandom(10, 15, 15, 19, 19, 19, 21)]
		end = clientv3.GetPrefixRangeEnd(start)
	}
	return start, end, sort.SearchStrings(m.keys, start), sort.SearchStrings(m.keys, end)
}

func (m *denseModel) selectRevision() int64 {
	compacted, last := m.compactRevision.Load(), m.lastRevision.Load()
	return max(selectRandom(compacted, last, last-rand.Int64N(3000), last-rand.Int64N(300000), compacted+rand.Int64N(max(last-compacted, 1))), 1)
}

func readRange(client pb.KVClient, request *pb.RangeRequest, isStream bool) (*pb.RangeResponse, error) {
	if !isStream {
		return client.Range(context.Background(), request, grpc.MaxCallRecvMsgSize(1<<30))
	}
	stream, err := client.RangeStream(context.Background(), request, grpc.MaxCallRecvMsgSize(1<<30))
	merged := &pb.RangeResponse{}
	for err == nil {
		var chunk *pb.RangeStreamResponse
		if chunk, err = stream.Recv(); err == nil {
			merged, chunk.RangeResponse.Kvs = chunk.RangeResponse, slices.Concat(merged.Kvs, chunk.RangeResponse.Kvs)
		}
	}
	if errors.Is(err, io.EOF) {
		err = nil
	}
	return merged, err
}

func (m *denseModel) checkList(clients []pb.KVClient) {
	start, end, first, last := m.selectRange()
	request := &pb.RangeRequest{Key: []byte(start), RangeEnd: []byte(end), Revision: selectRandom(0, m.selectRevision()),
		Limit: selectRandom(0, 65, 100, 500, 1+rand.Int64N(5000)), KeysOnly: rand.IntN(3) == 0, CountOnly: rand.IntN(3) == 0}
	isStream, minRevision, clientCount := rand.IntN(5) == 0, m.lastRevision.Load(), 1+rand.IntN(2)
	var expected []int
	for page := 0; page < 40; page++ {
		response, err := readRange(clients[rand.IntN(clientCount)], request, isStream)
		if errors.Is(err, rpctypes.ErrGRPCCompacted) && request.Revision >= m.compactRevision.Load() {
			reportResult(false, "a retained revision", "%v is compacted", request)
		} else if err != nil {
			m.errorCount.Add(1)
			return
		}
		if page == 0 {
			if request.Revision == 0 {
				request.Revision = response.Header.Revision
			}
			for index := first; index < last; index++ {
				if m.histories[index].getVersion(request.Revision).version > 0 {
					expected = append(expected, index)
				}
			}
		}
		pageSize := len(expected)
		if request.CountOnly {
			pageSize = 0
		} else if request.Limit > 0 {
			pageSize = min(pageSize, int(request.Limit))
		}
		if response.Count != int64(len(expected)) || len(response.Kvs) != pageSize || response.Header.Revision < minRevision ||
			response.More != (!request.CountOnly && pageSize < len(expected)) {
			reportResult(false, fmt.Sprint("count ", len(expected)), "%v, page %d: count %d, %d keys", request, page, response.Count, len(response.Kvs))
		}
		for index, kv := range response.Kvs {
			version := m.histories[expected[index]].getVersion(request.Revision)
			if request.KeysOnly {
				version.checksum = 0
			}
			if key := m.keys[expected[index]]; key != string(kv.Key) || version != convertVersion(kv) {
				reportResult(false, fmt.Sprint(key, version), "%v, page %d: %q %v", request, page, kv.Key, convertVersion(kv))
			}
		}
		if m.pageCount.Add(1); !response.More {
			return
		}
		if rand.IntN(10) > 0 { // Otherwise the page is repeated.
			request.Key, expected = []byte(m.keys[expected[pageSize-1]]+"\x00"), expected[pageSize:]
		}
		if rand.IntN(15) == 0 {
			request.Limit = selectRandom(request.Limit*2, request.Limit/2+1)
		}
	}
}

// checkWatch compares a replay with the model through its first progress response.
func (m *denseModel) checkWatch(client *clientv3.Client) {
	start, end, first, last := m.selectRange()
	ctx, cancel := context.WithTimeout(context.Background(), 90*time.Second)
	defer cancel()
	watcher, startRevision := clientv3.NewWatcher(client), m.selectRevision()
	defer func() { _ = watcher.Close() }()
	responses := watcher.Watch(ctx, start, clientv3.WithRange(end), clientv3.WithRev(startRevision), clientv3.WithPrevKV())
	go func() {
		for ; ctx.Err() == nil; time.Sleep(200 * time.Millisecond) {
			_ = watcher.RequestProgress(ctx)
		}
	}()
	countChanges := func(after, through int64) (count int) {
		for index := first; index < last; index++ {
			m.histories[index].Lock()
			for _, version := range m.histories[index].versions {
				if version.modRevision > after && version.modRevision <= through {
					count++
				}
			}
			m.histories[index].Unlock()
		}
		return count
	}
	position, eventCount := startRevision-1, 0
	for response := range responses {
		if response.CompactRevision > 0 {
			if (len(start) == 15 || len(start) == 19) && countChanges(position, m.compactRevision.Load()) == 0 {
				reportResult(false, "no expiry", "%q expired at %d", start, position)
			}
			break
		}
		for _, event := range response.Events {
			history, revision, got := &m.histories[sort.SearchStrings(m.keys, string(event.Kv.Key))], event.Kv.ModRevision, convertVersion(event.Kv)
			if event.Type == mvccpb.Event_DELETE {
				got = keyVersion{}
			}
			if revision <= position || history.getVersion(revision) != got || history.getVersion(revision-1) != convertVersion(event.PrevKv) {
				reportResult(false, "an event of the model", "%q at %d after %d", event.Kv.Key, revision, position)
			}
			position = revision
			eventCount++
		}
		if response.IsProgressNotify() {
			position = response.Header.Revision
			break
		}
	}
	if expectedCount := countChanges(startRevision-1, position); expectedCount != eventCount || ctx.Err() != nil {
		reportResult(false, fmt.Sprint(expectedCount, " events"), "%d for [%q, %q) from %d to %d, error %v", eventCount, start, end, startRevision, position, ctx.Err())
	}
	m.eventCount.Add(int64(eventCount))
}

func checkDenseHistory() {
	c, m := startTwoGatewayCluster("min_retention: 0s"), &denseModel{}
	for _, typeName := range []string{"jobs", "pods"} {
		for namespace, count := range []int{20000, 3, 100, 4096, 9000, 1, 500} {
			for index := range count {
				m.keys = append(m.keys, fmt.Sprintf("/registry/%s/ns%d/%05d", typeName, namespace, index))
			}
		}
	}
	m.histories = make([]keyHistory, len(m.keys))
	writer, watchClient := newClient(getEndpoint(4)), newClient(getEndpoint(4), getEndpoint(5))
	readers := []pb.KVClient{pb.NewKVClient(newClient(getEndpoint(4)).ActiveConnection()), pb.NewKVClient(watchClient.ActiveConnection())}
	m.writeKey(writer, 0, false)
	m.compactRevision.Store(m.lastRevision.Load())
	deadline := time.Now().Add(time.Duration(getParameter("DURATION_SECONDS", 120)) * time.Second)
	var group sync.WaitGroup
	repeatStep := func(workerCount int, step func()) {
		for range workerCount {
			group.Go(func() {
				for time.Now().Before(deadline) {
					step()
				}
			})
		}
	}
	repeatStep(2, func() {
		first, width, deletePercent := rand.IntN(len(m.keys)), selectRandom(20, 300, 5000, 12000, 12000, len(m.keys)), selectRandom(0, 0, 50, 50, 99, 100)
		runInParallel(64, 12000, func(index int) {
			m.writeKey(writer, (first+index*7919%width)%len(m.keys), rand.IntN(100) < deletePercent)
		})
	})
	repeatStep(4, func() { m.checkList(readers) })
	repeatStep(4, func() { m.checkWatch(watchClient) })
	repeatStep(1, func() {
		revision := m.lastRevision.Load()
		time.Sleep(rand.N(15 * time.Second))
		m.compactRevision.Store(revision)
		_, _ = writer.Compact(context.Background(), revision)
	})
	moveCount := 0
	repeatStep(1, func() {
		time.Sleep(rand.N(3 * time.Second))
		key := selectRandom(m.keys...)
		if _, err := c.runAdminCommand(selectRandom([]string{"move", key[:selectRandom(15, 19)], "--to", strconv.Itoa(1 + rand.IntN(shardCount))},
			[]string{"split", key[:15], "--parts", strconv.Itoa(2 + rand.IntN(5))}, []string{"split", key[:15], "--at-key", key})...); err == nil {
			moveCount++
		}
	})
	faultCount := c.runFaults(deadline, 1, 2, 3, 5)
	group.Wait()
	reportResult(true, "no difference", "none in %d writes, %d pages (%d failed) and %d events, with %d moves and %d faults",
		m.writeCount.Load(), m.pageCount.Load(), m.errorCount.Load(), m.eventCount.Load(), moveCount, faultCount)
}

// runInParallel calls step once for each index below stepCount.
func runInParallel(workerCount, stepCount int, step func(index int)) {
	var group sync.WaitGroup
	var startedCount atomic.Int64
	for range workerCount {
		group.Go(func() {
			for index := int(startedCount.Add(1)) - 1; index < stepCount; index = int(startedCount.Add(1)) - 1 {
				step(index)
			}
		})
	}
	group.Wait()
}
