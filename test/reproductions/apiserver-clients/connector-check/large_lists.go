package main

import (
	"context"
	cryptorand "crypto/rand"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"os"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/protobuf/proto"
)

const podPrefix = "/registry/pods/"

func init() { scenarios["large-lists"] = checkLargeLists }

type keyVersion struct {
	revision int64
	checksum uint32
	isLive   bool
}

// listModel has the acknowledged writes of one sequential writer.
type listModel struct {
	mutex        sync.Mutex
	keys         []string
	versions     [][]keyVersion
	lastRevision atomic.Int64
}

// writeKey ends the program at an unknown outcome, which only a fault of the writer's gateway may cause.
func (m *listModel) writeKey(client *clientv3.Client, index int) {
	value := make([]byte, selectRandom(10, 300, 3000, 8000))
	if rand.IntN(400) == 0 || index%3000 < 12 {
		value = make([]byte, rand.IntN(1_500_000))
	}
	_, _ = cryptorand.Read(value[:selectRandom(len(value), len(value)/50)])
	operation := clientv3.OpPut(m.keys[index], string(value))
	if rand.IntN(6) == 0 {
		operation = clientv3.OpDelete(m.keys[index])
	}
	response, err := client.Txn(context.Background()).Then(operation).Commit()
	if err != nil {
		reportResult(false, "successful writes", "%v", err)
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.versions[index] = append(m.versions[index], keyVersion{response.Header.Revision, crc32.ChecksumIEEE(value), operation.IsPut()})
	m.lastRevision.Store(response.Header.Revision)
}

func (m *listModel) checkPage(start string, revision, limit int64, isKeysOnly bool, page *pb.RangeResponse) {
	if !waitUntil(30*time.Second, func() bool { return m.lastRevision.Load() >= revision }) {
		reportResult(false, "a write within 30 s", "none above revision %d", revision)
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	var count int64
	for index := sort.SearchStrings(m.keys, start); index < len(m.keys); index++ {
		var expected keyVersion
		for _, version := range m.versions[index] {
			if version.revision <= revision {
				expected = version
			}
		}
		if !expected.isLive {
			continue
		}
		if count++; count > int64(len(page.Kvs)) {
			continue
		}
		if kv := page.Kvs[count-1]; string(kv.Key) != m.keys[index] || kv.ModRevision != expected.revision || !isKeysOnly && crc32.ChecksumIEEE(kv.Value) != expected.checksum {
			reportResult(false, fmt.Sprint(m.keys[index], expected), "%s at %d in a list at %d", kv.Key, kv.ModRevision, revision)
		}
	}
	if limit == 0 {
		limit = count
	}
	if page.Count != count || int64(len(page.Kvs)) != min(count, limit) || page.More != (count > limit) {
		reportResult(false, fmt.Sprintf("count %d with limit %d", count, limit), "count %d, %d keys, more %v", page.Count, len(page.Kvs), page.More)
	}
}

// readPage also requires the chunks that kube-apiserver 1.37 needs: it stops at the last key, so that chunk must have the header.
func readPage(client *clientv3.Client, start string, options []clientv3.OpOption) (*pb.RangeResponse, error) {
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	if rand.IntN(2) == 0 {
		response, err := client.Get(ctx, start, options...)
		return (*pb.RangeResponse)(response), err
	}
	chunks, err := client.GetStream(ctx, start, options...)
	if err != nil {
		return nil, err
	}
	page := &pb.RangeResponse{}
	for chunk := range chunks {
		if chunk.Err() != nil {
			return nil, fmt.Errorf("stream: %w", chunk.Err())
		}
		if size := proto.Size(chunk.RangeResponse); size > 4<<20 || page.Header != nil || len(chunk.Kvs) == 0 && len(page.Kvs) > 0 {
			reportResult(false, "non-empty chunks of up to 4 MiB", "%d bytes and %d keys after the header %v", size, len(chunk.Kvs), page.Header)
		}
		page.Kvs, page.Header, page.Count, page.More = append(page.Kvs, chunk.Kvs...), chunk.Header, chunk.Count, chunk.More
	}
	return page, nil
}

func (m *listModel) checkList(client *clientv3.Client) error {
	start, revision := selectRandom(podPrefix, selectRandom(m.keys...)), int64(0)
	limit, isKeysOnly := selectRandom[int64](0, 70, 100, 500, 500, 3000), rand.IntN(6) == 0
	for {
		options := []clientv3.OpOption{clientv3.WithRange(clientv3.GetPrefixRangeEnd(podPrefix)), clientv3.WithRev(revision), clientv3.WithLimit(limit)}
		if isKeysOnly {
			options = append(options, clientv3.WithKeysOnly())
		}
		page, err := readPage(client, start, options)
		if err != nil {
			return err
		}
		if revision == 0 {
			revision = page.Header.Revision
		}
		if m.checkPage(start, revision, limit, isKeysOnly, page); !page.More {
			return nil
		}
		if start = string(page.Kvs[len(page.Kvs)-1].Key) + "\x00"; rand.IntN(30) == 0 {
			start, limit = string(selectRandom(page.Kvs...).Key)+"\x00", 2*limit
		}
	}
}

// checkLargeLists compares lists of about 100 MB with a model, during moves and faults of the storage nodes.
func checkLargeLists() {
	c := startTwoGatewayCluster()
	endpoints, writer, m := c.startProxy(), newClient(getEndpoint(4)), &listModel{}
	for index := range getParameter("KEY_COUNT", 16000) {
		m.keys = append(m.keys, fmt.Sprint(podPrefix, selectRandom("", "a/", "a/", "ab/", "b/", fmt.Sprint("c", index%50, "/")), index))
	}
	slices.Sort(m.keys)
	m.versions = make([][]keyVersion, len(m.keys))
	var group sync.WaitGroup
	for first := range 16 {
		group.Go(func() {
			for index := first; index < len(m.keys); index += 16 {
				m.writeKey(writer, index)
			}
		})
	}
	group.Wait()
	var writerGroup sync.WaitGroup
	var isFinished atomic.Bool
	writerGroup.Go(func() {
		for ; !isFinished.Load(); time.Sleep(5 * time.Millisecond) {
			m.writeKey(writer, rand.IntN(len(m.keys)))
		}
	})
	var outcomes outcomeCounts
	deadline, faultyIDs := time.Now().Add(time.Duration(getParameter("DURATION_SECONDS", 120))*time.Second), []int{1, 2, 3}
	if os.Getenv("GATEWAY_FAULTS") == "1" {
		c.gatewayID, faultyIDs = 4, append(faultyIDs, 5, 5)
	}
	for range getParameter("READER_COUNT", 6) {
		group.Go(func() {
			for client := newClient(endpoints[:1+rand.IntN(len(endpoints))]...); time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
				outcomes.addOutcome("lists with error %v", m.checkList(client))
			}
		})
	}
	group.Go(func() { printLog("%d placement commands", c.runMoves(deadline)) })
	printLog("%d faults", c.runFaults(deadline, faultyIDs...))
	group.Wait()
	isFinished.Store(true)
	writerGroup.Wait()
	outcomes.printOutcomes()
	c.printProxyErrors()
	delete(outcomes.counts, "lists with error <nil>")
	reportResult(len(outcomes.counts) == 0 || len(faultyIDs) > 3, "exact lists, which fail only with their gateway", "%d kinds of error", len(outcomes.counts))
}
