package wire

import (
	"time"

	"github.com/rovana-cloud/kshard/internal/base/codec"
)

// WriteStages divides the time that a leader took for a write: the wait for a round, the allocation of
// its revision, and its replication and apply. It serves only the log of slow requests.
type WriteStages struct {
	Queue, Sequencer, Commit time.Duration
}

// Code implements codec.Coder.
func (s *WriteStages) Code(c *codec.Codec) {
	codec.CodeInt(c, &s.Queue)
	codec.CodeInt(c, &s.Sequencer)
	codec.CodeInt(c, &s.Commit)
}
