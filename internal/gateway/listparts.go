package gateway

import (
	"fmt"
	"math"

	"github.com/rovana-cloud/kshard/internal/base/eventloop"
)

// maxResponseBytes bounds the keys of one response. gRPC clients accept less than 2 GiB, of which the
// other fields take under 64 bytes.
const maxResponseBytes = math.MaxInt32 - 64

// deliveryMode is what a listReader does with the keys that it reads.
type deliveryMode uint8

const (
	// deliverWhole buffers all keys and sends one chunk.
	deliverWhole deliveryMode = iota
	// deliverChunks sends each page as a chunk.
	deliverChunks
	// deliverNothing only sums their sizes.
	deliverNothing
)

// readInParts serves a response that is too large to buffer. A gRPC message starts with its length, so
// the snapshot is read twice: once for the length and once for the content.
//
// A response is never shortened instead. kube-apiserver computes remainingItemCount from the limit that it
// asked for, and before 1.37 reads only one response of an unlimited list.
func (r *listReader) readInParts(task *eventloop.Task) error {
	sender := *r
	r.mode = deliverNothing
	if err := r.readKeys(task); err != nil {
		return err
	}
	sender.mode, sender.responseBytes = deliverChunks, r.getEncodedBytes()
	if r.request.Hint != nil {
		sender.count, sender.targetCount = r.count, r.targetCount
	}
	return sender.readKeys(task)
}

// getEncodedBytes returns the size in a response of all keys read.
func (r *listReader) getEncodedBytes() int64 { return r.readBytes - r.readCount*keyValueOverhead }

// isTooLargeToBuffer extrapolates from the keys read. An error in either direction costs only time.
func (r *listReader) isTooLargeToBuffer() bool {
	if r.isBulk || r.readCount == 0 || r.readCount >= r.targetCount {
		return false
	}
	maxBytes := r.gateway.admission.getMaxBufferedBytes()
	if r.request.IsStream {
		maxBytes = streamWindow * r.gateway.admission.getReservation(classRunning)
	}
	if r.request.Hint != nil {
		return r.readBytes > maxBytes // The number of matches is unknown.
	}
	return float64(r.readBytes)/float64(r.readCount)*float64(r.targetCount) > float64(maxBytes)
}

// markBulk returns errRestart unless the list may keep what it has read.
func (r *listReader) markBulk() error {
	r.isBulk = true
	r.account.setMemoryKind(memoryBulk)
	if r.mode != deliverWhole && (r.hasSentChunk || r.account.memory.GetHeadroom() >= 0) {
		return nil
	}
	r.isSentInParts = !r.request.IsStream
	return errRestart
}

// checkResponseSize runs after each page.
func (r *listReader) checkResponseSize() error {
	switch encodedBytes := r.getEncodedBytes(); {
	case r.isTooLargeToBuffer():
		return r.markBulk()
	case r.mode == deliverNothing && encodedBytes > maxResponseBytes:
		return fmt.Errorf("%w: the first %d of the %d requested keys of %v exceed gRPC's limit of 2 GiB; use a lower limit or RangeStream",
			ErrResponseTooLarge, r.readCount, r.targetCount, r.request.Span)
	case r.responseBytes > 0 && (encodedBytes > r.responseBytes || (encodedBytes == r.responseBytes) != (r.readCount == r.targetCount)):
		return fmt.Errorf("%w: two reads of %v at revision %d returned different sizes", ErrUnavailable, r.request.Span, r.snapshot)
	}
	return nil
}
