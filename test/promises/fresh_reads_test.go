package promises

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
)

// startFreshReaders reads keys at the times when a follower is most likely to lack their last
// write: while it is in flight, and directly after its acknowledgement. Each task uses fixed
// gateways, so that a failed gateway does not lower the rate of the others.
func (w *workload) startFreshReaders(ctx context.Context) {
	gatewayClients := w.clients[:len(w.clients)-1]
	var keyInFlight atomic.Value
	keyInFlight.Store(quietPrefix + "object-0")
	for index, writer := range gatewayClients {
		reader := gatewayClients[(index+1)%len(gatewayClients)]
		w.startTask(ctx, &w.requestTasks, 20*time.Millisecond, func(random *rand.Rand) {
			key := fmt.Sprint(podPrefix, selectElement(random, namespaces), "/fresh-", random.IntN(8))
			keyInFlight.Store(key)
			request := write{key: key, expectedRevision: unconditional}
			for range 3 {
				w.sendWrite(writer, request, "")
				request = write{key: key}
				for _, current := range w.sendRead(reader, newPointRead(key)).records {
					request.expectedRevision, request.isDelete = current.modRevision, random.IntN(2) == 0
				}
			}
		})
		w.startTask(ctx, &w.requestTasks, 8*time.Millisecond, func(*rand.Rand) {
			w.sendRead(reader, newPointRead(keyInFlight.Load().(string)))
		})
	}
}

func newPointRead(key string) read { return read{kind: readPoint, keyRange: newSingleKeyRange(key)} }

// startFreshListers lists and counts a type that rarely changes, so that most of its lists need no
// round. Each write lies between two such lists through another gateway.
func (w *workload) startFreshListers(ctx context.Context) {
	sendList := func(random *rand.Rand, client *clientv3.Client, namespacePrefix string) {
		prefix := selectElement(random, []string{sparsePrefix, namespacePrefix})
		w.sendRead(client, read{kind: selectElement(random, []readKind{readPage, readCount, readStream}), keyRange: newPrefixRange(prefix)})
	}
	gatewayClients := w.clients[:len(w.clients)-1]
	for index, writer := range gatewayClients {
		reader := gatewayClients[(index+1)%len(gatewayClients)]
		w.startTask(ctx, &w.requestTasks, 400*time.Millisecond, func(random *rand.Rand) {
			prefix := selectSparseNamespacePrefix(random)
			request := write{key: fmt.Sprint(prefix, "object-", random.IntN(3))}
			for _, current := range w.sendRead(writer, newPointRead(request.key)).records {
				request.expectedRevision, request.isDelete = current.modRevision, random.IntN(2) == 0
			}
			if random.IntN(4) == 0 { // An expiry changes the namespace without a request.
				request.lease, request.ttl = w.lease, eventTTL
			}
			sendList(random, reader, prefix)
			w.sendWrite(writer, request, "")
			sendList(random, reader, prefix)
		})
		w.startTask(ctx, &w.requestTasks, 40*time.Millisecond, func(random *rand.Rand) { sendList(random, reader, selectSparseNamespacePrefix(random)) })
	}
}

func selectSparseNamespacePrefix(random *rand.Rand) string {
	return sparsePrefix + selectElement(random, namespaces) + "/"
}

// startLargeValueReaders overlaps reads of one value above 32 KiB, which a gateway lets share a
// request. The read that follows the write must not share one that preceded it.
func (w *workload) startLargeValueReaders(ctx context.Context) {
	const key, valueBytes, readerCount, maxReadCount = bulkPrefix + "a/large", 40 << 10, 3, 20
	w.startTask(ctx, &w.requestTasks, 400*time.Millisecond, func(random *rand.Rand) {
		reader := selectElement(random, w.clients[:len(w.clients)-1])
		var reads sync.WaitGroup
		var isWritten atomic.Bool
		for range readerCount {
			reads.Go(func() {
				for count := 0; count < maxReadCount && !isWritten.Load(); count++ {
					w.sendRead(reader, newPointRead(key))
				}
			})
		}
		w.sendWrite(selectElement(random, w.clients), write{key: key, expectedRevision: unconditional}, generateRandomBytes(random, valueBytes))
		isWritten.Store(true)
		w.sendRead(reader, newPointRead(key))
		reads.Wait()
	})
}
