package health

import (
	"math"
	"slices"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/backoff"
	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/wire"
)

const (
	// A suspect gateway asks queriedCount random others for their scores every queryInterval.
	queryInterval = 300 * time.Millisecond
	queriedCount  = 4
	// answerLifetime is how long the answer of a better gateway counts. It covers several lost queries.
	answerLifetime = 2 * time.Second
	// slowDelay is how long a service must be slow before that counts. noisySlowDelay replaces it in a comparison
	// with a gateway that is not healthy either.
	slowDelay      = 4 * time.Second
	noisySlowDelay = 6500 * time.Millisecond
	// A gateway has jitter once it has been slow jitterCount times, at most jitterLifetime apart. jitterDelay then replaces
	// its noisySlowDelay and its recoveryDelay, since neither a slow nor a fast period is likely to last.
	jitterCount    = 3
	jitterLifetime = 30 * time.Second
	jitterDelay    = 8 * time.Second
	// A stall that includes the sequencer is the gateway's own failure if another is healthy within attributionDelay of its
	// end. From flappingCount such failures on, the gateway withdraws at the start of each stall. A stall of shards alone
	// proves nothing: an idle gateway measures them too rarely to notice a short one.
	attributionDelay = 2*queryInterval + tickInterval
	flappingCount    = 4
	// maxReturnDelay bounds how long a gateway without any sign of a fault refuses clients: after its last half stall, or at
	// its start after flappingCount crashes. A client may list none of the healthy gateways, and must not stall for 10 s.
	maxReturnDelay = 5 * time.Second
	// A gateway does not call itself healthy for stallLifetime after even half a stall. Its statement that it is
	// counts for healthLifetime, which exceeds the time in which another one notices its isolation.
	stallLifetime  = time.Minute
	healthLifetime = 5 * time.Second
	// recoveryDelay is how long a gateway still admits a failure that has ended. Gateways notice the end of an
	// outage at different times, and the first one must not attract the clients of the others.
	recoveryDelay = 3 * time.Second
)

// Withdrawal decides whether a gateway sends its clients to other gateways. It does so only if its known failures
// exceed the possible ones of another gateway that has not withdrawn, or if it cannot rule that out. An outage that
// affects all gateways therefore moves no client. The zero value belongs to a node that never withdraws.
type Withdrawal struct {
	monitor      *Monitor
	loop         *eventloop.Loop
	listGateways func() []domain.NodeID
	listeners    []func(isWithdrawn bool)
	isWithdrawn  bool
	penalty      backoff.Penalty

	// minScore is the score of the known failures. noisyScore has only the slow ones that have lasted for noisySlowDelay.
	minScore, noisyScore score
	slowScores           scoreHistory
	// currentScore is minScore without slowDelay. The gateway admits peakScore, its recent maximum, until peakEnd.
	currentScore, peakScore score
	peakEnd                 time.Duration
	// slowPeriods counts the periods in which slowScores is not empty.
	slowPeriods backoff.Penalty
	pauses      pauseDetector
	// nextQueryTime is when the gateway may next ask others. Until queriedEnd, another one relies on its answers.
	nextQueryTime, queriedEnd time.Duration
	// Another gateway is known to be better until betterEnd, and to be healthy until healthyEnd.
	betterEnd, healthyEnd        time.Duration
	attributionEnd, unhealthyEnd time.Duration
	// returnTime is maxReturnDelay after the last half stall. From then on, penalty does not keep the gateway withdrawn.
	returnTime time.Duration
	// sequencerStallEnd is attributionEnd without the stalls of shards alone.
	sequencerStallEnd time.Duration
	// lateTime is when a late link last caused a check of the sequencer.
	lateTime time.Duration
	// startEnd is the end of the penalty for the node's earlier crashes.
	startEnd time.Duration
}

// Start makes the decision for as long as the node runs. listGateways returns a new list of the other gateways.
func (w *Withdrawal) Start(monitor *Monitor, listGateways func() []domain.NodeID) {
	w.monitor, w.loop, w.listGateways = monitor, monitor.loop, listGateways
	w.pauses.tickTime = w.loop.GetTime()
	eventloop.Handle(w.loop, w.handleQuery)
	w.loop.RunEvery(tickInterval, w.runTick)
	hasCatalog := false
	monitor.view.AddListener(func(state *cluster.State) {
		if node := state.FindNode(w.loop.ID); node != nil && !hasCatalog {
			hasCatalog = true
			w.adoptNodePenalty(node.Failures.Penalty.GetLevel())
		}
	})
}

// adoptNodePenalty keeps a gateway in a crash loop withdrawn at its start, until it finds that no other is healthy.
func (w *Withdrawal) adoptNodePenalty(failureCount int) {
	if now := w.loop.GetTime(); failureCount >= flappingCount && len(w.listGateways()) > 0 {
		delay := min(maxReturnDelay, w.loop.Tuning.Health.MaxWithdrawalDelay)
		w.startEnd, w.healthyEnd = now+delay, now+answerLifetime
		w.runTick()
	}
}

