package catalog

import (
	"maps"
	"slices"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/coordinator/catalog/catalogstate"
)

const (
	// pollHoldTime is how long a poll waits for a change, give or take pollSweepInterval.
	pollHoldTime      = 3 * time.Second
	pollSweepInterval = 500 * time.Millisecond
	// maxChangeCount bounds the versions from which a delta can start.
	maxChangeCount = 8192
)

// getPacingInterval returns the time between two rounds of poll replies. It keeps the replies of
// all coordinators under about 4,000 per second.
func getPacingInterval(state *cluster.State) time.Duration {
	return max(10*time.Millisecond, time.Duration(len(state.Nodes))*250*time.Microsecond)
}

type heldPoll struct {
	caller      eventloop.Caller
	request     *pollRequest
	arrivalTime time.Duration
}

// publisher serves one replica's state as deltas.
type publisher struct {
	loop  *eventloop.Loop
	group Group
	state *cluster.State
	// values holds the Value of each record of state.
	values map[string][]byte
	// changes holds the keys that each of the newest versions changed; the last is state.Version.
	changes [][]string
	// checksums holds position.Checksum of the version before changes, and of each one in it.
	checksums []uint64
	// checksumsByKey holds the terms of the last checksum.
	checksumsByKey map[string]uint64
	// deltas caches the deltas to state by their Base.
	deltas map[uint64]delta
	// urgentVersion is at or above the last version that changed routing or history.
	urgentVersion uint64

	polls         []heldPoll
	triggerUrgent func()
	lastRoundTime time.Duration
	roundTimer    *eventloop.Timer
	sweepTimer    *eventloop.Timer
}

func newPublisher(loop *eventloop.Loop, group Group, state *cluster.State, records []catalogstate.Record) *publisher {
	p := &publisher{
		loop: loop, group: group, state: state, urgentVersion: state.Version,
		values: map[string][]byte{}, deltas: map[uint64]delta{}, checksums: []uint64{0}, checksumsByKey: map[string]uint64{},
	}
	for _, stored := range records {
		p.values[stored.Key] = stored.Value
	}
	// Replicas may have stored a record with different releases, whose encodings differ.
	p.checksums[0] = p.updateChecksums(catalogstate.DiffStates(&cluster.State{}, state))
	p.triggerUrgent = loop.NewTrigger(func() { p.answerPolls(func(poll heldPoll) bool { return p.isUrgent(poll.request) }) })
	p.sweepTimer = loop.RunEvery(pollSweepInterval, func() {
		p.answerPolls(func(poll heldPoll) bool { return loop.GetTime()-poll.arrivalTime >= pollHoldTime })
	})
	return p
}

// close refuses the held polls, so that their senders turn to another replica.
func (p *publisher) close() {
	p.sweepTimer.Stop()
	p.roundTimer.Stop()
	for _, poll := range p.polls {
		p.loop.Reply(poll.caller, &wire.Refusal{Header: wire.Header{Status: wire.StatusBusy}})
	}
	p.polls = nil
}

// publishChange installs the next version, which differs from the current one by records.
func (p *publisher) publishChange(next *cluster.State, records []catalogstate.Record) {
	previous, checksum := p.state, p.updateChecksums(records)
	keys := make([]string, len(records))
	for index, change := range records {
		if keys[index] = change.Key; len(change.Value) == 0 {
			delete(p.values, change.Key)
		} else {
			p.values[change.Key] = change.Value
		}
	}
	p.state, p.changes = next, append(p.changes[max(len(p.changes)+1-maxChangeCount, 0):], keys)
	p.checksums = append(p.checksums[len(p.checksums)-len(p.changes):], checksum)
	clear(p.deltas)
	if previous.Version == 0 || !slices.Equal(previous.Routing, next.Routing) || previous.CompactRevision != next.CompactRevision ||
		previous.IsIngesting != next.IsIngesting {
		p.urgentVersion = next.Version
		p.triggerUrgent()
	}
	p.scheduleRound()
}

func (p *publisher) getPosition() position {
	return position{ClusterID: p.state.ClusterID, Version: p.state.Version, Checksum: p.checksums[len(p.checksums)-1]}
}

// buildDelta returns what a node at from lacks. One with another history gets the zero value.
func (p *publisher) buildDelta(from position) delta {
	if p.hasOtherChecksum(from) && !isForeign(from, p.state) {
		return delta{}
	}
	result := delta{position: p.getPosition()}
	if from.Version >= p.state.Version || isForeign(from, p.state) {
		return result
	}
	missingCount := p.state.Version - from.Version
	if missingCount <= uint64(len(p.changes)) {
		result.Base = from.Version
	}
	if cached, ok := p.deltas[result.Base]; ok {
		return cached
	}
	var keys []string
	if result.Base == 0 {
		keys = slices.Collect(maps.Keys(p.values))
	} else {
		keys = slices.Concat(p.changes[uint64(len(p.changes))-missingCount:]...)
	}
	slices.Sort(keys)
	for _, key := range slices.Compact(keys) {
		result.Records = append(result.Records, catalogstate.Record{Key: key, Value: p.values[key]})
	}
	p.deltas[result.Base] = result
	return result
}

// isForeign reports whether from belongs to another cluster than state.
func isForeign(from position, state *cluster.State) bool {
	return from.ClusterID != 0 && state.ClusterID != 0 && from.ClusterID != state.ClusterID
}

func (p *publisher) isUrgent(request *pollRequest) bool {
	return (request.IsUrgent || request.Version == 0) && request.Version < p.urgentVersion
}

func (p *publisher) handlePoll(caller eventloop.Caller, request *pollRequest) {
	poll := heldPoll{caller: caller, request: request, arrivalTime: p.loop.GetTime()}
	if request.IsImmediate || p.isUrgent(request) || isForeign(request.position, p.state) {
		p.answerPoll(poll)
		return
	}
	p.polls = append(p.polls, poll)
	if request.Version < p.state.Version {
		p.scheduleRound()
	}
}

func (p *publisher) scheduleRound() {
	if p.roundTimer.IsPending() {
		return
	}
	p.roundTimer = p.loop.RunAfter(p.lastRoundTime+getPacingInterval(p.state)-p.loop.GetTime(), func() {
		p.lastRoundTime = p.loop.GetTime()
		p.answerPolls(func(poll heldPoll) bool { return poll.request.Version < p.state.Version })
	})
}

func (p *publisher) answerPolls(isDue func(heldPoll) bool) {
	remaining := p.polls[:0]
	for _, poll := range p.polls {
		if isDue(poll) {
			p.answerPoll(poll)
		} else {
			remaining = append(remaining, poll)
		}
	}
	p.polls = remaining
}

func (p *publisher) answerPoll(poll heldPoll) {
	p.loop.Reply(poll.caller, &pollReply{Header: p.group.GetHeader(wire.StatusOK), Delta: p.buildDelta(poll.request.position)})
}
