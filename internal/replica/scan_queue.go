package replica

import (
	"cmp"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/flowcontrol"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/base/kubeobject"
	"github.com/rovana-cloud/kshard/internal/base/wire"
)

const (
	// maxScanWait is below the client's first timeout, so that a queue holds few abandoned scans.
	maxScanWait = 800 * time.Millisecond

	// A scan is expected to take scanStartTime, and keyTime for each key that it may return. One key is
	// expected for each typicalKeyBytes of its byte limit.
	scanStartTime   = 100 * time.Microsecond
	keyTime         = 2 * time.Microsecond
	typicalKeyBytes = 1 << 10

	// urgentWeight gives the history reads of open watches, and the scans with priority, that many times the time of a list.
	urgentWeight = 8
)

// scanFlow groups the scans that share one turn.
type scanFlow struct {
	shard domain.ShardID
	kind  wire.Kind
	// scope is the prefix of a namespace or a type. It stands for the user.
	scope string
	// attribute is the first of a hint. So lists by an indexed attribute do not queue behind those that read every value.
	attribute kubeobject.Attribute
}

// scanQueue bounds the concurrency of the scans, counts and history reads of all replicas of a node. With
// the limit on the size of a page, that bounds their memory. The store bounds the work of each.
//
// Flows get equal time in a slot. A scan is queued at its expected duration and charged for any excess,
// which covers deleted keys, old versions and disk reads alike.
type scanQueue struct {
	service   *Service
	freeSlots int
	waiting   flowcontrol.FairQueue[scanFlow, queuedScan]
}

type queuedScan struct {
	flow                          scanFlow
	expectedDuration, arrivalTime time.Duration
	// weight, if positive, divides the charge for the excess.
	weight int64
	// run must call releaseSlot exactly once, also if isAdmitted is false.
	run func(isAdmitted bool, releaseSlot func())
}

// newScan returns the queue entry, without run, of a request that returns at most maxKeyCount keys and
// maxBytes of span.
func (r *replica) newScan(kind wire.Kind, span keyspace.Span, maxKeyCount, maxBytes int64) queuedScan {
	scope := r.layout.FindSpanScope(span)
	return queuedScan{
		flow:             scanFlow{shard: r.group.Shard, kind: kind, scope: cmp.Or(scope.Namespace, scope.Type)},
		expectedDuration: scanStartTime + keyTime*time.Duration(max(min(maxKeyCount, maxBytes/typicalKeyBytes), 0)),
	}
}

func (q *scanQueue) addScan(scan queuedScan) {
	scan.arrivalTime = q.service.loop.GetTime()
	q.waiting.Push(scan.flow, int64(scan.expectedDuration), scan)
	q.startScans()
}

func (q *scanQueue) startScans() {
	loop := q.service.loop
	for q.freeSlots > 0 && q.waiting.GetLength() > 0 {
		next, startTime := q.waiting.Pop(), loop.GetTime()
		q.freeSlots--
		q.service.scanTimes.Queue.AddDuration(startTime - next.arrivalTime)
		next.run(startTime-next.arrivalTime < maxScanWait, func() {
			// A pause of the process must not become a long delay of the flows that happened to run.
			const maxExcess = 20 * time.Millisecond
			q.waiting.AddCost(next.flow, int64(min(max(loop.GetTime()-startTime-next.expectedDuration, 0), maxExcess))/max(next.weight, 1))
			loop.Defer(q.releaseSlot)
		})
	}
}

func (q *scanQueue) releaseSlot() {
	q.freeSlots++
	q.startScans()
}
