package replica

import (
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/raftgroup"
	"github.com/rovana-cloud/kshard/internal/storage/mvcc"
)

// Expiry and discard keep pace with any write rate through credits. While there is a backlog, each write
// grants each of them cleanupFactor credits, and a credit allows one key or version regardless of the
// work in flight. In an overload cleanup therefore displaces writes. Both also run at a lower rate
// without credits, so they finish when the writes stop. journal/cleanup-pacing.md has the measurements.
const cleanupFactor = 2

// cleanupEnvironment is all that expirer and discarder see of their leader.
type cleanupEnvironment struct {
	loop      *eventloop.Loop
	group     *raftgroup.Group
	store     *mvcc.Store
	proposals *proposalQueue
	rounds    interface {
		enqueueWrite(accepted *attempt)
		demandRound(revision domain.Revision)
		requestRound()
	}
	replica interface {
		isIngesting() bool
		getCompactRevision() domain.Revision
		readInBackground(read func() error, done func(isValid bool))
	}
	// They only read the remaining fields.
	state    *state
	closed   *domain.Revision
	requests *requestMeter
}

// cleanup is the expiry and the discard of one term.
type cleanup struct {
	expirer   expirer
	discarder discarder
}

func newCleanup(l *leader) cleanup {
	environment := &cleanupEnvironment{
		loop: l.loop, group: l.group, store: l.store, proposals: &l.proposals, rounds: &l.rounds, replica: l.replica,
		state: &l.state, closed: &l.closed, requests: &l.service.requests,
	}
	return cleanup{
		expirer:   expirer{cleanupEnvironment: environment, window: minExpiryWindow, caughtUpTime: l.loop.GetTime()},
		discarder: discarder{cleanupEnvironment: environment},
	}
}

func (c *cleanup) tick() {
	c.expirer.tick()
	c.discarder.requestPeriodicStep()
}

func (c *cleanup) needsRound() bool { return c.discarder.isStepDue }

// continueCleanup must follow the proposals of each round, whose writes it takes.
func (c *cleanup) continueCleanup(writes []*attempt) {
	clientWriteCount := 0
	for _, write := range writes {
		if !write.isInternal() {
			clientWriteCount++
			if write.write != nil { // A finished attempt has none.
				c.expirer.creditBytes += cleanupFactor * getExcessKeyBytes(write.write.Key)
			}
		}
	}
	c.expirer.enqueueDeletes(cleanupFactor * clientWriteCount)
	c.discarder.proposeSteps(cleanupFactor * len(writes))
}
