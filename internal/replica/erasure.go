package replica

import (
	"errors"
	"fmt"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/storage/engine"
)

const (
	// erasureDelayFactor times the duration of a step of an erasure passes before the next one.
	erasureDelayFactor = 3
	// maxErasureDelay bounds that delay. A step that takes seconds has mostly waited for a core, and thus yielded already.
	maxErasureDelay     = 3 * time.Second
	erasurePollInterval = 100 * time.Millisecond
)

// HasDiscardedHistory reports whether the node has a replica of shard without a version that a compaction at revision discards.
func (s *Service) HasDiscardedHistory(shard domain.ShardID, revision domain.Revision) bool {
	r := s.findReplica(shard)
	return r != nil && r.state.DiscardedRevision >= revision && !r.store.GetIndexState().NeedsPurge()
}

// EraseDeletedValues removes all that the node's replica of shard has deleted from the files of its database. It returns
// engine.ErrNoSpace if the next step does not fit on the disk. After that error, the caller may repeat the call.
func (s *Service) EraseDeletedValues(task *eventloop.Task, shard domain.ShardID, reportStep func(description string)) error {
	r, errChanged := s.findReplica(shard), fmt.Errorf("the replica of shard %d has changed during the rewrite", shard)
	if r == nil {
		return errChanged
	}
	erasure := r.db.NewErasure()
	defer erasure.Close()
	for !r.isClosed {
		var progress engine.ErasureProgress
		var stepErr error
		startTime := s.loop.GetTime()
		err := eventloop.Await(task, func(resolve func(error)) {
			r.group.RunInBackground(func() error {
				if progress, stepErr = erasure.RunStep(); errors.Is(stepErr, engine.ErrNoSpace) {
					return nil // Any other error stops the replica or the node.
				}
				return stepErr
			}, resolve)
		})
		switch {
		case err != nil:
			return err
		case stepErr != nil || progress.IsComplete:
			return stepErr
		case progress.IsWaiting:
			reportStep("waiting for a snapshot, a comparison or a compaction")
			task.Sleep(erasurePollInterval)
		case progress.RemainingBytes > 0:
			reportStep(fmt.Sprintf("compacting %d MiB", progress.RemainingBytes>>20+1))
			task.Sleep(min(erasureDelayFactor*(s.loop.GetTime()-startTime), maxErasureDelay))
		}
	}
	return errChanged
}
