package simulation

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/flowcontrol"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/gateway/rangedelete"
)

// putDuringDeletion puts earlyKey 500 ms after the commit of a deletion, which reaches the late shard after commitDelay.
// It returns the time from the commit to both answers.
func (d *deletionTest) putDuringDeletion(commitDelay time.Duration, expectedErr error) time.Duration {
	var result rangedelete.Result
	var deletionErr, putErr error
	undo, answerCount := d.dropStep(wire.DeletionCommit), 0
	d.history.AddRangeDeletion(deletedSpan)
	d.runRequestTask(d.getGateway(0).process, func(task *eventloop.Task, p *process) {
		result, deletionErr = p.Deleter.DeleteRange(task, 0, deletedSpan, func() bool { return false })
		answerCount++
	})
	d.waitUntil(d.task, "the commit", func() bool {
		deletions := d.getState().Deletions
		return len(deletions) > 0 && deletions[0].Phase == cluster.DeletionCommitted
	})
	commitTime := d.world.GetTime()
	d.task.Loop.RunAfter(commitDelay, undo)
	d.task.Sleep(500 * time.Millisecond)
	d.sendRequest(d.getGateway(1).process, earlyKey, wire.MutationPut, func(err error) {
		putErr = err
		answerCount++
	})
	d.waitUntil(d.task, "both answers", func() bool { return answerCount == 2 })
	duration := d.world.GetTime() - commitTime
	if putErr != nil || !errors.Is(deletionErr, expectedErr) {
		d.failTask(d.task, ruleRecovery, "the put has error %v and the deletion %v, expected nil and %v", putErr, deletionErr, expectedErr)
	}
	if deletionErr == nil {
		d.requireCount(deletedSpan, result.Revision, 0, nil)
	}
	d.requireCount(deletedSpan, 0, 1, nil)
	return duration
}

func TestRangeDeletionRevisionPrecedesAPutOnAFinishedShard(t *testing.T) {
	runDeletionTest(t, func(d *deletionTest) { d.putDuringDeletion(time.Second, nil) })
}

func TestRangeDeletionRevisionPrecedesAPutDuringALongDeletion(t *testing.T) {
	runDeletionTest(t, func(d *deletionTest) {
		const batchCount, minDuration = 20, 5 * time.Second
		p, putCount := d.getGateway(1).process, 0
		for batch := range batchCount {
			d.runOnProcess(p, func() {
				for index := range flowcontrol.DeleteBatchKeyCount {
					p.Gateway.Write(wire.Write{Key: fmt.Sprintf("%s/%d/%d", lateKey, batch, index), Mutation: wire.MutationPut}, func(_ *wire.WriteReply, err error) {
						if err == nil {
							putCount++
						}
					})
				}
			})
			d.waitUntil(d.task, "a batch of puts", func() bool { return putCount == (batch+1)*flowcontrol.DeleteBatchKeyCount })
		}
		replicas := d.listReplicaMachines(d.getState().FindShard(d.lateShard))
		for _, from := range replicas {
			for _, to := range excludeMachines(replicas, from) {
				d.network.linkDelays[from.ID][to.ID] = 100 * time.Millisecond
			}
		}
		defer clear(d.network.linkDelays[:])
		if duration := d.putDuringDeletion(0, nil); duration < minDuration {
			d.failTask(d.task, ruleRecovery, "the deletion took %v, expected at least %v to exceed the controller's progress timeout", duration, minDuration)
		}
	})
}

func TestRangeDeletionRevisionIsWithheldAfterAPutBesideAStalledShard(t *testing.T) {
	runDeletionTest(t, func(d *deletionTest) { d.putDuringDeletion(5*time.Second, rangedelete.ErrNoRevision) })
}

func TestRangeDeletionRevisionIsWithheldAfterAPutOfAStaleGateway(t *testing.T) {
	runDeletionTest(t, func(d *deletionTest) {
		defer d.freezeViews([]*machine{d.getGateway(1)})()
		d.putDuringDeletion(2*time.Second, rangedelete.ErrNoRevision)
	})
}
