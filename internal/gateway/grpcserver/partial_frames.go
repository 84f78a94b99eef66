package grpcserver

// The incomplete frames of all connections may take 1/partialFrameDivisor of Options.MessageMemory, and are additional to it.
const partialFrameDivisor = 8

// closeStalledFrames closes connections that have stopped inside a frame, while the worker's incomplete frames exceed
// its share. A reset of their streams would free neither the frame nor the buffers of TLS.
func (w *worker) closeStalledFrames() {
	excessBytes := -w.options.MessageMemory.GetLimit() / int64(partialFrameDivisor*w.options.WorkerCount)
	isSaturated := w.isSaturated()
	for _, c := range w.connections {
		excessBytes += int64(cap(c.partialFrame))
		// The server does not read such a connection, so its silence is not the client's.
		if isSaturated || len(c.backlog) > 0 {
			c.readTime = w.now
		}
	}
	for _, c := range w.connections {
		if excessBytes > 0 && len(c.partialFrame) > 0 && w.now-c.readTime > contendedStallTimeout {
			excessBytes -= int64(cap(c.partialFrame))
			c.close()
		}
	}
}
