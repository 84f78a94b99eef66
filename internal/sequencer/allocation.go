package sequencer

import (
	"math/bits"
	"slices"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
)

// memberSet is a set of member indexes.
type memberSet uint8

const allMembers = ^memberSet(0)

func (s memberSet) hasMember(index int) bool { return s&(1<<index) != 0 }
func (s memberSet) countMembers() int        { return bits.OnesCount8(uint8(s)) }
func (s *memberSet) addMember(index int)     { *s |= 1 << index }
func (s *memberSet) removeMember(index int)  { *s &^= 1 << index }

// allocation is one run of the protocol, for one or more callers.
type allocation struct {
	replySet
	id      uint64
	floor   domain.Revision
	count   int64
	waiters []waiter
	// claims are those of the waiters. Every request of the allocation carries them.
	claims []Claim
	// The next four fields are those of allocateRequest.
	writtenKeys, readKeys []KeyHash
	minBound              domain.Revision
	readTypes             []ShardType

	// isPrompt marks a call of ReadPromptly in a busy cluster.
	isPrompt  bool
	startTime time.Duration
	// maxResendDelay, if it is higher, replaces the constant of that name.
	resendDelay, maxResendDelay time.Duration
	// timer ends the hedge delay or else resends the requests.
	timer *eventloop.Timer
}

// replySet holds the replies to one allocation in one epoch.
type replySet struct {
	memberCount int
	offered     memberSet
	// offers holds the last value of each member's offer. A duplicated request reserves a second
	// range; either is valid, so the first to arrive counts.
	offers [cluster.MaxSequencerMembers]domain.Revision
	// counters holds a lower bound of each member's counter.
	counters [cluster.MaxSequencerMembers]domain.Revision
	// attested holds each member's attestation with the highest counter.
	attested [cluster.MaxSequencerMembers]attestation
	// bounds holds each member's report with the highest counter.
	bounds [cluster.MaxSequencerMembers]reportedBounds
	// chosen is the candidate at the time of the hedge, or zero.
	chosen       domain.Revision
	hasCandidate bool
	// writtenBack holds the members whose offers writeBack has handled.
	writtenBack memberSet
	// hasIdleHedgeDelay reports that the hedge was scheduled with idleHedgeDelay.
	hasIdleHedgeDelay bool
}

// reportedBounds are a member's bounds of the read keys when it had counter.
type reportedBounds struct {
	counter domain.Revision
	values  []domain.Revision
}

func (t *replySet) recordReply(index int, counter domain.Revision, isOffer bool) {
	t.counters[index] = max(t.counters[index], counter)
	if isOffer && !t.offered.hasMember(index) {
		t.offers[index] = counter
		t.offered.addMember(index)
	}
}

func (a *allocation) isBusy() bool {
	return a.isPrompt || a.count+int64(len(a.readKeys)) >= minBusyCount
}

// findCandidate returns the K-th lowest offer, or zero with fewer than K offers. Unless the store is
// busy, a chosen offer is final even if a later one would allow a lower choice: the raised counters
// would make an idle store report more than its last write.
func (a *allocation) findCandidate() domain.Revision {
	offerCount, quorum := a.offered.countMembers(), getOfferQuorum(a.memberCount)
	if (a.chosen != 0 && !a.isBusy()) || offerCount < quorum {
		return a.chosen
	}
	sorted := a.offers
	slices.Sort(sorted[:a.memberCount]) // Missing offers are zero and come first.
	return sorted[a.memberCount-offerCount+quorum-1]
}

func (t *replySet) findMembersAtOrAbove(revision domain.Revision) (members memberSet) {
	for index, counter := range t.counters[:t.memberCount] {
		if counter >= revision {
			members.addMember(index)
		}
	}
	return members
}
