package progress

import "time"

// tick counts the runs of a Monitor. Durations are in ticks, so that a node which was itself paused
// does not conclude that its services have failed.
type tick int

const (
	tickInterval = 250 * time.Millisecond
	// checkTimeout ends a check or a query. It is long because a late reply is still evidence.
	checkTimeout = 10 * time.Second

	routineCheckTicks tick = 4
	// suspectTicks is the duration of a check from which the node queries its peers.
	suspectTicks tick = 2
	// Two checks of slowTicks in a row are a failure too. Unlike one, they are not explained by an election.
	slowTicks tick = 5
	// silentTicks without an answer are more than the round trip of any link that can be dialled.
	silentTicks tick = 12
	// recoveryTicks after a failure, the node still reports it to its peers. Nodes notice the end of an
	// outage at different times, and the first one must not attract the work of the others.
	recoveryTicks tick = 16
	// queryTicks is how long a peer's query keeps a service under continuous checks.
	queryTicks tick = 8
)

// penalty is a sum over the failures of a node.
type penalty int64

// severity is one degree of failure. It starts when a check has taken failureTicks, and ends with a check
// that takes less than successTicks. The gap keeps work from moving between about equally slow nodes.
type severity struct {
	successTicks, failureTicks     tick
	shardPenalty, sequencerPenalty penalty
}

// severities are those of a slow and of an unreachable service. The first allows for an election. Each
// penalty exceeds the sum of the lower ones.
var severities = [...]severity{
	{successTicks: 3, failureTicks: 7, shardPenalty: 1, sequencerPenalty: 1 << 20},
	{successTicks: silentTicks, failureTicks: 20, shardPenalty: 1 << 21, sequencerPenalty: 1 << 42},
}

// service is what a node knows about its own access to the sequencer or to the leader of one shard.
type service struct {
	isSequencer bool
	// isChecking is true while the only check runs. That check started checkAge ticks ago.
	isChecking bool
	checkAge   tick
	// wasSlow reports that the previous check took slowTicks.
	wasSlow bool
	// unansweredTicks is the duration of all checks since the last answer.
	unansweredTicks tick
	// queryEnd is the end of queryTicks.
	queryEnd tick
	failures [len(severities)]failure
}

// failure is the state of one service at one severity.
type failure struct {
	isPresent bool
	// The node is known to be free of the failure from recoveryEnd until successEnd. A success counts for
	// less than failureTicks, so it is more recent than the start of a failure that a peer has now.
	recoveryEnd, successEnd tick
}

// advance runs once a tick. If it returns true, the caller must start a check and call finishCheck.
func (s *service) advance(now tick, isDue bool) bool {
	if s.isChecking {
		s.checkAge++
		s.unansweredTicks++
	}
	for index, degree := range severities {
		if state := &s.failures[index]; state.isPresent || s.checkAge >= degree.failureTicks || (index == 0 && s.wasSlow && s.checkAge >= slowTicks) {
			state.isPresent, state.recoveryEnd = true, now+recoveryTicks
		}
	}
	if s.isChecking {
		return false
	}
	s.isChecking = isDue || s.isSuspect() || now < s.queryEnd
	return s.isChecking
}

func (s *service) finishCheck(now tick, isAnswered bool) {
	for index, degree := range severities {
		if isAnswered && s.checkAge < degree.successTicks {
			s.failures[index].isPresent, s.failures[index].successEnd = false, now+degree.failureTicks-1
		}
	}
	if isAnswered {
		s.unansweredTicks = 0
	}
	s.isChecking, s.checkAge, s.wasSlow = false, 0, s.checkAge >= slowTicks
}

func (s *service) isFailing() bool { return s.failures[0].isPresent }

// isStillSlow reports a failure that the latest check confirms.
func (s *service) isStillSlow() bool { return s.isFailing() && (s.wasSlow || s.checkAge >= slowTicks) }

func (s *service) isSilent() bool { return s.unansweredTicks >= silentTicks }

func (s *service) isSuspect() bool { return s.isFailing() || s.wasSlow || s.checkAge >= suspectTicks }

// getPenalties returns the penalty of the known failures, and that of all which are not known to be absent.
func (s *service) getPenalties(now tick) (lowerBound, upperBound penalty) {
	for index, degree := range severities {
		weight, state := degree.shardPenalty, s.failures[index]
		if s.isSequencer {
			weight = degree.sequencerPenalty
		}
		if state.isPresent {
			lowerBound += weight
		}
		if now < state.recoveryEnd || now >= state.successEnd {
			upperBound += weight
		}
	}
	return lowerBound, upperBound
}
