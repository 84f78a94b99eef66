package shard

import "time"

type scanClass int

// The classes of scans, by falling priority.
const (
	// classSmall holds counts, lists of one namespace, and reads of history.
	classSmall scanClass = iota
	classContinuation
	classFirstPage
	classCount
)

// classDelays is how long a scan yields to later scans of classSmall. No class starves.
var classDelays = [classCount]time.Duration{0, 20 * time.Millisecond, 200 * time.Millisecond}

// maxScanWait is below the client's first timeout, so that a queue holds few abandoned scans.
const maxScanWait = 800 * time.Millisecond

// minScanBacklog is the number of waiting large scans that counts as a backlog. It exceeds what one
// list sends to a replica at once.
const minScanBacklog = 5

// scanQueue bounds the concurrency of scans across all replicas of a node. With the limit on the
// size of a page, that bounds their memory.
type scanQueue struct {
	service   *Service
	freeSlots int
	// pausedCount is the number of free slots that only classSmall may take.
	pausedCount int
	queues      [classCount][]queuedScan
}

type queuedScan struct {
	arrivalTime time.Duration
	// run must call releaseSlot exactly once, also if isAdmitted is false.
	run func(isAdmitted bool, releaseSlot func())
}

func (q *scanQueue) addScan(class scanClass, run func(isAdmitted bool, releaseSlot func())) {
	q.queues[class] = append(q.queues[class], queuedScan{arrivalTime: q.service.loop.GetTime(), run: run})
	q.startScans()
}

func (q *scanQueue) startScans() {
	loop := q.service.loop
	for q.freeSlots > 0 {
		class := q.selectClass()
		if class == classCount {
			return
		}
		next, startTime := q.queues[class][0], loop.GetTime()
		q.queues[class][0], q.queues[class] = queuedScan{}, q.queues[class][1:]
		q.freeSlots--
		next.run(startTime-next.arrivalTime < maxScanWait, func() {
			// While point requests are arriving, a backlog of large scans gets half of each slot.
			if class != classSmall && q.service.pacer.isBusy() && len(q.queues[classContinuation])+len(q.queues[classFirstPage]) >= minScanBacklog {
				q.pausedCount++
				loop.RunAfter(loop.GetTime()-startTime, func() {
					q.pausedCount--
					q.startScans()
				})
			}
			loop.Defer(q.releaseSlot)
		})
	}
}

func (q *scanQueue) releaseSlot() {
	q.freeSlots++
	q.startScans()
}

// selectClass returns the class whose oldest scan is due first, or classCount if none may start.
func (q *scanQueue) selectClass() scanClass {
	selected, earliest := classCount, time.Duration(0)
	for class := range classCount {
		if len(q.queues[class]) == 0 || (class != classSmall && q.freeSlots <= q.pausedCount) {
			continue
		}
		if dueTime := q.queues[class][0].arrivalTime + classDelays[class]; selected == classCount || dueTime < earliest {
			selected, earliest = class, dueTime
		}
	}
	return selected
}
