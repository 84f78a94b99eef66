package main

import (
	"bytes"
	"context"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"os"
	"os/exec"
	"strings"
	"sync"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/client/pkg/v3/transport"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc/metadata"
)

func init() { scenarios["mixed-calls"] = checkMixedCalls }

// enableTLS restarts both gateways with TLS on their client ports, and returns the configuration of a client.
func (c *cluster) enableTLS() clientv3.Config {
	directory := c.getPath("pki") + "/"
	checkSetup(exec.Command("kshard", "certs", "--cluster-file", c.getPath("cluster.yaml"), "--output-dir", directory).Run(), "create certificates")
	c.nodes[4].killAndWait()
	c.nodes[5].killAndWait()
	checkSetup(os.Setenv("NODE_FLAGS", fmt.Sprintf("--cert-file %[1]snode-4.crt --key-file %[1]snode-4.key --trusted-ca-file %[1]sca.crt", directory)), "set NODE_FLAGS")
	c.startNode(4)
	c.startNode(5)
	config, err := transport.TLSInfo{CertFile: directory + "client.crt", KeyFile: directory + "client.key", TrustedCAFile: directory + "ca.crt"}.ClientConfig()
	checkSetup(err, "load client.crt")
	return clientv3.Config{TLS: config}
}

// encodeValue returns a value that starts with its key and sequence number, and ends with its checksum.
func encodeValue(key string, sequence int) string {
	value := append(fmt.Appendf(nil, "%s %d ", key, sequence), generateValue()...)
	return fmt.Sprintf("%s%08x", value, crc32.ChecksumIEEE(value))
}

// decodeValue returns the sequence number of kv, or zero if kv is nil.
func decodeValue(kv *mvccpb.KeyValue) (sequence int) {
	if kv == nil {
		return 0
	}
	var key string
	_, _ = fmt.Fscan(bytes.NewReader(kv.Value), &key, &sequence)
	if end := len(kv.Value) - 8; key != string(kv.Key) || fmt.Sprintf("%08x", crc32.ChecksumIEEE(kv.Value[:end])) != string(kv.Value[end:]) {
		reportViolation("key %s has the invalid value %.80q", kv.Key, kv.Value)
	}
	return sequence
}

// namespaceOwner is the only writer of prefix. Its calls have random metadata and timeouts.
type namespaceOwner struct {
	client   *clientv3.Client
	outcomes *outcomeCounts
	prefix   string
	// mutex guards events and watchRevision.
	mutex         sync.Mutex
	events        []*clientv3.Event
	watchRevision int64
	// state holds the mod revisions after the events that checkState has consumed.
	state        map[string]int64
	lastRevision int64
}

func (o *namespaceOwner) recordEvents(startRevision int64) {
	isApplied, sequences := map[int]bool{}, map[string]int{}
	for {
		for response := range o.client.Watch(context.Background(), o.prefix, clientv3.WithPrefix(), clientv3.WithRev(startRevision), clientv3.WithPrevKV(), clientv3.WithProgressNotify(), clientv3.WithFragment()) {
			if err := response.Err(); err != nil {
				o.outcomes.addOutcome("watch: %v", err)
				time.Sleep(100 * time.Millisecond)
				continue
			}
			for _, event := range response.Events {
				key, sequence := string(event.Kv.Key), 0
				if event.Kv.Version > 0 {
					if sequence = decodeValue(event.Kv); isApplied[sequence] {
						reportViolation("put %d of %s was applied twice", sequence, key)
					}
				}
				if decodeValue(event.PrevKv) != sequences[key] || event.Kv.ModRevision < startRevision {
					reportViolation("the event of %s at %d does not follow put %d and revision %d", key, event.Kv.ModRevision, sequences[key], startRevision-1)
				}
				isApplied[sequence], sequences[key], startRevision = true, sequence, event.Kv.ModRevision+1
				event.Kv.Value, event.PrevKv = nil, nil
			}
			startRevision = max(startRevision, response.Header.Revision+1)
			o.mutex.Lock()
			o.events, o.watchRevision = append(o.events, response.Events...), startRevision-1
			o.mutex.Unlock()
		}
	}
}

// observation holds the mod revisions that a response implies for the keys with prefix.
type observation struct {
	prefix       string
	revision     int64
	modRevisions map[string]int64
}

func (o *namespaceOwner) checkState(observed observation) {
	isCurrent := waitUntil(60*time.Second, func() bool {
		o.mutex.Lock()
		defer o.mutex.Unlock()
		return o.watchRevision >= observed.revision
	})
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if !isCurrent {
		o.outcomes.printOutcomes()
		printLog("gateway 4: %s; gateway 5: %s", readWatchMetrics(4), readWatchMetrics(5))
		reportResult(false, "a current watch", "%s is at %d instead of %d after 60 s", o.prefix, o.watchRevision, observed.revision)
	}
	for ; len(o.events) > 0 && o.events[0].Kv.ModRevision <= observed.revision; o.events = o.events[1:] {
		kv := o.events[0].Kv
		if o.state[string(kv.Key)] = kv.ModRevision; kv.Version == 0 {
			delete(o.state, string(kv.Key))
		}
	}
	expected := map[string]int64{}
	for key, revision := range o.state {
		if strings.HasPrefix(key, observed.prefix) {
			expected[key] = revision
		}
	}
	if fmt.Sprint(expected) != fmt.Sprint(observed.modRevisions) {
		reportViolation("a response has %v, but the events give %v", observed, expected)
	}
}

