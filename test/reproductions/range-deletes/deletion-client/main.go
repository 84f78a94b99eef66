// Command deletion-client loads keys, or checks range deletes against concurrent requests.
package main

import (
	"context"
	cryptorand "crypto/rand"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
)

const keysPerGeneration = 8

var (
	endpoints      = flag.String("endpoints", "", "comma-separated gateways")
	prefix         = flag.String("prefix", "/registry/events/default/", "key prefix of load and flood")
	count          = flag.Int("count", 1000, "keys of load, or concurrent requests of flood")
	valueSize      = flag.Int("value-size", 16, "bytes per value; zero makes flood send lists")
	duration       = flag.Duration("duration", 10*time.Second, "duration of check and flood")
	clients        []*clientv3.Client
	violationCount atomic.Int64
	deadline       time.Time
)

func main() {
	flag.Parse()
	for endpoint := range strings.SplitSeq(*endpoints, ",") {
		client, err := clientv3.New(clientv3.Config{Endpoints: []string{endpoint}})
		if err != nil {
			log.Panic(err)
		}
		clients = append(clients, client)
	}
	deadline = time.Now().Add(*duration)
	map[string]func(){"load": loadKeys, "flood": floodRange, "check": func() { runParallel(3, checkRange) }}[flag.Arg(0)]()
	os.Exit(int(min(violationCount.Load(), 1)))
}

func runParallel(workerCount int, work func(index int)) {
	var group sync.WaitGroup
	for index := range workerCount {
		group.Go(func() { work(index) })
	}
	group.Wait()
}

func selectClient() *clientv3.Client { return clients[rand.IntN(len(clients))] }

func sendOperation(operation clientv3.Op) (clientv3.OpResponse, error) {
	ctx, cancel := context.WithTimeout(context.Background(), 25*time.Second)
	defer cancel()
	return selectClient().Do(ctx, operation)
}

func reportViolation(format string, arguments ...any) {
	if violationCount.Add(1) <= 10 {
		log.Printf("VIOLATION: "+format, arguments...)
	}
}

func newValue() string {
	value := make([]byte, *valueSize)
	_, _ = cryptorand.Read(value)
	return string(value)
}

func loadKeys() {
	workerCount := min(256, 1 + 4<<20 / *valueSize)
	runParallel(workerCount, func(index int) {
		for ; index < *count; index += workerCount {
			if _, err := sendOperation(clientv3.OpPut(fmt.Sprintf("%s%07d", *prefix, index), newValue())); err != nil {
				log.Panic(err)
			}
		}
	})
}

// floodRange keeps count requests for prefix open, and measures requests for other keys on the same connection.
func floodRange() {
	const otherKey = "/registry/events/other/key"
	value := newValue()
	go runParallel(*count, func(index int) {
		for ; ; time.Sleep(time.Second) {
			operation := clientv3.OpPut(fmt.Sprint(*prefix, "flood", index), value)
			if value == "" {
				operation = clientv3.OpGet(*prefix, clientv3.WithPrefix(), clientv3.WithLimit(500))
			}
			_, _ = sendOperation(operation)
		}
	})
	probes := []clientv3.Op{
		clientv3.OpPut(otherKey, value), clientv3.OpGet(otherKey), clientv3.OpGet(otherKey, clientv3.WithPrefix(), clientv3.WithLimit(500)),
		clientv3.OpPut("/registry/pods/other/key", value), clientv3.OpGet("/registry/pods/", clientv3.WithPrefix(), clientv3.WithLimit(500)),
	}
	runParallel(len(probes), func(index int) {
		var maxLatency time.Duration
		var lastError error
		errorCount := 0
		for time.Sleep(time.Second); time.Now().Before(deadline); time.Sleep(50 * time.Millisecond) {
			startTime := time.Now()
			if _, err := sendOperation(probes[index]); err != nil {
				lastError, errorCount = err, errorCount+1
			}
			maxLatency = max(maxLatency, time.Since(startTime))
		}
		if log.Printf("probe %d: max latency %v", index, maxLatency); maxLatency > 2*time.Second || lastError != nil {
			reportViolation("probe %d: %d errors, last %v", index, errorCount, lastError)
		}
	})
}

// checkRange fills and deletes one range repeatedly. phase is odd from a complete fill until the next fill starts.
func checkRange(rangeIndex int) {
	rangePrefix := fmt.Sprintf("/registry/type%d/", rangeIndex)
	formatKey := func(generation int64, index int) string {
		return fmt.Sprintf("%sns%d/%07d", rangePrefix, index, generation)
	}
	var phase, deletedGeneration, readCount atomic.Int64
	go runParallel(4, func(int) {
		for ; ; time.Sleep(time.Millisecond) {
			key := formatKey(deletedGeneration.Load(), rand.IntN(keysPerGeneration))
			if response, err := sendOperation(clientv3.OpGet(key)); err == nil && response.Get().Count != 0 {
				reportViolation("%s survived its deletion", key)
			}
			startPhase := phase.Load()
			response, err := sendOperation(clientv3.OpGet(rangePrefix, clientv3.WithPrefix(), clientv3.WithLimit(rand.Int64N(3))))
			if err == nil && startPhase%2 == 1 && startPhase == phase.Load() {
				if readCount.Add(1); response.Get().Count%keysPerGeneration != 0 {
					reportViolation("a list of %s has %d keys", rangePrefix, response.Get().Count)
				}
			}
		}
	})
	for generation := int64(1); time.Now().Before(deadline); generation++ {
		runParallel(keysPerGeneration, func(index int) { putWithLease(formatKey(generation, index)) })
		phase.Add(1)
		deleteRange(rangePrefix)
		deletedGeneration.Store(generation)
		phase.Add(1)
	}
	log.Printf("%s: %d deletions, %d concurrent lists", rangePrefix, deletedGeneration.Load(), readCount.Load())
}

func putWithLease(key string) {
	for {
		lease, err := selectClient().Grant(context.Background(), 1000+rand.Int64N(50))
		if err != nil {
			reportViolation("grant: %v", err)
		} else if _, err = sendOperation(clientv3.OpPut(key, "value", clientv3.WithLease(lease.ID))); err == nil {
			return
		} else if strings.Contains(err.Error(), "lease not found") {
			reportViolation("lease %x: %v", lease.ID, err)
		}
	}
}

func deleteRange(rangePrefix string) {
	for isOutcomeUnknown := false; ; time.Sleep(100 * time.Millisecond) {
		response, err := sendOperation(clientv3.OpDelete(rangePrefix, clientv3.WithPrefix()))
		if err == nil {
			if deleted := response.Del().Deleted; deleted != keysPerGeneration && (deleted != 0 || !isOutcomeUnknown) {
				reportViolation("the deletion of %s reports %d keys", rangePrefix, deleted)
			}
			return
		}
		log.Print(err)
		isOutcomeUnknown = isOutcomeUnknown || !strings.Contains(err.Error(), "deleted no key")
	}
}
