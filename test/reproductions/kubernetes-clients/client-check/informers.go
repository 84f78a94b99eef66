package main

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"sync/atomic"
	"syscall"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
)

func init() { scenarios["informers-across-recoveries"] = checkInformersAcrossRecoveries }

func indexVersions(keyValues []*mvccpb.KeyValue) map[string]keyVersion {
	versions := map[string]keyVersion{}
	for _, kv := range keyValues {
		versions[string(kv.Key)] = newKeyVersion(kv)
	}
	return versions
}

// runInformer lists and watches a range until the watch ends. It compares its copy with each previous value, and with
// a list at each progress revision. verifiedTime receives the Unix time of each such comparison.
func (h *history) runInformer(client *clientv3.Client, start, rangeEnd string, verifiedTime *atomic.Int64) {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	list, err := client.Get(ctx, start, clientv3.WithRange(rangeEnd))
	if err != nil {
		time.Sleep(100 * time.Millisecond)
		return
	}
	versions := indexVersions(list.Kvs)
	time.Sleep(selectRandom(0, 0, rand.N(8*time.Second)))
	for response := range client.Watch(ctx, start, clientv3.WithRange(rangeEnd), clientv3.WithRev(list.Header.Revision+1), clientv3.WithPrevKV(), clientv3.WithProgressNotify()) {
		if response.Err() != nil {
			h.addCount(response.Err().Error(), 1)
			return
		}
		h.addCount("events", len(response.Events))
		for _, event := range response.Events {
			current := newKeyVersion(event.Kv)
			if previous := newKeyVersion(event.PrevKv); previous != versions[current.key] {
				h.reportViolation("list at %d: event %#v follows %#v, expected %#v", list.Header.Revision, current, previous, versions[current.key])
				return
			}
			if versions[current.key] = current; current.version == 0 {
				delete(versions, current.key)
			}
		}
		if !response.IsProgressNotify() {
			continue
		}
		if pinned, err := client.Get(ctx, start, clientv3.WithRange(rangeEnd), clientv3.WithRev(response.Header.Revision)); err == nil {
			if !maps.Equal(versions, indexVersions(pinned.Kvs)) {
				h.reportViolation("[%q, %q) from %d differs from a list at %d", start, rangeEnd, list.Header.Revision, response.Header.Revision)
				return
			}
			verifiedTime.Store(time.Now().Unix())
			h.addCount("comparisons", 1)
		}
	}
}

func checkInformersAcrossRecoveries() {
	storage, gateway, coordinator := nodeOptions{"storage", 512}, nodeOptions{"gateway", 512}, nodeOptions{"coordinator", 256}
	c := startCluster(3, []nodeOptions{storage, storage, storage, gateway, gateway, coordinator, coordinator, coordinator}, "progress_notify_interval: 1s")
	h := &history{counts: map[string]int{}}
	peakMiB := c.nodes[5].monitorMemory(2048)
	ctx, stopWrites := context.WithCancel(context.Background())
	verifiedTimes := make([]atomic.Int64, 90)
	for index := range verifiedTimes {
		client := newClient([][]string{{getEndpoint(4)}, {getEndpoint(5)}, {getEndpoint(4), getEndpoint(5)}}[index%3]...)
		go func() {
			for start, rangeEnd := generateRange(); ; {
				h.runInformer(client, start, rangeEnd, &verifiedTimes[index])
			}
		}()
		go func() {
			for ; ctx.Err() == nil; time.Sleep(rand.N(time.Second)) {
				_, _ = client.Do(ctx, selectRandom(clientv3.OpPut(generateKey(), fmt.Sprint(rand.Int())), clientv3.OpDelete(generateKey())))
			}
		}()
	}
	for deadline := time.Now().Add(time.Duration(getParameter("DURATION_SECONDS", 120)) * time.Second); time.Now().Before(deadline); {
		c.runMoves(time.Now().Add(3 * time.Second))
		_, err := c.runAdminCommand("status", "--wait-until-safe=50s")
		checkSetup(err, "wait for all replicas")
		_, err = c.runAdminCommand("backup", c.getPath("backup"))
		checkSetup(err, "take a backup")
		shards, flags := c.readStatus().Shards, selectRandom(nil, nil, []string{"--empty"}, []string{"--backup", c.getPath("backup")}, []string{"--backup", c.getPath("backup")})
		c.nodes[1].killAndWait()
		time.Sleep(2 * time.Second)
		if c.replaceDisks(2, 3); flags == nil {
			c.startNode(1)
		} else {
			c.replaceDisks(1)
		}
		signal, delay := selectRandom(syscall.SIGSTOP, syscall.SIGKILL, syscall.SIGCONT), rand.N(6*time.Second)
		printLog("recovering %d shards with %v; gateway 4: %v", len(shards), flags, signal)
		faultDone := make(chan struct{})
		time.AfterFunc(delay, func() {
			defer close(faultDone)
			c.nodes[4].sendSignal(signal)
			time.Sleep(time.Second + rand.N(5*time.Second))
			if c.nodes[4].sendSignal(syscall.SIGCONT); signal == syscall.SIGKILL {
				c.startNode(4)
			}
		})
		for _, shard := range shards {
			checkSetup(c.recoverShard(shard.ID, flags...), fmt.Sprint("recover shard ", shard.ID))
			h.addCount("recoveries", 1)
		}
		<-faultDone
	}
	stopWrites()
	minTime := time.Now().Unix() + 3
	for index := range verifiedTimes {
		if !waitUntil(time.Until(time.Unix(minTime+60, 0)), func() bool { return verifiedTimes[index].Load() >= minTime }) {
			h.reportViolation("informer %d has had no progress for 60 s", index)
		}
	}
	printLog("gateway 5: peak memory %d MiB, %s", peakMiB.Load(), readWatchMetrics(5))
	h.countMutex.Lock()
	reportResult(h.violationCount.Load() == 0, "no violation", "%d in %v", h.violationCount.Load(), h.counts)
}
