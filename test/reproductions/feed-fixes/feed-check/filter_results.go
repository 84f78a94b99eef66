package main

import (
	"context"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
)

func init() { scenarios["filter-results"] = checkFilterResults }

type eventSummary struct {
	key                        string
	revision, previousRevision int64
	checksum                   uint32
	isDelete                   bool
}

// watchRecord holds the events of one watch. Bit 0 of filters is NOPUT, and bit 1 is NODELETE.
type watchRecord struct {
	key, rangeEnd          string
	filters                int
	startRevision, through int64
	events                 []eventSummary
}

func (r *watchRecord) recordEvents(ctx context.Context, client *clientv3.Client) {
	options := []clientv3.OpOption{clientv3.WithRange(r.rangeEnd), clientv3.WithRev(r.startRevision), clientv3.WithPrevKV(), clientv3.WithProgressNotify()}
	for bit, option := range []clientv3.OpOption{clientv3.WithFilterPut(), clientv3.WithFilterDelete()} {
		if r.filters>>bit&1 == 1 {
			options = append(options, option)
		}
	}
	for response := range client.Watch(ctx, r.key, options...) {
		if response.Err() != nil && ctx.Err() == nil {
			reportResult(false, "no watch fails", "%v", response.Err())
		}
		if response.IsProgressNotify() {
			r.through = max(r.through, response.Header.Revision)
		}
		for _, event := range response.Events {
			summary := eventSummary{key: string(event.Kv.Key), revision: event.Kv.ModRevision, checksum: crc32.ChecksumIEEE(event.Kv.Value), isDelete: event.Type == clientv3.EventTypeDelete}
			if event.PrevKv != nil {
				summary.previousRevision = event.PrevKv.ModRevision
			}
			r.events, r.through = append(r.events, summary), max(r.through, summary.revision)
		}
	}
}

// checkFilterResults compares short filtered watches during moves and faults with a final replay, and that with the acknowledged puts.
func checkFilterResults() {
	c := startTwoGatewayCluster("balancer: false")
	client, deadline := newClient(getEndpoint(4), getEndpoint(5)), time.Now().Add(90*time.Second)
	ctx, cancel := context.WithDeadline(context.Background(), deadline)
	defer cancel()
	var lastRevision atomic.Int64
	var keysByRevision sync.Map
	recordsByWorker := make([][]*watchRecord, 300)
	runInParallel(len(recordsByWorker), len(recordsByWorker), func(worker int) {
		for ctx.Err() == nil {
			switch {
			case worker == 0:
				printLog("%d moves", c.runMoves(deadline))
				return
			case worker == 1:
				printLog("%d faults", c.runFaults(deadline, 1, 2, 3, 4))
				return
			case worker < 12:
				key := generateKey()
				if response, err := client.Put(ctx, key, string(generateValue())); err == nil {
					keysByRevision.Store(response.Header.Revision, key)
					lastRevision.Store(response.Header.Revision)
				}
				if rand.IntN(2000) == 0 {
					_, _ = client.Delete(ctx, selectRandom(typePrefixes...), clientv3.WithPrefix())
				}
				_, _ = client.Delete(ctx, generateKey())
			default:
				record := &watchRecord{filters: rand.IntN(4), startRevision: max(1, lastRevision.Load()-selectRandom[int64](0, 100, 10000))}
				record.key, record.rangeEnd = generateRange()
				watchContext, cancelWatch := context.WithTimeout(ctx, rand.N(15*time.Second))
				record.recordEvents(watchContext, client)
				cancelWatch()
				recordsByWorker[worker] = append(recordsByWorker[worker], record)
			}
		}
	})
	replayContext, cancelReplay := context.WithTimeout(context.Background(), 50*time.Second)
	defer cancelReplay()
	history := &watchRecord{key: "\x00", rangeEnd: "\x00", startRevision: 1}
	history.recordEvents(replayContext, client)
	for _, event := range history.events {
		keysByRevision.CompareAndDelete(event.revision, event.key)
	}
	for revision, key := range keysByRevision.Range {
		if number, _ := revision.(int64); number <= history.through {
			reportResult(false, "the replay has each acknowledged put", "no event of %q at %d", key, revision)
		}
	}
	records, eventCount := slices.Concat(recordsByWorker...), 0
	for _, r := range records {
		var expected []eventSummary
		for _, event := range history.events {
			isFiltered := event.isDelete && r.filters&2 != 0 || !event.isDelete && r.filters&1 != 0
			if event.revision >= r.startRevision && event.revision <= r.through && !isFiltered && isInRange(event.key, r.key, r.rangeEnd) {
				expected = append(expected, event)
			}
		}
		r.events = slices.DeleteFunc(r.events, func(event eventSummary) bool { return event.revision > history.through })
		if eventCount += len(expected); !slices.Equal(expected, r.events) {
			reportResult(false, fmt.Sprint(len(expected), " events"), "%d for %q to %q, filters %d", len(r.events), r.key, r.rangeEnd, r.filters)
		}
	}
	reportResult(eventCount > 0, "equal events", "%d in %d watches, through revision %d of %d", eventCount, len(records), history.through, lastRevision.Load())
}
