package promises

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"time"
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
