package wire

import "time"

// WriteStages divides the time that a leader took for a write: the wait for a round, the allocation of
// its revision, and its replication and apply. It serves only the log of slow requests.
type WriteStages struct {
	Queue, Sequencer, Commit time.Duration
}

// Code implements Coder.
func (s *WriteStages) Code(c *Codec) {
	CodeInt(c, &s.Queue)
	CodeInt(c, &s.Sequencer)
	CodeInt(c, &s.Commit)
}
