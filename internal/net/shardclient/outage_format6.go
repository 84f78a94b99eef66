package shardclient

import (
	"time"

	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/wire"
)

// Format version 6 has no wire.Header.CommitDelay, so the client infers a stall from its own operations.
// This file can be deleted once codec.MinActiveVersion is 7.

// inferStallDuration returns for how long other shards have committed writes while the leader has left the operations unanswered.
func (s *shardState) inferStallDuration() time.Duration {
	if s.client.loop.IsVersionActive(codec.Version7) {
		return 0
	}
	return s.client.commitTime - s.progressTime
}

// recordOperationReply ignores a read beside open writes, because a leader that cannot commit may still answer it.
func (s *shardState) recordOperationReply(isWrite bool, status wire.Status) {
	now := s.client.loop.GetTime()
	if isWrite || len(s.openAttempts) == 0 {
		s.progressTime = now
	}
	if isWrite && status == wire.StatusOK {
		s.client.commitTime = now
	}
}
