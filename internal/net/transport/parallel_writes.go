package transport

// A coordinator of a large cluster answers hundreds of nodes in each tick, and a write costs it more than the
// request does. With Options.WritesInParallel, a batch that has packets for many peers leaves their writes to another
// goroutine. journal/coordinator-loop.md has the measurements.

// MinParallelWriteCount is the number of packets from which that saves the loop more than starting the goroutine costs.
const MinParallelWriteCount = 8

// postponeFrames is sendFrames, but the write happens in the next writePostponed or writeFrames.
func (c *connection) postponeFrames(frames []byte) {
	c.recordSend()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.postponed = append(c.postponed, frames...)
}

func writePostponed(connections []*connection) {
	for _, c := range connections {
		c.writeFrames(nil, false)
	}
}
