// Command history-audit writes keys, records one watch of the whole key space, and compares reads and
// replays at random past revisions with that record. It stops at SIGTERM, and exits with status 1 after a violation.
package main

import (
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"log"
	"math/rand/v2"
	"os"
	"os/signal"
	"slices"
	"sort"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
)

const markerKey = "/marker"

var (
	keyPrefixes = []string{
		"/registry/pods/a/", "/registry/pods/m/", "/registry/pods/z/", "/registry/events/a/", "/registry/leases/a/", "/registry/secrets/a/",
		"/registry/example.com/things/a/", "/registry/minions/", "/outside/", "compact", "/registry/secrets/quiet/",
	}
	spanPrefixes = append([]string{"/registry/", "/registry/pods/", "/registry/e", "/registry/secrets", "/", "/registry/pods/a/1"}, keyPrefixes...)
)

// change is one event. current and previous are results of formatVersion.
type change struct {
	revision               int64
	key, current, previous string
}

type auditor struct {
	client                                               *clientv3.Client
	compactRevision                                      atomic.Int64
	violationCount, readCount, replayCount, expiredCount atomic.Int64
	// mutex guards the fields below.
	mutex        sync.Mutex
	changes      []change
	acknowledged []change
}

func formatVersion(pair *mvccpb.KeyValue) string {
	if pair == nil || pair.Version == 0 {
		return ""
	}
	return fmt.Sprint(crc32.ChecksumIEEE(pair.Value), " ", string(pair.Key), " ", pair.CreateRevision, pair.ModRevision, pair.Version, pair.Lease)
}

func convertEvent(event *clientv3.Event) change {
	return change{event.Kv.ModRevision, string(event.Kv.Key), formatVersion(event.Kv), formatVersion(event.PrevKv)}
}

func (a *auditor) reportViolation(format string, arguments ...any) {
	if a.violationCount.Add(1) <= 20 {
		log.Printf("VIOLATION %.600s", fmt.Sprintf(format, arguments...))
	}
}

func (a *auditor) listChanges() []change {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.changes
}

func (a *auditor) recordChanges() {
	latest, lastRevision := map[string]string{}, int64(0)
	for response := range a.client.Watch(context.Background(), "\x00", clientv3.WithFromKey(), clientv3.WithRev(1), clientv3.WithPrevKV()) {
		for _, event := range response.Events {
			next := convertEvent(event)
			if next.revision <= lastRevision || next.previous != latest[next.key] {
				a.reportViolation("event %v follows revision %d and version %q", next, lastRevision, latest[next.key])
			}
			latest[next.key], lastRevision = next.current, next.revision
			a.mutex.Lock()
			a.changes = append(a.changes, next)
			a.mutex.Unlock()
		}
	}
	a.reportViolation("the recording watch ended after revision %d", lastRevision)
}

func (a *auditor) writeKey(ctx context.Context) {
	key := fmt.Sprint(keyPrefixes[rand.N(rand.N(rand.N(len(keyPrefixes))+1)+1)], rand.N(rand.N(300)+1))
	if rand.N(4) == 0 {
		if response, err := a.client.Delete(ctx, key); err == nil && response.Deleted == 1 {
			a.addAcknowledgement(change{revision: response.Header.Revision, key: key})
		}
		return
	}
	value, options := make([]byte, 8<<rand.N(rand.N(rand.N(17)+1)+1)), []clientv3.OpOption{clientv3.WithPrevKV()}
	for index := range value {
		value[index] = byte(rand.Uint32())
	}
	if rand.N(5) == 0 {
		if lease, err := a.client.Grant(ctx, 1+rand.N[int64](90)); err == nil {
			options = append(options, clientv3.WithLease(lease.ID))
		}
	}
	if response, err := a.client.Put(ctx, key, string(value), options...); err == nil {
		a.addAcknowledgement(change{response.Header.Revision, key, fmt.Sprint(crc32.ChecksumIEEE(value)), formatVersion(response.PrevKv)})
	} else if errors.Is(err, rpctypes.ErrLeaseNotFound) {
		a.reportViolation("a granted lease was not found")
	}
}

func (a *auditor) addAcknowledgement(write change) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.acknowledged = append(a.acknowledged, write)
}

func findIndex(changes []change, revision int64) int {
	return sort.Search(len(changes), func(index int) bool { return changes[index].revision >= revision })
}

func (a *auditor) checkExpiry(err error, prefix string, revision int64) {
	if errors.Is(err, rpctypes.ErrFutureRev) || errors.Is(err, rpctypes.ErrCompacted) && revision >= a.compactRevision.Load() {
		a.reportViolation("prefix %q at revision %d: %v", prefix, revision, err)
	} else if errors.Is(err, rpctypes.ErrCompacted) {
		a.expiredCount.Add(1)
	}
}

