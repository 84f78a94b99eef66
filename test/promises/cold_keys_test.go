package promises

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"
)

// The keys below coldPrefix get uniform traffic. If there are many, most are absent from a value
// cache that is small or still loading. Only keys with an even index exist at the start, so
// that requests also depend on what a cache knows about absent keys.
const coldPrefix = rootPrefix + "clusterobjects/"

func formatColdKey(index int) string {
	return fmt.Sprintf("%s%s/object-%07d", coldPrefix, namespaces[index/2%len(namespaces)], index)
}

func (w *workload) createColdKeys(keyCount int) {
	const creatorCount = 128
	var creators sync.WaitGroup
	for firstIndex := range creatorCount {
		random := rand.New(rand.NewPCG(^w.seed, uint64(firstIndex)))
		creators.Go(func() {
			for index := firstIndex; index < keyCount; index += creatorCount {
				key := formatColdKey(2 * index)
				w.sendWrite(w.getSharedClient(), write{key: key}, generatePadding(random, key))
			}
		})
	}
	creators.Wait()
}

func (w *workload) startColdClients(ctx context.Context, keyCount, clientCount int) {
	for range clientCount {
		var writtenKeys []string
		w.startTask(ctx, &w.requestTasks, 8*time.Millisecond, func(random *rand.Rand) {
			index := random.IntN(2 * keyCount)
			switch key, choice := formatColdKey(index), random.IntN(32); {
			case choice == 0:
				kind := selectElement(random, []readKind{readPage, readCount})
				w.sendRead(selectElement(random, w.clients), read{kind: kind, keyRange: keyRange{key, formatColdKey(index + 20*len(namespaces))}})
			case choice < 8 || len(writtenKeys) == 0:
				w.runWrite(random, key, map[string]int64{})
				writtenKeys = append(writtenKeys[max(len(writtenKeys)-100, 0):], key)
			case choice < 20: // The load of a cache must not replace a version that was written meanwhile.
				w.readKey(random, selectElement(random, writtenKeys))
			default:
				w.readKey(random, key)
			}
		})
	}
}
