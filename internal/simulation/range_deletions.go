package simulation

import (
	"errors"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/gateway/rangedelete"
)

func (s *simulation) hasRangeDeletions() bool { return s.options.Seed%3 == 2 }

// runRangeDeleter deletes random spans, through any gateway and without waiting for the answers.
func (c *clients) runRangeDeleter(task *eventloop.Task) {
	for ; !c.isStopping; task.Sleep(c.world.DrawDuration(0, time.Second)) {
		p := c.drawProcess(cluster.RoleGateway)
		if p == nil || p.requestCount >= maxOpenRequestCount/2 || c.isCheckingRecovery {
			continue
		}
		timeout := drawElement(c.random, c.drawSkewedDuration(time.Second), 2*time.Second, 2*time.Second)
		c.sendRangeDeletion(p, drawElement(c.random, querySpans...), timeout, func(rangedelete.Result, error) {})
	}
}

// sendRangeDeletion is like sendWrite. The client cancels the call after timeout.
func (c *clients) sendRangeDeletion(p *process, span keyspace.Span, timeout time.Duration, done func(rangedelete.Result, error)) {
	c.callGateway(p, func(finish func(error) bool) {
		record, deadline := c.history.AddRangeDeletion(span), c.world.GetTime()+timeout
		p.Loop.StartTask(func(task *eventloop.Task) {
			result, err := p.Deleter.DeleteRange(task, 0, span, func() bool { return c.world.GetTime() > deadline })
			if !finish(err) {
				return
			}
			c.logger.Debug("range deletion", "node", p.Loop.ID, "span", span, "result", result, "error", err)
			if err == nil {
				c.history.AddRangeDeletionReply(record, result.PreviousRevision, result.Revision, result.DeletedCount)
				c.result.Counts["answer: range deletion"]++
			} else if errors.Is(err, rangedelete.ErrAborted) {
				c.history.RemoveRangeDeletion(record)
				c.result.Counts["answer: aborted range deletion"]++
			} else if errors.Is(err, rangedelete.ErrNoRevision) {
				c.result.Counts["answer: range deletion without a revision"]++
			}
			if result.PreviousRevision != 0 {
				c.revisions = append(c.revisions, max(result.PreviousRevision, (result.PreviousRevision+result.Revision)/2))
			}
			done(result, err)
		})
	})
}

// observeDeletions records the commits in state, and directs requests at their spans.
func (c *clients) observeDeletions(state *cluster.State) {
	for _, deletion := range state.Deletions {
		if deletion.Phase == cluster.DeletionCommitted {
			c.history.AddRangeCommit(deletion.Span.Span, deletion.Revision)
		}
		if c.hasClients && c.drawChance(0.3) {
			c.scheduleRequestsInSpan(deletion.Span.Span)
		}
	}
}