func (a *auditor) auditRead(ctx context.Context) {
	changes, prefix := a.listChanges(), spanPrefixes[rand.N(len(spanPrefixes))]
	changes = changes[:len(changes)-rand.N(rand.N(len(changes))+1)]
	revision, expected := changes[len(changes)-1].revision, map[string]string{}
	response, err := a.client.Get(ctx, prefix, clientv3.WithPrefix(), clientv3.WithRev(revision))
	if a.checkExpiry(err, prefix, revision); err != nil {
		return
	}
	for _, next := range changes {
		if next.current == "" {
			delete(expected, next.key)
		} else if strings.HasPrefix(next.key, prefix) {
			expected[next.key] = next.current
		}
	}
	isDifferent := func(pair *mvccpb.KeyValue) bool { return formatVersion(pair) != expected[string(pair.Key)] }
	if a.readCount.Add(1); len(response.Kvs) != len(expected) || int(response.Count) != len(expected) || slices.ContainsFunc(response.Kvs, isDifferent) {
		a.reportViolation("list of %q at revision %d differs: %d keys, count %d, expected %d", prefix, revision, len(response.Kvs), response.Count, len(expected))
	}
}

func (a *auditor) auditReplay(ctx context.Context) {
	changes, start := a.listChanges(), spanPrefixes[rand.N(len(spanPrefixes))]
	end, options := clientv3.GetPrefixRangeEnd(start), []clientv3.OpOption{clientv3.WithPrefix()}
	if rand.N(4) == 0 {
		start = changes[rand.N(len(changes))].key
		end, options = start+"\x00", nil
	}
	changes = changes[rand.N(len(changes)):]
	revision := changes[0].revision
	expected := slices.DeleteFunc(slices.Clone(changes), func(next change) bool { return next.key < start || next.key >= end })
	if expected = expected[:min(len(expected), 300)]; len(expected) == 0 {
		return
	}
	for response := range a.client.Watch(clientv3.WithRequireLeader(ctx), start, append(options, clientv3.WithRev(revision), clientv3.WithPrevKV())...) {
		a.checkExpiry(response.Err(), start, revision-1)
		for _, event := range response.Events {
			if actual := convertEvent(event); actual != expected[0] {
				a.reportViolation("watch of %q from revision %d: got %v, expected %v", start, revision, actual, expected[0])
				return
			}
			if expected = expected[1:]; len(expected) == 0 {
				a.replayCount.Add(1)
				return
			}
		}
	}
}

func (a *auditor) compactHistory(ctx context.Context) {
	changes := a.listChanges()
	changes = changes[findIndex(changes, a.compactRevision.Load()):]
	a.compactRevision.Store(changes[len(changes)/5].revision)
	_, _ = a.client.Compact(ctx, a.compactRevision.Load()) // A failed call may still take effect.
}

func (a *auditor) putMarker() (revision int64) {
	for range 6 {
		ctx, cancel := context.WithTimeout(context.Background(), 10*time.Second)
		response, err := a.client.Put(ctx, markerKey, "")
		for ; err == nil && ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
			if changes := a.listChanges(); findIndex(changes, response.Header.Revision) < len(changes) {
				cancel()
				return response.Header.Revision
			}
		}
		cancel()
	}
	log.Fatalf("VIOLATION: no event of key %q within 60 s", markerKey)
	return 0
}

func main() {
	// Endpoints of future gateways must be dialled soon after those start.
	parameters := grpc.ConnectParams{Backoff: backoff.Config{BaseDelay: time.Second, Multiplier: 1, MaxDelay: time.Second}, MinConnectTimeout: 5 * time.Second}
	client, err := clientv3.New(clientv3.Config{Endpoints: strings.Split(os.Args[1], ","), DialOptions: []grpc.DialOption{grpc.WithConnectParams(parameters)}})
	if err != nil {
		log.Fatal(err)
	}
	a := &auditor{client: client}
	go a.recordChanges()
	a.putMarker()
	running, stop := signal.NotifyContext(context.Background(), syscall.SIGTERM)
	var workers sync.WaitGroup
	startWorker := func(interval time.Duration, runStep func(context.Context)) {
		workers.Go(func() {
			for ; running.Err() == nil; time.Sleep(interval) {
				ctx, cancel := context.WithTimeout(running, 25*time.Second)
				runStep(ctx)
				cancel()
			}
		})
	}
	for range 8 {
		startWorker(40*time.Millisecond, a.writeKey)
	}
	startWorker(60*time.Millisecond, a.auditRead)
	startWorker(60*time.Millisecond, a.auditReplay)
	startWorker(15*time.Second, a.compactHistory)
	workers.Wait()
	stop()
	a.putMarker()
	changes := a.listChanges()
	for _, write := range a.acknowledged {
		event := changes[findIndex(changes, write.revision)]
		if event.revision != write.revision || event.key != write.key || strings.Split(event.current, " ")[0] != write.current || write.current != "" && event.previous != write.previous {
			a.reportViolation("acknowledged write %v has the event %v", write, event)
		}
	}
	log.Printf("%d events, %d acknowledged writes, %d lists, %d replays, %d expiries, %d violations",
		len(changes), len(a.acknowledged), a.readCount.Load(), a.replayCount.Load(), a.expiredCount.Load(), a.violationCount.Load())
	os.Exit(int(min(a.violationCount.Load(), 1)))
}
