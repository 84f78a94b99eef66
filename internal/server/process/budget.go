package process

import (
	"cmp"
	"fmt"

	"github.com/dustin/go-humanize"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/flowcontrol"
	"github.com/rovana-cloud/kshard/internal/net/handshake"
	"github.com/rovana-cloud/kshard/internal/server/config"
)

// MinMemoryLimit is the smallest memory budget of a node.
const MinMemoryLimit = 256 << 20

const (
	minCacheSize = 1 << 20
	// maxWriteBufferBytes lets most buffers fill before the truncation of the log forces their flush.
	maxWriteBufferBytes = 640 << 20
	// inFlightBytes is set aside in each role for the executable, and for the queues of log entries and
	// replies, whose sizes follow from the largest value rather than from the limit.
	inFlightBytes = 128 << 20
	// openBlockBytes is the part of it for the blocks that reads and compactions hold outside the Go heap.
	openBlockBytes = 32 << 20
)

// memoryBudget divides a node's memory, in bytes. The shares sum to about 70%
// of limit; the rest is for connections, messages in flight and garbage.
type memoryBudget struct {
	limit int64

	blockCache, valueCache, writeBuffers, logCache int64
	lists, watchBuffer, feeds                      int64
	// sessions holds open calls and watches, and messages their requests and responses. They have a common
	// parent, so either may use what the other leaves.
	sessions, messages *flowcontrol.Budget
	// These fields are counts.
	connections, calls, watches int
	// offHeap is what Pebble may cache outside the Go heap, and openBlocks what it needs there besides.
	offHeap, openBlocks int64
}

// divideMemory sizes the caches and buffers of self. A cacheSize of zero selects the default.
func divideMemory(limit, cacheSize int64, self *config.Node) (memoryBudget, error) {
	if limit < MinMemoryLimit {
		return memoryBudget{}, fmt.Errorf("--memory-limit is %s; use at least %s", formatSize(limit), formatSize(MinMemoryLimit))
	}
	if maxCacheSize := max(limit/2, getDefaultCacheSize(limit)); cacheSize != 0 && (cacheSize < minCacheSize || cacheSize > maxCacheSize) {
		return memoryBudget{}, fmt.Errorf("--cache-size is %s; use %s to %s with a --memory-limit of %s",
			formatSize(cacheSize), formatSize(minCacheSize), formatSize(maxCacheSize), formatSize(limit))
	}
	shareCount, budget := int64(1), memoryBudget{limit: limit}
	if self.HasRole(cluster.RoleStorage) && self.HasRole(cluster.RoleGateway) {
		shareCount = 2
	}
	fullShare := limit / shareCount
	share := fullShare - min(inFlightBytes, fullShare/2)
	if self.HasRole(cluster.RoleGateway) {
		budget.lists, budget.watchBuffer = share/16*3, min(share/16, 4<<30)
		clients := flowcontrol.NewBudget(fullShare / 20 * 7)
		budget.sessions, budget.messages = clients.NewChild(fullShare/32*9, 1), clients.NewChild(min(share/20*7, 2<<30), 1)
		// Calls, or watches, fill sessions at these counts plus their reserves.
		budget.connections, budget.calls, budget.watches = int(min(fullShare>>16, 50_000)), int(min(fullShare>>12, 1_000_000)), int(min(fullShare>>14, 100_000))
	}
	// These sizes suit the catalog.
	budget.blockCache, budget.valueCache, budget.writeBuffers, budget.logCache = 4<<20, minCacheSize, 2<<20, 4<<20
	if self.HasRole(cluster.RoleStorage) {
		budget.openBlocks, budget.feeds = openBlockBytes, fullShare/8
		cacheSize = cmp.Or(cacheSize, getDefaultCacheSize(share))
		// The block cache needs to hold only keys, which are about a tenth of the data.
		budget.blockCache = max(min(cacheSize/4, 512<<20), cacheSize/8)
		budget.valueCache = cacheSize - budget.blockCache
		budget.writeBuffers, budget.logCache = getWriteBufferSize(share), min(share/32, 64<<20)
		// Pebble counts the buffers that it is flushing against the block cache.
		budget.offHeap = budget.blockCache + budget.writeBuffers/2
	}
	return budget, nil
}

func getWriteBufferSize(share int64) int64 { return min(share/10, maxWriteBufferBytes) }

// getDefaultCacheSize leaves space for the write buffers, their copies while they drain, and those that snapshots retain.
func getDefaultCacheSize(share int64) int64 { return share/10*7 - 3*getWriteBufferSize(share) }

// getPeerQueueSize returns transport.Options.QueueSize. Its minimum holds the entries that one Raft group has
// in flight.
func (b memoryBudget) getPeerQueueSize() int { return int(min(max(b.limit/32, 10<<20), 64<<20)) }

// getHandshakeCount returns the number of concurrent handshakes on the peer port, and on the metrics port.
func (b memoryBudget) getHandshakeCount() int { return int(b.limit / 32 / handshake.MemorySize) }

// getClientHandshakeCount returns that of the client port. A handshake holds its slot for a round trip, so all
// permitted connections open within 16 round trips.
func (b memoryBudget) getClientHandshakeCount() int {
	return max(b.getHandshakeCount(), b.connections/16)
}

func formatSize(size int64) string { return humanize.IBytes(uint64(size)) }
