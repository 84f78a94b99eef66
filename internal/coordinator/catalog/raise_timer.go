package catalog

import (
	"time"

	"github.com/rovana-cloud/kshard/internal/base/domain"
)

// lateRaiseDuration is the time after which the members may have used up their revisions.
const lateRaiseDuration = 250 * time.Millisecond

// raiseTimer notices a slow raise of the sequencer's ceiling, which stalls the allocations of all nodes alike.
type raiseTimer struct {
	// pendingID is the oldest raise that is not applied, or zero.
	pendingID    domain.RequestID
	proposalTime time.Duration
	// lateEndTime is when the heartbeats from after the last slow raise have arrived.
	lateEndTime time.Duration
}

func (t *raiseTimer) recordProposal(id domain.RequestID, now time.Duration) {
	if t.pendingID == (domain.RequestID{}) {
		t.pendingID, t.proposalTime = id, now
	}
}

func (t *raiseTimer) recordApplication(id domain.RequestID, now time.Duration) {
	if id != t.pendingID {
		return
	}
	// The members apply the raise up to one commit later than the leader.
	if duration := now - t.proposalTime; duration >= lateRaiseDuration {
		t.lateEndTime = now + duration + 2*HeartbeatInterval
	}
	t.pendingID = domain.RequestID{}
}

func (t *raiseTimer) isLate(now time.Duration) bool {
	return now < t.lateEndTime || t.pendingID != (domain.RequestID{}) && now-t.proposalTime >= lateRaiseDuration
}
