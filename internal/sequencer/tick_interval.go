package sequencer

import (
	"time"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/tuning"
)

// Every point read and write passes each member, so the members know the cluster's load. Each client derives
// its node's tick interval from that load and from its own round trip.
const (
	loadWindow = 50 * time.Millisecond
	// smoothingTime keeps the interval from oscillating under clients whose rate falls as it rises.
	smoothingTime = 3 * loadWindow
	// An interval rises without smoothing once the load needs BusyInterval, if it is below 1/stepDivisor of that.
	// Such a load collects a backlog for as long as it is not batched.
	stepDivisor = 4
	// tickLifetime is how long an interval lasts without a completed allocation.
	tickLifetime = time.Second
	// tickResolution makes nodes with similar measurements choose the same interval.
	tickResolution = time.Millisecond
	// legacyIntervalPerClient is part of the wire format.
	legacyIntervalPerClient = 20 * time.Microsecond
)

// load is the traffic of one loadWindow.
type load struct {
	// OperationRate counts read keys and allocated revisions, per second.
	OperationRate int64
	// ClientCount is the number of nodes that had an operation.
	ClientCount int64
}

func (m *allocateReply) setLoad(measured load) {
	m.OperationRate, m.Interval = measured.OperationRate, time.Duration(measured.ClientCount)*legacyIntervalPerClient
}

func (m *allocateReply) getLoad() load {
	return load{OperationRate: m.OperationRate, ClientCount: int64(m.Interval / legacyIntervalPerClient)}
}

// loadMeter measures load. The zero value is ready for use.
type loadMeter struct {
	last        load
	windowStart time.Duration
	// operationCount and clients cover the time since windowStart.
	operationCount int64
	clients        map[domain.NodeID]struct{}
}

// addOperations reports whether it has started a new window.
func (m *loadMeter) addOperations(now time.Duration, client domain.NodeID, count int64) (isNewWindow bool) {
	if m.clients == nil {
		m.clients = map[domain.NodeID]struct{}{}
	}
	if count > 0 {
		m.operationCount += count
		m.clients[client] = struct{}{}
	}
	elapsed := now - m.windowStart
	if elapsed < loadWindow {
		// A step in the load shows as soon as this window has more operations than the previous one.
		m.last.OperationRate = max(m.last.OperationRate, m.operationCount*int64(time.Second/loadWindow))
		return false
	}
	m.last = load{OperationRate: int64(float64(m.operationCount) / elapsed.Seconds()), ClientCount: int64(len(m.clients))}
	m.windowStart, m.operationCount = now, 0
	clear(m.clients)
	return true
}

// computeTickInterval returns zero for a few clients that wait for each answer, however fast they are:
// each adds at most one operation per round trip. A node without a gateway multiplies interval by storageFactor.
//
// Each tick costs a storage node an allocation, a log sync and their wake-ups, however few writes it has. With many
// such nodes, or at a rate that makes cores scarce, they therefore use every second tick of the gateways, which delays
// no read. See journal/many-shards.md and journal/storage-cpu.md.
func computeTickInterval(thresholds *tuning.Tick, measured load, roundTrip time.Duration, leadingNodeCount int) (interval time.Duration, storageFactor int) {
	concurrency := float64(measured.OperationRate) * max(roundTrip, thresholds.MinRoundTrip).Seconds()
	share := min(max((concurrency-thresholds.MinConcurrency)/thresholds.ConcurrencyRange, 0), 1)
	limit := min(max(time.Duration(measured.ClientCount)*thresholds.IntervalPerClient, thresholds.BusyInterval), thresholds.MaxInterval)
	storageFactor = 1
	skipsTicks := leadingNodeCount >= thresholds.MinLeadingNodeCount || measured.OperationRate >= thresholds.MinSkippingRate
	if skipsTicks && 2*limit.Round(tickResolution) <= thresholds.MaxStorageInterval {
		storageLimit := min(time.Duration(leadingNodeCount)*thresholds.IntervalPerLeadingNode, thresholds.MaxStorageInterval)
		limit, storageFactor = min(max(limit, storageLimit/2), thresholds.MaxInterval), 2
	}
	return time.Duration(share * float64(limit)), storageFactor
}

