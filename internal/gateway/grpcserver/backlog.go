package grpcserver

// The output that the sockets have not accepted is charged to Server.backlogMemory. Writes shrink as they use up
// its first half. Control frames cannot wait, so they may use the other half.
const (
	// minWriteSize is the size of a write while that memory is exhausted.
	minWriteSize = 4 << 10
	// unchargedBacklogSize covers one such write. Options.MaxConnections bounds its sum.
	unchargedBacklogSize = 2 * minWriteSize
	// The memory is 1/backlogMemoryDivisor of Options.MessageMemory, and additional to it.
	backlogMemoryDivisor = 8
	minBacklogMemory     = 4 << 20
)

// getWriteSize returns about how many bytes the next write of a connection may have.
func (s *Server) getWriteSize() int {
	freeSize := s.backlogMemory.GetLimit()/2 - s.backlogMemory.GetUsed()
	return int(min(max(freeSize/2, minWriteSize), maxWriteSize))
}

// updateBacklogCharge follows each change of the unsent bytes of a connection that has or had a backlog. It
// closes the connection if they have grown beyond the limit.
func (c *connection) updateBacklogCharge() {
	charge := 0
	if len(c.backlog) > 0 {
		charge = max(c.backlogCapacity+len(c.controlFrames)-unchargedBacklogSize, 0)
	}
	memory, growth := c.worker.server.backlogMemory, charge-c.backlogCharge
	c.backlogCharge = charge
	if memory.Add(int64(growth)); growth > 0 && memory.GetHeadroom() < 0 {
		c.close()
	}
}
