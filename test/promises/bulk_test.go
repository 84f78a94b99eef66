package promises

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"sync"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
)

// The keys below bulkPrefix hold about 5 MiB of incompressible values. Their lists therefore have
// several segments and pages that are read ahead, their replays several batches, and their moves
// several exports.
const (
	bulkPrefix           = rootPrefix + "configmaps/"
	bulkKeysPerNamespace = 120
	bulkWatcherCount     = 3
)

// wideRange holds all keys but those below coldPrefix.
var wideRange = keyRange{bulkPrefix, newPrefixRange(rootPrefix).end}

func selectBulkNamespacePrefix(random *rand.Rand) string {
	return bulkPrefix + selectElement(random, namespaces) + "/"
}

// generatePadding returns the part of a value of key that follows the unique number.
func generatePadding(random *rand.Rand, key string) string {
	switch {
	case strings.HasPrefix(key, bulkPrefix):
		return generateRandomBytes(random, 1<<random.IntN(17))
	case strings.HasPrefix(key, coldPrefix):
		return generateRandomBytes(random, 1<<random.IntN(11))
	}
	return strings.Repeat("x", 1<<random.IntN(15))
}

func generateRandomBytes(random *rand.Rand, length int) string {
	padding := make([]byte, length)
	_, _ = rand.NewChaCha8([32]byte{byte(random.Uint32()), byte(random.Uint32())}).Read(padding) // Never fails.
	return string(padding)
}

func (w *workload) startBulkClients(requestContext, watchContext context.Context) {
	var creators sync.WaitGroup
	for namespaceIndex, namespace := range namespaces {
		random := rand.New(rand.NewPCG(w.seed, ^uint64(namespaceIndex)))
		creators.Go(func() {
			for index := range bulkKeysPerNamespace {
				key := fmt.Sprintf("%s%s/object-%d", bulkPrefix, namespace, index)
				w.sendWrite(w.getSharedClient(), write{key: key}, generatePadding(random, key))
			}
		})
	}
	creators.Wait()
	for range 4 {
		knownRevisions := map[string]int64{}
		w.startTask(requestContext, &w.requestTasks, 10*time.Millisecond, func(random *rand.Rand) {
			w.runWrite(random, fmt.Sprintf("%sobject-%d", selectBulkNamespacePrefix(random), random.IntN(bulkKeysPerNamespace)), knownRevisions)
		})
	}
	for range 2 {
		w.startTask(requestContext, &w.requestTasks, 400*time.Millisecond, w.runBulkList)
	}
	for index := range bulkWatcherCount {
		w.startTask(watchContext, &w.watchTasks, 100*time.Millisecond, func(random *rand.Rand) {
			watched := selectElement(random, []keyRange{wideRange, newPrefixRange(bulkPrefix), newPrefixRange(selectBulkNamespacePrefix(random))})
			w.runWatch(watchContext, random, watched, &w.watchCursors[watcherCount+index])
		})
	}
}

// runBulkList sends all pages of one list to one gateway, which reads ahead after three pages of
// more than 64 keys. Some lists wait between pages, so that moves and compactions pass a page that
// has been read ahead.
func (w *workload) runBulkList(random *rand.Rand) {
	request := read{
		keyRange: selectElement(random, []keyRange{newPrefixRange(bulkPrefix), newPrefixRange(bulkPrefix), wideRange}),
		kind:     selectElement(random, []readKind{readPage, readPage, readPage, readStream}),
		limit:    selectElement(random, []int64{65, 65, 80, 130, 500, 0}),
	}
	if random.IntN(4) == 0 {
		request.pinnedRevision = w.selectOldRevision(random)
	}
	client := selectElement(random, w.clients[:len(w.clients)-1])
	delay := selectElement(random, []time.Duration{0, 0, 5 * time.Millisecond, 100 * time.Millisecond})
	w.readPages(request, math.MaxInt, func() *clientv3.Client {
		time.Sleep(delay)
		return client
	})
}

// runLongList reads enough pages for a gateway to prefetch eight, from one gateway or from each in turn.
// It may abandon the prefetched pages.
func (w *workload) runLongList(random *rand.Rand, coldKeyCount int) {
	const maxKeyCount = 2500 // The checker visits every remaining key of the range for each page.
	listed := newPrefixRange(rootPrefix)
	if coldKeyCount >= maxKeyCount*len(namespaces) {
		listed.end = formatColdKey(2 * maxKeyCount * len(namespaces))
	}
	gatewayCount := len(w.clients) - 1
	index, stride := random.IntN(gatewayCount), random.IntN(2)
	w.readPages(read{kind: readPage, keyRange: listed, limit: 65}, 12+random.IntN(30), func() *clientv3.Client {
		index += stride
		return w.clients[index%gatewayCount]
	})
}