// tickController sets the tick interval of a client's node.
type tickController struct {
	loop *eventloop.Loop
	// ownLoad gives an estimate where reportedLoad has no rate: behind a relay before format version 6.
	ownLoad      loadMeter
	reportedLoad load
	// minRoundTrip covers the current window of ownLoad and lastRoundTrip the one before. A minimum is
	// unaffected by a stall.
	minRoundTrip, lastRoundTrip time.Duration
	expiryTimer                 *eventloop.Timer
	// interval is the moving average, as of updateTime.
	interval, updateTime time.Duration
	stretch              tickStretch
	// leadingNodeCount estimates the nodes that lead a shard with keys.
	leadingNodeCount      int
	isGateway, isDiskless bool
}

func (t *tickController) followState(state *cluster.State) {
	shards, storageNodeCount := map[domain.ShardID]bool{}, 0
	for _, route := range state.Routing {
		shards[route.Shard] = true
	}
	for _, node := range state.Nodes {
		if node.HasRole(cluster.RoleStorage) {
			storageNodeCount++
		}
		if node.ID == t.loop.ID {
			t.isGateway = node.HasRole(cluster.RoleGateway)
			t.isDiskless = t.isGateway && len(node.Roles) == 1
		}
	}
	t.leadingNodeCount = min(len(shards), storageNodeCount)
}

func (t *tickController) recordAllocation(operationCount int64, roundTrip time.Duration) {
	now := t.loop.GetTime()
	t.minRoundTrip = min(t.minRoundTrip, roundTrip)
	if t.ownLoad.addOperations(now, t.loop.ID, operationCount) || t.expiryTimer == nil {
		t.lastRoundTrip, t.minRoundTrip = t.minRoundTrip, roundTrip
		t.expiryTimer.Stop()
		t.expiryTimer = t.loop.RunAfter(tickLifetime, func() { t.loop.SetTickInterval(0) })
	}
	measured := t.reportedLoad
	if measured.OperationRate == 0 {
		measured.OperationRate = t.ownLoad.last.OperationRate * max(measured.ClientCount, 1)
	}
	target, factor := computeTickInterval(&t.loop.Tuning.Tick, measured, t.lastRoundTrip, t.leadingNodeCount)
	if t.isGateway {
		factor = 1
	}
	weight := min(float64(now-t.updateTime)/float64(smoothingTime), 1)
	if busyInterval := t.loop.Tuning.Tick.BusyInterval; target >= busyInterval && t.interval < busyInterval/stepDivisor {
		weight = 1
	}
	t.interval, t.updateTime = t.interval+time.Duration(weight*float64(target-t.interval)), now
	maxInterval := maxStretchedStorageInterval
	if t.isDiskless {
		maxInterval = maxStretchedGatewayInterval
	}
	maxInterval = min(maxInterval, time.Duration(measured.ClientCount)*maxStretchPerClient)
	t.stretch.addRoundTrip(now, roundTrip, t.loop.GetTickInterval(), maxInterval)
	interval := time.Duration(factor) * t.interval.Round(tickResolution)
	if interval > 0 {
		interval = max(interval, t.stretch.minInterval.Round(tickResolution))
	}
	t.loop.SetTickInterval(interval)
}

// RefreshTickInterval asks the members for their load, unless a recent allocation has. A node that is busy
// but leads no shard would otherwise have no tick interval.
func (c *Client) RefreshTickInterval() {
	if c.loop.GetTime()-c.tick.updateTime >= tickLifetime/2 && c.collecting == nil {
		c.Allocate(0, func(Range) {})
	}
}
