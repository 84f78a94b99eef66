package grpcserver

import (
	"cmp"
	"slices"

	"golang.org/x/net/http2"
)

// reserveExcessDivisor limits a response beyond the reserve to that fraction of the free Options.MessageMemory.
const reserveExcessDivisor = 4

// canExceedReserve reports whether c may queue a response of size bytes although the connections of other workers fill the
// reserve. It cannot evict those, so each worker may exceed the reserve until it holds enough for an eviction.
func (c *connection) canExceedReserve(size int64) bool {
	w := c.worker
	return c.budgets.getLargeResponseBytes() == 0 && w.budgets.getLargeResponseBytes() < size &&
		size <= w.options.MessageMemory.GetHeadroom()/reserveExcessDivisor
}

// tryEvictResponses frees size bytes of large responses for c by ending calls of other connections of its worker, and reports whether
// it has. Connections that stop reading together can fill the reserve before any of them counts as a slow reader.
//
// A connection that loses its last response counts as one. Its retry thus evicts no other, and transfers still finish if
// all clients are slow.
func (c *connection) tryEvictResponses(size int64) bool {
	w := c.worker
	holders, targetSize := c.listEvictableHolders(size), w.budgets.getLargeResponseBytes()-size
	for _, holder := range holders {
		// The newest calls have transferred least.
		for index := len(holder.streams.entries) - 1; index >= 0 && w.budgets.getLargeResponseBytes() > targetSize; index-- {
			if stream := holder.streams.entries[index].stream; stream != nil && stream.hasEvictableResponse() {
				holder.evictResponse(stream)
				index = min(index, len(holder.streams.entries))
			}
		}
		if holder.budgets.getLargeResponseBytes() == 0 {
			holder.slowReaderEndTime = w.now + w.options.StallTimeout
		}
	}
	return w.budgets.getLargeResponseBytes() <= targetSize
}

// evictResponse ends the call with the code Unavailable. It requires stream.hasEvictableResponse.
func (c *connection) evictResponse(stream *Stream) {
	if stream.transfer == nil {
		c.resetStalledStream(stream)
	} else {
		// After part of a message, grpc-go ignores trailers and reports Internal. Only this reset code maps to Unavailable.
		c.resetStream(stream, http2.ErrCodeRefusedStream)
	}
}

// listEvictableHolders returns connections that together hold size bytes of evictable responses, or nil. Each holds more than
// c will, unless c holds nothing. It selects those that have transferred nothing for longest.
func (c *connection) listEvictableHolders(size int64) (holders []*connection) {
	minSize := c.budgets.getLargeResponseBytes()
	if minSize > 0 {
		minSize += size
	}
	for _, other := range c.worker.connections {
		if other.budgets.getLargeResponseBytes() > minSize {
			holders = append(holders, other)
		}
	}
	slices.SortFunc(holders, func(a, b *connection) int { return cmp.Compare(a.transferNumber, b.transferNumber) })
	for index, holder := range holders {
		if size -= holder.countEvictableBytes(); size <= 0 {
			return holders[:index+1]
		}
	}
	return nil
}

// recordTransfer follows each DATA frame that c sends, and its first queued large response. worker.now is too coarse for that order.
func (c *connection) recordTransfer() {
	c.worker.transferCount++
	c.transferNumber = c.worker.transferCount
}

func (c *connection) countEvictableBytes() (byteCount int64) {
	for stream := range c.streams.visitStreams {
		if stream.hasEvictableResponse() {
			byteCount += int64(stream.queue[0].charge)
		}
	}
	return min(byteCount, c.budgets.getLargeResponseBytes()) // Responses with shared memory have one charge.
}

// hasEvictableResponse excludes a partly sent response that REFUSED_STREAM must not end: gRPC would resend a request with
// side effects, and a proxy may pass on another code or take the reset for a failure of the server.
func (s *Stream) hasEvictableResponse() bool {
	return len(s.queue) > 0 && !s.HasOwnLimits && s.queue[0].size > MaxSmallMessageSize &&
		(s.transfer == nil || !s.method.HasSideEffects && !s.connection.isProxy)
}

func (b *budgets) getLargeResponseBytes() int64 { return b[kindLargeResponses].GetUsed() }
