package grpcserver

import (
	"cmp"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/rovana-cloud/kshard/internal/base/flowcontrol"
)

// memoryKind names a budget. Small and large messages have separate ones, so that large messages
// cannot displace small ones, even on their own connection.
type memoryKind uint8

const (
	kindOpenCalls memoryKind = iota
	kindSmallRequests
	kindLargeRequests
	kindSmallResponses
	kindLargeResponses
	memoryKindCount
)

const (
	// openCallBytes approximates the memory of an idle call, with the handler's state.
	openCallBytes = 1 << 10
	// A last response of up to maxAcknowledgementBytes, such as that of a successful write, is never dropped.
	maxAcknowledgementBytes = 128
	// Beyond Options.MaxStreams, another 1/reservedCallDivisor of it is open to the connections that have
	// few calls.
	reservedCallDivisor = 8
	// memoryShare is the part of the remaining memory that one kind, and one connection within it, may hold.
	memoryShare = 0.5
	// Shares leave nothing while slow readers are above theirs. A kind of response may therefore grow to firstResponseShare
	// for a connection that holds none, and to lightConnectionShare for one that holds at most 1/lightConnectionDivisor
	// of Options.MessageMemory.
	firstResponseShare, lightConnectionShare, lightConnectionDivisor = 0.75, 0.625, 32
	// workerFlushBytes bounds how far the server's budgets trail one worker during a turn.
	workerFlushBytes = 32 << 10
	// contendedStallTimeout replaces Options.StallTimeout for a call whose kind of memory is scarce.
	contendedStallTimeout = 3 * maxSweepInterval / 2
)

var (
	errTooManyStreams = status.Error(codes.ResourceExhausted, "the server has too many open calls: retry later")
	errPartialBytes   = status.Error(codes.ResourceExhausted, "too many bytes of incomplete requests are buffered: retry later")
	errRequestStalled = status.Error(codes.ResourceExhausted, "the upload of the request has stalled: retry later")
	// errResponseDropped is Unavailable, because the call may have taken effect.
	errResponseDropped = status.Error(codes.Unavailable, "too many response bytes are queued: the response was dropped")
)

// budgets holds a budget of each kind. Those of a connection are children of its worker's, which are
// buffers of the server's. No limit therefore depends on the number of workers.
type budgets [memoryKindCount]*flowcontrol.Budget

func newServerBudgets(options *Options) budgets {
	callCount := options.MaxStreams + options.MaxStreams/reservedCallDivisor
	all := budgets{kindOpenCalls: options.CallMemory.NewChild(int64(callCount)*openCallBytes, 1)}
	for kind := kindSmallRequests; kind < memoryKindCount; kind++ {
		all[kind] = options.MessageMemory.NewShare(memoryShare)
	}
	return all
}

func (b *budgets) newBuffers() (buffers budgets) {
	for kind, budget := range b {
		buffers[kind] = budget.NewBuffer(workerFlushBytes)
	}
	return buffers
}

func (b *budgets) newShares() (shares budgets) {
	for kind, budget := range b {
		shares[kind] = budget.NewShare(memoryShare)
	}
	return shares
}

func (b *budgets) flushBuffers() {
	for _, buffer := range b {
		buffer.Flush()
	}
}

func getRequestKind(size int) memoryKind {
	if size > MaxSmallMessageSize {
		return kindLargeRequests
	}
	return kindSmallRequests
}

func getResponseKind(size int) memoryKind {
	if size > MaxSmallMessageSize {
		return kindLargeResponses
	}
	return kindSmallResponses
}

// sharedCharge is the one charge for the queued messages that share their memory.
type sharedCharge struct {
	size, messageCount int
}

// getSharedMemory returns nil unless the item is a large SharedMessage.
func (i *outputItem) getSharedMemory() any {
	if i.size > MaxSmallMessageSize {
		if shared, isShared := i.message.(SharedMessage); isShared {
			return shared.GetSharedMemory()
		}
	}
	return nil
}

func (c *connection) tryChargeResponse(item *outputItem) bool {
	kind, memory := getResponseKind(item.size), item.getSharedMemory()
	if item.charge = item.size; item.isLast && item.size <= maxAcknowledgementBytes {
		c.budgets[kind].Add(int64(item.size))
		return true
	}
	if repetitive, isRepetitive := item.message.(RepetitiveMessage); isRepetitive {
		item.charge = min(item.size, repetitive.GetMemorySize())
	}
	if memory == nil {
		return c.tryAddResponseBytes(kind, int64(item.charge))
	}
	charge, isCharged := c.sharedCharges[memory]
	if !isCharged && !c.tryAddResponseBytes(kind, int64(item.size)) {
		return false
	}
	if c.sharedCharges == nil {
		c.sharedCharges = map[any]sharedCharge{}
	}
	c.sharedCharges[memory] = sharedCharge{cmp.Or(charge.size, item.size), charge.messageCount + 1}
	return true
}