// IsWithdrawn reports whether the gateway must have no clients.
func (w *Withdrawal) IsWithdrawn() bool { return w.isWithdrawn }

// AddListener calls listener after every change of IsWithdrawn.
func (w *Withdrawal) AddListener(listener func(isWithdrawn bool)) {
	w.listeners = append(w.listeners, listener)
}

func (w *Withdrawal) runTick() {
	now := w.loop.GetTime()
	w.pauses.recordTick(now)
	w.monitor.updateLinks() // A shard may be newer than the last tick of the prober.
	isSuspect := w.pauses.isThrottled || w.monitor.isSuspect()
	w.updateScores(isSuspect)
	w.checkShortStall(now)
	needsAnswers := isSuspect || w.isWithdrawn || now < w.attributionEnd || w.penalty.FailureCount >= flappingCount-1
	if needsAnswers && now >= w.nextQueryTime {
		w.nextQueryTime = now + queryInterval - tickInterval/2
		w.sendQueries()
	}
	isIsolated := isSuspect && w.isIsolated()
	if isIsolated {
		w.betterEnd, w.healthyEnd = now+answerLifetime, now+answerLifetime
	}
	cannotServe, hasHealthyPeer := isSuspect && now < w.betterEnd, now < w.healthyEnd
	// One stall counts once, however irregularly the answers arrive.
	hasStalledAlone := now < w.attributionEnd && w.penalty.IsFailing && hasHealthyPeer ||
		now < min(w.sequencerStallEnd, w.healthyEnd-healthLifetime+attributionDelay)
	w.penalty = w.penalty.Update(now, cannotServe || hasStalledAlone, backoff.NewLimits(0, w.loop.Tuning.Health.MaxWithdrawalDelay))
	isPenalized := hasHealthyPeer && (w.penalty.IsActive && now < w.returnTime || isSuspect) && (w.isWithdrawn || w.penalty.FailureCount >= flappingCount)
	isPenalized = isPenalized || (hasHealthyPeer && now < w.startEnd)
	if w.isWithdrawn == (cannotServe || isPenalized) {
		return
	}
	if w.isWithdrawn = !w.isWithdrawn; w.isWithdrawn && now < w.startEnd {
		w.loop.Logger.Warn("gateway has crashed repeatedly and accepts no clients yet", "return_delay", w.startEnd-now)
	} else if w.isWithdrawn {
		w.loop.Logger.Warn("gateway is cut off and sheds its clients", "score", w.minScore, "is_isolated", isIsolated, "max_return_delay", w.penalty.Delay)
	} else {
		w.betterEnd, w.startEnd = 0, 0
		w.loop.Logger.Info("gateway accepts clients again")
	}
	for _, listener := range w.listeners {
		listener(w.isWithdrawn)
	}
}

// checkShortStall reads the sequencer between the periodic checks, or a gateway without reads would miss a short stall.
func (w *Withdrawal) checkShortStall(now time.Duration) {
	waitTime := w.monitor.sequencer.GetWaitTime()
	if now >= w.lateTime+checkInterval && w.monitor.hasNewlyLateLink() {
		w.lateTime = now
	}
	if w.penalty.FailureCount > 0 || now < w.queriedEnd || now == w.lateTime {
		w.monitor.checkSequencer()
	}
	// A link is late two ticks after the start of a stall.
	if age := now - w.lateTime; waitTime > age-tickInterval && age+2*tickInterval >= slow.maxHealthyLatency+2*w.monitor.getSequencerRoundTrip() {
		w.attributionEnd, w.sequencerStallEnd = now+attributionDelay, now+attributionDelay
	}
}

func (w *Withdrawal) updateScores(isSuspect bool) {
	var slowScore, unreachableScore score
	if isSuspect {
		slowScore, unreachableScore = max(w.monitor.getMinScore(slow), w.pauses.getMinScore()), w.monitor.getMinScore(unreachable)
		w.attributionEnd = w.loop.GetTime() + attributionDelay
		if w.pauses.isThrottled || w.monitor.getSequencerLatency((*eventloop.Path).GetLatency) >= slow.maxHealthyLatency {
			w.sequencerStallEnd = w.attributionEnd
		}
	}
	if isSuspect || w.monitor.sequencer.GetWaitTime() >= slow.maxHealthyLatency/2 {
		w.unhealthyEnd, w.returnTime = w.loop.GetTime()+stallLifetime, w.loop.GetTime()+maxReturnDelay
	}
	w.currentScore = slowScore + unreachableScore
	if w.currentScore >= w.peakScore || w.loop.GetTime() >= w.peakEnd {
		w.peakScore, w.peakEnd = w.currentScore, w.loop.GetTime()+w.extendForJitter(recoveryDelay)
	}
	// The first late replies end the silence before a ping has raised the round trip. That gap is no recovery.
	if slowScore > 0 {
		w.slowScores.addScore(slowScore)
	} else if w.loop.GetTime() >= w.attributionEnd || w.monitor.hasRecentFastReplies() {
		w.slowScores = nil
	}
	w.slowPeriods = w.slowPeriods.Update(w.loop.GetTime(), len(w.slowScores) > 0, backoff.PenaltyLimits{ResetAge: jitterLifetime})
	getLastingScore := func(delay time.Duration) score {
		return unreachableScore + max(min(w.slowScores.getLastingScore(delay), slowScore), w.pauses.getMinScore())
	}
	w.minScore, w.noisyScore = getLastingScore(slowDelay), getLastingScore(w.extendForJitter(noisySlowDelay))
	if w.isWithdrawn && isSuspect {
		w.minScore = max(w.minScore, slow.shardScore)
	}
}