func (o *namespaceOwner) sendCall(sequence int) (observed observation, isSuccessful bool) {
	ctx, cancel := context.WithTimeout(context.Background(), selectRandom(30*time.Second, 30*time.Second, rand.N(time.Millisecond), rand.N(40*time.Millisecond)))
	defer cancel()
	for range rand.IntN(3) {
		ctx = metadata.AppendToOutgoingContext(ctx, fmt.Sprint("header-", rand.IntN(50)), strings.Repeat("x", rand.IntN(selectRandom(10, 100, 2000))))
	}
	key := fmt.Sprint(o.prefix, rand.IntN(6))
	put := clientv3.OpPut(key, encodeValue(key, sequence), clientv3.WithPrevKV())
	operation := selectRandom(put, put, put, clientv3.OpGet(key), clientv3.OpGet(key), clientv3.OpGet(o.prefix, clientv3.WithPrefix()), clientv3.OpDelete(key, clientv3.WithPrevKV()))
	if rand.IntN(getParameter("RANGE_DELETE_PERIOD", 1000)) == 0 {
		operation = clientv3.OpDelete(o.prefix, clientv3.WithPrefix())
	}
	response, err := o.client.Do(ctx, operation)
	if o.outcomes.addOutcome("%.100s", fmt.Sprint(err)); err != nil {
		return observed, false
	}
	observed = observation{prefix: string(operation.KeyBytes()), modRevisions: map[string]int64{}}
	switch {
	case operation.IsPut():
		decodeValue(response.Put().PrevKv)
		observed.revision = response.Put().Header.Revision
		observed.modRevisions[key] = observed.revision
	case operation.IsGet():
		observed.revision = response.Get().Header.Revision
		for _, kv := range response.Get().Kvs {
			decodeValue(kv)
			observed.modRevisions[string(kv.Key)] = kv.ModRevision
		}
	default:
		observed.revision = response.Del().Header.Revision
	}
	if observed.revision < o.lastRevision {
		reportViolation("a response at %d follows one at %d", observed.revision, o.lastRevision)
	}
	o.lastRevision = observed.revision
	return observed, true
}

// checkRandomRange reads a page across the owners' namespaces, and checks its keys and values.
func checkRandomRange(client *clientv3.Client) {
	ctx, cancel := context.WithTimeout(context.Background(), rand.N(time.Second))
	defer cancel()
	start, rangeEnd := generateRange()
	response, err := client.Get(ctx, start, clientv3.WithRange(rangeEnd), clientv3.WithLimit(100))
	if err != nil {
		return
	}
	for _, kv := range response.Kvs {
		if decodeValue(kv); !isInRange(string(kv.Key), start, rangeEnd) {
			reportViolation("a list of [%q, %q) has the key %s", start, rangeEnd, kv.Key)
		}
	}
}

// checkMixedCalls compares each response with the events of its namespace. Gateway 6 serves the admin commands.
func checkMixedCalls() {
	gateway := nodeOptions{"gateway", getParameter("GATEWAY_MIB", 512)}
	c := startCluster(shardCount, append(newDefaultLayout(gateway.memoryMiB), gateway, gateway), "progress_notify_interval: 1s", "min_retention: 30s", "max_history_age: 30s")
	var config clientv3.Config
	if os.Getenv("TLS") == "1" {
		config = c.enableTLS()
	}
	peakMiB := c.nodes[4].monitorMemory(4 * int64(gateway.memoryMiB))
	config.Endpoints, config.Logger = c.startProxy(), zap.NewNop()
	deadline := time.Now().Add(time.Duration(getParameter("DURATION_SECONDS", 60)) * time.Second)
	var group sync.WaitGroup
	var outcomes outcomeCounts
	for connection := range 4 {
		client, err := clientv3.New(config)
		checkSetup(err, "create a client")
		group.Go(func() {
			for ; time.Now().Before(deadline); time.Sleep(50 * time.Millisecond) {
				checkRandomRange(client)
			}
		})
		for index := range 16 {
			prefix := fmt.Sprintf("%s%s%d-%d/", selectRandom("/registry/pods/", "/registry/events/", "/registry/a.b/c/", "/other/"), selectRandom("", "a", "b/"), connection, index)
			owner := &namespaceOwner{client: client, outcomes: &outcomes, prefix: prefix, state: map[string]int64{}}
			go owner.recordEvents(1)
			group.Go(func() {
				var observations []observation
				for sequence := 1; time.Now().Before(deadline); sequence++ {
					if observed, isSuccessful := owner.sendCall(sequence); isSuccessful {
						observations = append(observations, observed)
					}
				}
				for _, observed := range observations {
					owner.checkState(observed)
				}
			})
		}
	}
	group.Go(func() { printLog("%d placement commands", c.runMoves(deadline)) })
	group.Go(func() { printLog("%d faults", c.runFaults(deadline, 1, 2, 3, 4, 5)) })
	group.Wait()
	outcomes.printOutcomes()
	printLog("gateway 4 had up to %d MiB before its first restart", peakMiB.Load())
	reportResult(violationCount.Load() == 0, "no violation", "%d", violationCount.Load())
}