func (c *connection) tryAddResponseBytes(kind memoryKind, size int64) bool {
	budget := c.budgets[kind]
	if size > budget.GetHeadroom() && !c.tryUseReserve(kind, size) {
		return false
	}
	if kind == kindLargeResponses && budget.GetUsed() == 0 {
		c.largeResponseTime = c.worker.now
		c.recordTransfer()
	}
	budget.Add(size)
	return true
}

// tryUseReserve reports whether c may exceed its share of kind by a response of size bytes.
func (c *connection) tryUseReserve(kind memoryKind, size int64) bool {
	memory, share := c.worker.options.MessageMemory, firstResponseShare
	if ownSize := c.budgets[kind].GetUsed(); ownSize > 0 {
		if share = lightConnectionShare; ownSize+size > memory.GetLimit()/lightConnectionDivisor {
			return false
		}
	}
	totalSize, isSlowReader := c.worker.server.budgets[kind].GetUsed(), kind == kindLargeResponses && c.worker.now < c.slowReaderEndTime
	isFree := float64(totalSize+size) <= share*float64(totalSize+memory.GetHeadroom())
	return !isSlowReader && (isFree || kind == kindLargeResponses && (c.canExceedReserve(size) || c.tryEvictResponses(size)))
}

func (c *connection) releaseResponse(item *outputItem) {
	size := item.charge
	if memory := item.getSharedMemory(); memory != nil {
		charge := c.sharedCharges[memory]
		if charge.messageCount--; charge.messageCount > 0 {
			c.sharedCharges[memory] = charge
			return
		}
		delete(c.sharedCharges, memory)
		size = charge.size
	}
	c.budgets[getResponseKind(item.size)].Add(-int64(size))
}

// hasTooManyCalls reports whether the newest call of c, which is already charged, exceeds a limit.
func (c *connection) hasTooManyCalls() bool {
	reservedBytes := int64(c.worker.options.MaxStreams/reservedCallDivisor) * openCallBytes
	return c.worker.budgets[kindOpenCalls].GetHeadroom() < reservedBytes && c.budgets[kindOpenCalls].GetHeadroom() < 0
}

func (w *worker) isLowOnMemory(kind memoryKind) bool {
	budget := w.server.budgets[kind]
	return budget.GetHeadroom() < budget.GetUsed()/2
}

// isStalled reports whether the client has held an incomplete request or an unread response for too long.
func (s *Stream) isStalled() bool {
	c := s.connection
	// A call that only waits for its turn on a busy connection is not the client's fault.
	kind, progressTime, isAdmitted := s.inputKind, s.progressTime, false
	switch {
	case len(s.queue) > 0 && !s.HasOwnLimits:
		kind = getResponseKind(s.queue[0].size)
		if s.sendWindow > 0 {
			progressTime = max(progressTime, c.dataTime)
		}
	case s.inputState == inputPaused, !s.isExpectingRequest(), len(s.partialInput) == 0 && s.method.IsBidirectional:
		return false
	default:
		// The calls of a proxy belong to different clients.
		if isAdmitted = s.inputState == inputAdmitted; !c.isProxy {
			progressTime = max(progressTime, c.inputTime)
		}
	}
	w := c.worker
	return w.now-s.progressTime > w.options.StallTimeout ||
		w.now-progressTime > contendedStallTimeout && (w.isLowOnMemory(kind) || isAdmitted && w.needsAdmittedMemory())
}

// needsAdmittedMemory is false while the worker reads nothing, because every request then appears to be stalled.
func (w *worker) needsAdmittedMemory() bool {
	return w.options.IsAdmissionDelayed != nil && w.options.IsAdmissionDelayed() && !w.isSaturated()
}

// refuse ends the call because a limit is reached. A bidirectional call gets Unavailable instead of the
// code of err, after which its client resumes on another endpoint.
func (s *Stream) refuse(err error) {
	if s.method.IsBidirectional {
		err = status.Error(codes.Unavailable, status.Convert(err).Message())
	}
	s.fail(err)
}