func (w *Withdrawal) extendForJitter(delay time.Duration) time.Duration {
	// An unreachable service is no jitter, and the clients of a gateway that is cut off cannot wait for jitterDelay.
	if w.slowPeriods.FailureCount >= jitterCount && w.currentScore < unreachable.shardScore {
		return jitterDelay
	}
	return delay
}

// listRelayGroups returns the catalog and the first shard. A working gateway reaches a majority of each, so any majority
// of either has a node that can forward a query to that gateway. The shard covers an outage of the coordinators.
func (w *Withdrawal) listRelayGroups() []cluster.Shard {
	shards := w.monitor.view.GetState().Shards
	return shards[:min(len(shards), 2)]
}

// isIsolated reports whether the gateway lacks the sequencer, and reaches too few nodes to rule out that another has it.
func (w *Withdrawal) isIsolated() bool {
	minLatency := unreachable.minFailedLatency
	reachesMajority := func(group cluster.Shard) bool {
		return GetMajorityLatency(w.loop, listVoterNodes(group), (*eventloop.Path).GetLatency) < minLatency
	}
	return w.monitor.getSequencerLatency((*eventloop.Path).GetLatency) >= minLatency && !slices.ContainsFunc(w.listRelayGroups(), reachesMajority) &&
		slices.ContainsFunc(w.listGateways(), func(node domain.NodeID) bool { return w.loop.GetPeer(node).Direct.GetLatency() >= minLatency/2 })
}

// sendQueries asks some gateways, and the late ones through the relays too. An answer is compared with the score at the
// time of its query as well, so it is newer than the failure.
func (w *Withdrawal) sendQueries() {
	request, sendTime := &query{}, w.loop.GetTime()
	queryScore := max(w.minScore, w.currentScore)
	recordAnswer := func(message wire.Message, _ error) {
		reply, isAnswer := message.(*answer)
		if !isAnswer {
			return
		}
		isConclusive := reply.Score == 0 || w.isWithdrawn || w.pauses.isThrottled || reply.Score < w.noisyScore
		if isConclusive && reply.Score < min(queryScore, w.minScore) {
			w.betterEnd = w.loop.GetTime() + answerLifetime
		}
		if reply.Score == 0 {
			w.healthyEnd = w.loop.GetTime() + healthLifetime
		}
	}
	for _, gateway := range drawNodes(w.loop, w.listGateways(), queriedCount) {
		path := w.loop.GetPath(gateway)
		w.loop.Call(gateway, request, eventloop.ProbeTimeout, func(message wire.Message, err error) {
			if recordAnswer(message, err); err == nil {
				path.RecordPing(sendTime, w.loop.GetTime())
			}
		})
		if path.Age <= 2*queryInterval && path.RoundTrip <= queryInterval {
			continue
		}
		for _, group := range w.listRelayGroups() {
			for _, relay := range listVoterNodes(group) {
				if !w.loop.GetPeer(relay).Direct.IsSilent() {
					w.loop.CallThrough(relay, gateway, request, eventloop.ProbeTimeout, recordAnswer)
				}
			}
		}
	}
}

// handleQuery answers from the table, and starts the measurements that the next query needs.
func (w *Withdrawal) handleQuery(caller eventloop.Caller, _ *query) {
	defer w.monitor.checkSequencer()
	w.monitor.startSurvey()
	w.queriedEnd = w.loop.GetTime() + answerLifetime
	maxScore := max(max(w.monitor.getMaxScore(slow), w.pauses.getMaxScore())+w.monitor.getMaxScore(unreachable), w.peakScore)
	if w.isWithdrawn || w.monitor.view.GetState().Version == 0 { // Without the catalog, no shard is known to be reachable.
		maxScore = math.MaxInt64
	} else if w.loop.GetTime() < w.unhealthyEnd {
		maxScore = max(maxScore, flappingScore)
	}
	w.loop.Reply(caller, &answer{Score: maxScore})
}
