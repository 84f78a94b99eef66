package replica

import (
	"time"

	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/failpoint"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/raftgroup"
	"github.com/rovana-cloud/kshard/internal/raftgroup/raftstore"
)

// proposalQueue appends the entries of one term to the log, and passes each result to its proposer.
type proposalQueue struct {
	loop  *eventloop.Loop
	group *raftgroup.Group
	term  uint64
	// buffer is the node's encoding buffer.
	buffer      *[]byte
	hasResigned bool
	// elapsedOffset converts the loop's time to the shard's elapsed time.
	elapsedOffset time.Duration
	proposalTime  time.Duration
	// unapplied is in log order.
	unapplied      []proposal
	unappliedBytes int
}

type proposal struct {
	index     uint64
	byteCount int
	// done receives nil if leadership ends first.
	done func(*applyResult)
}

func (q *proposalQueue) getElapsed() time.Duration { return q.loop.GetTime() + q.elapsedOffset }

// propose appends a command to the log. If it returns false, the command is in no log and done is
// never called.
func (q *proposalQueue) propose(body command, done func(*applyResult)) bool {
	if q.hasResigned || (!failpoint.IsEnabled("altered-move-chunk-is-committed") && q.hasAlteredVersion(body)) {
		return false
	}
	entry := &logEntry{elapsed: q.getElapsed(), command: body, countsRecreations: true, addsKeyChecksums: true}
	// codec.Append would encode the entry twice to find its version.
	data, err := codec.AppendInVersion((*q.buffer)[:0], q.loop.GetActiveVersion(), entry)
	if err != nil {
		q.loop.Halt(err)
		return false
	}
	*q.buffer = data
	index, ok := q.group.Propose(data)
	if ok {
		q.unapplied = append(q.unapplied, proposal{index: index, byteCount: len(data), done: done})
		q.unappliedBytes, q.proposalTime = q.unappliedBytes+len(data), q.loop.GetTime()
	}
	return ok
}

// finishProposal reports whether entry was a proposal of this term.
func (q *proposalQueue) finishProposal(entry raftstore.Entry, result *applyResult) bool {
	if len(q.unapplied) == 0 || q.unapplied[0].index != entry.Index || entry.Term != q.term {
		return false
	}
	finished := q.unapplied[0]
	q.unapplied[0], q.unapplied = proposal{}, q.unapplied[1:]
	q.unappliedBytes -= finished.byteCount
	finished.done(result)
	return true
}

func getResultStatus(result *applyResult) wire.Status {
	if result == nil {
		return wire.StatusNotLeader
	}
	return result.status
}

func (q *proposalQueue) hasCapacity() bool { return q.unappliedBytes < maxUnappliedBytes }

func (q *proposalQueue) abandonProposals() {
	for _, pending := range q.unapplied {
		pending.done(nil)
	}
}
