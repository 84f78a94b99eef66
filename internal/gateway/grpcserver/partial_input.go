package grpcserver

import "container/list"

// The partial input of all connections may take 1/partialInputDivisor of Options.MessageMemory, and is additional
// to it. A worker has at least minPartialInputBytes, which exceeds what one connection can hold.
const partialInputDivisor, minPartialInputBytes = 2, 512 << 10

// partialInputSet bounds what the connections of a worker keep between two reads: the start of a TLS record, of a
// frame or of a header. A read that exceeds the limit closes the connections that have not completed a frame for longest.
// A reset of their streams would free nothing.
type partialInputSet struct {
	// connections holds each *connection with a positive partialInputCharge, in the order of their last complete frames.
	connections list.List
	usedBytes   int64
}

func (c *connection) getPartialInputSize() int {
	if c.phase == phaseClosed {
		return 0
	}
	size := cap(c.partialFrame)
	if c.partialHeaders != nil {
		size += cap(c.partialHeaders.partialToken)
	}
	if c.session != nil {
		size += c.session.getRetainedSize()
	}
	return size
}

// updatePartialInputCharge follows each read, and the close.
func (c *connection) updatePartialInputCharge() {
	set, size, hasProgress := &c.worker.partialInput, c.getPartialInputSize(), c.hasNewFrame
	set.usedBytes += int64(size - c.partialInputCharge)
	c.partialInputCharge, c.hasNewFrame = size, false
	switch element := c.partialInputElement; {
	case element == nil && size > 0:
		c.partialInputElement = set.connections.PushBack(c)
	case element != nil && size == 0:
		set.connections.Remove(element)
		c.partialInputElement = nil
	case element != nil && hasProgress:
		set.connections.MoveToBack(element)
	}
}

func (w *worker) limitPartialInput() {
	limit := max(w.options.MessageMemory.GetLimit()/int64(partialInputDivisor*w.options.WorkerCount), minPartialInputBytes)
	for w.partialInput.usedBytes > limit {
		w.partialInput.connections.Front().Value.(*connection).close()
	}
}
