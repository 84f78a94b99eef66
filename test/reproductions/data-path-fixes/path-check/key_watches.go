package main

import (
	"cmp"
	"context"
	cryptorand "crypto/rand"
	"fmt"
	"math/rand/v2"
	"os"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
)

func init() { scenarios["key-watches"] = checkKeyWatches }

const watchGatewayID, writeGatewayID = 4, 5

// watchedKeys has one watch for each key. Index 0 is a Secret, whose watch has a connection of its own.
type watchedKeys struct {
	writtenVersions, receivedVersions []atomic.Int64
	// secretDelay and configMapDelay are the highest event delays since the last log line, in nanoseconds.
	secretDelay, configMapDelay, maxDelay, eventCount atomic.Int64
	isFinished                                        atomic.Bool
}

func storeMaximum(target *atomic.Int64, value int64) {
	for previous := target.Load(); previous < value && !target.CompareAndSwap(previous, value); {
		previous = target.Load()
	}
}

func runInParallel(workerCount, stepCount int, step func(index int)) {
	var group sync.WaitGroup
	for worker := range workerCount {
		group.Go(func() {
			for index := worker; index < stepCount; index += workerCount {
				step(index)
			}
		})
	}
	group.Wait()
}

func getWatchedKey(index int) string {
	if index == 0 {
		return "/registry/secrets/probe/key"
	}
	return fmt.Sprintf("/registry/configmaps%s/ns%d/name%d%s", strings.Repeat("s", index%getParameter("TYPE_COUNT", 1)), index%1000, index,
		strings.Repeat("x", getParameter("KEY_PADDING", 0)))
}

// openStream returns once the watches from firstIndex, at intervals of step, are created.
func (k *watchedKeys) openStream(firstIndex, step int) {
	stream, err := pb.NewWatchClient(newClient(getEndpoint(watchGatewayID)).ActiveConnection()).Watch(context.Background())
	checkSetup(err, "open a watch stream")
	pendingCreates := make(chan struct{}, 50)
	go func() {
		for {
			response, err := stream.Recv()
			if k.isFinished.Load() {
				return
			} else if err != nil || response.Canceled {
				k.isFinished.Store(true)
				reportResult(false, "open watches", "response %v, error %v", response, err)
			} else if response.Created {
				<-pendingCreates
			}
			for _, event := range response.GetEvents() {
				index := int(response.WatchId)
				if version := k.receivedVersions[index].Add(1); version != event.Kv.Version || string(event.Kv.Key) != getWatchedKey(index) {
					reportResult(false, fmt.Sprintf("version %d of key %d", version, index), "%v", event)
				}
				putTime, _ := strconv.ParseInt(string(event.Kv.Value), 10, 64)
				delay, target := time.Now().UnixNano()-putTime, &k.configMapDelay
				if index == 0 {
					target = &k.secretDelay
				}
				storeMaximum(target, delay)
				storeMaximum(&k.maxDelay, delay)
				k.eventCount.Add(1)
			}
		}
	}()
	for index := firstIndex; index < len(k.receivedVersions); index += step {
		pendingCreates <- struct{}{}
		request := &pb.WatchCreateRequest{Key: []byte(getWatchedKey(index)), WatchId: int64(index), PrevKv: true}
		checkSetup(stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: request}}), "create a watch")
	}
	if !waitUntil(time.Minute, func() bool { return len(pendingCreates) == 0 }) {
		failSetup("%d watches are not created after 60 s", len(pendingCreates))
	}
}

// writeKeys puts the Secret and random ConfigMaps until ctx ends.
func (k *watchedKeys) writeKeys(ctx context.Context) {
	client, writerCount := newClient(getEndpoint(writeGatewayID)), getParameter("WRITER_COUNT", 3)
	runInParallel(writerCount, writerCount, func(writer int) {
		for ; ctx.Err() == nil; time.Sleep(50 * time.Millisecond) {
			index := min(writer, 1) * rand.IntN(len(k.writtenVersions))
			if _, err := client.Put(ctx, getWatchedKey(index), strconv.FormatInt(time.Now().UnixNano(), 10)); err == nil {
				k.writtenVersions[index].Add(1)
			}
		}
	})
}

func (k *watchedKeys) countMissingEvents() (count int64) {
	for index := range k.writtenVersions {
		count += max(k.writtenVersions[index].Load()-k.receivedVersions[index].Load(), 0)
	}
	return count
}

