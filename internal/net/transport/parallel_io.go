package transport

// A coordinator of a large cluster answers hundreds of nodes in each tick, and the socket calls cost it more than the
// requests do. With Options.UsesParallelIO, a batch that has packets for many peers leaves their writes to another
// goroutine, and the receiver goes on reading instead of running a large batch itself. journal/coordinator-loop.md has the measurements.

// MinParallelPacketCount is the number of packets from which that saves the loop more than waking another thread costs.
const MinParallelPacketCount = 8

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