// writeUnwatchedKeys puts BATCH_SIZE keys at once, every BATCH_INTERVAL_MS until ctx ends.
func writeUnwatchedKeys(ctx context.Context, client *clientv3.Client) {
	value, batchSize := make([]byte, getParameter("VALUE_BYTES", 500000)), getParameter("BATCH_SIZE", 20)
	_, _ = cryptorand.Read(value)
	prefix := cmp.Or(os.Getenv("UNWATCHED_PREFIX"), "/registry/configmaps/unwatched/")
	for ; ctx.Err() == nil; time.Sleep(time.Duration(getParameter("BATCH_INTERVAL_MS", 1000)) * time.Millisecond) {
		runInParallel(batchSize, batchSize, func(index int) { _, _ = client.Put(ctx, fmt.Sprint(prefix, index), string(value)) })
		if os.Getenv("DELETE") == "1" {
			runInParallel(batchSize, batchSize, func(index int) { _, _ = client.Delete(ctx, fmt.Sprint(prefix, index)) })
		}
	}
}

// checkKeyWatches runs the comma-separated STEPS beside WATCH_COUNT watches. A number waits for that many seconds,
// and a step with a space is an admin command.
func checkKeyWatches() {
	c := startTwoGatewayCluster("balancer: false")
	if roundTrip := time.Duration(getParameter("ROUND_TRIP_MS", 0)) * time.Millisecond; roundTrip > 0 {
		c.delayPeerLinks(roundTrip)
	}
	runCommand := func(command string) {
		_, err := c.runAdminCommand(strings.Fields(command)...)
		checkSetup(err, command)
	}
	runCommand("move /registry --to 1")
	runCommand("move /registry/secrets/ --to " + strconv.Itoa(getParameter("SECRET_SHARD", 2)))
	const streamCount = 20
	watchCount := getParameter("WATCH_COUNT", 30000)
	k := &watchedKeys{writtenVersions: make([]atomic.Int64, watchCount), receivedVersions: make([]atomic.Int64, watchCount)}
	k.openStream(0, watchCount)
	runInParallel(streamCount, streamCount, func(index int) { k.openStream(index+1, streamCount) })
	printLog("%d watches are open", watchCount)
	peakMiB := c.nodes[watchGatewayID].monitorMemory(4000)
	ctx, cancel := context.WithCancel(context.Background())
	go k.writeKeys(ctx)
	for step := range strings.SplitSeq(os.Getenv("STEPS"), ",") {
		if seconds, err := strconv.Atoi(step); err == nil {
			time.Sleep(time.Duration(seconds) * time.Second)
			printLog("event delay: Secret %.2f s, ConfigMaps %.2f s; %d missing; peak %d MiB; %s", float64(k.secretDelay.Swap(0))/1e9,
				float64(k.configMapDelay.Swap(0))/1e9, k.countMissingEvents(), peakMiB.Load(), readFeedMetrics())
			continue
		}
		deadline := time.Now().Add(time.Duration(getParameter("DURATION_SECONDS", 60)) * time.Second)
		switch printLog("%s", step); step {
		case "reset":
			k.maxDelay.Store(0)
		case "write-unwatched":
			go writeUnwatchedKeys(ctx, newClient(getEndpoint(writeGatewayID)))
		case "kill-leader":
			c.nodes[c.readStatus().Shards[0].Leader].killAndWait()
		case "pause-leader":
			c.nodes[c.readStatus().Shards[0].Leader].sendSignal(syscall.SIGSTOP)
		case "faults":
			go c.runFaults(deadline, 1, 2, 3)
		case "moves":
			go c.moveConfigMaps(deadline)
		default:
			runCommand(step)
		}
	}
	cancel()
	waitUntil(20*time.Second, func() bool { return k.countMissingEvents() == 0 })
	k.isFinished.Store(true)
	missingCount, delay, limit := k.countMissingEvents(), time.Duration(k.maxDelay.Load()), time.Duration(getParameter("MAX_DELAY_SECONDS", 10))*time.Second
	reportResult(missingCount == 0 && delay < limit, fmt.Sprint("every event within ", limit), "%d events, %d missing, and a delay of %v", k.eventCount.Load(), missingCount, delay)
}

func (c *cluster) moveConfigMaps(deadline time.Time) {
	for ; time.Now().Before(deadline); time.Sleep(rand.N(4 * time.Second)) {
		prefix := fmt.Sprintf("/registry/configmaps%s/", strings.Repeat("s", rand.IntN(getParameter("TYPE_COUNT", 1))))
		prefix = selectRandom(prefix, "/registry", fmt.Sprint(prefix, "ns", rand.IntN(1000), "/"))
		_, err := c.runAdminCommand("move", prefix, "--to", strconv.Itoa(1+rand.IntN(shardCount)))
		printLog("move of %.60s: %v", prefix, err)
	}
}

func readFeedMetrics() (fields []string) {
	for field := range strings.FieldsSeq(readWatchMetrics(watchGatewayID)) {
		if (strings.Contains(field, "feed") || strings.Contains(field, "history_reads")) && !strings.Contains(field, "{") {
			fields = append(fields, field)
		}
	}
	return fields
}
