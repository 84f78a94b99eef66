package catalog

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/coordinator/catalog/catalogstate"
	"github.com/rovana-cloud/kshard/internal/sequencer"
)

const (
	minSampleInterval = 250 * time.Millisecond
	maxSampleInterval = 10 * time.Second
)

// Contact is what the catalog leader has heard from a node during its current term.
type Contact struct {
	// Silence is the time since the node's last heartbeat or, without one, since the term began.
	Silence   time.Duration
	HasReport bool
	// CatalogVersion is that of the node's view at its last heartbeat, or zero.
	CatalogVersion uint64
	// Without HasReport, Report has only the Process that an earlier leader recorded.
	Report Report
	// IsCeilingLate reports that the catalog itself can be the cause of Report.LacksSequencer.
	IsCeilingLate bool
	Clients       ClientReturn
}

type heartbeat struct {
	arrivalTime    time.Duration
	report         Report
	catalogVersion uint64
	clients        clientTracker
}

// pendingCall is the newest copy of a request that awaits its reply.
type pendingCall struct {
	caller eventloop.Caller
	from   position
}

// leader is the in-memory state of one term of catalog leadership.
type leader struct {
	client    *Client
	machine   *machine
	startTime time.Duration
	// runTime is the time of the last getRunTime, and pauseDuration sums the pauses of this process in the term.
	runTime, pauseDuration time.Duration
	// startElapsed is the replicated elapsed time at startTime.
	startElapsed time.Duration
	// termTimeline has a sample per minSampleInterval of this term. It is not replicated, and no command uses it.
	termTimeline catalogstate.Timeline
	tasks        []*eventloop.Task
	proposals    map[domain.RequestID]pendingCall
	adminCalls   map[domain.RequestID]*adminCall
	heartbeats   map[domain.NodeID]heartbeat
	// repetitions is keyed by start version.
	repetitions     map[uint64]*pendingRepetition
	repetitionEnded eventloop.Signal
	ceilingLimit    ceilingLimit
	raiseTimer      raiseTimer
}

func newLeader(m *machine) *leader {
	l := &leader{
		client: m.client, machine: m, startTime: m.client.loop.GetTime(), startElapsed: m.timeline.Elapsed + m.client.loop.GetTime() - m.timelineTime,
		proposals: map[domain.RequestID]pendingCall{}, adminCalls: map[domain.RequestID]*adminCall{}, heartbeats: map[domain.NodeID]heartbeat{},
		repetitions: map[uint64]*pendingRepetition{}, ceilingLimit: ceilingLimit{startTime: m.client.loop.GetTime()},
	}
	if m.publisher.state.Version == 0 {
		l.tasks = append(l.tasks, m.client.loop.StartTask(l.proposeFounding))
	}
	return l
}

// startTasks starts the work that needs a founded cluster.
func (l *leader) startTasks() {
	c := l.client
	l.tasks = append(l.tasks, c.loop.StartTask(l.recordSamples),
		c.loop.StartTask(func(task *eventloop.Task) { sequencer.ChangeEpochs(task, c.view, c) }))
}

// close cancels the term's tasks and sends the waiting callers to the next leader.
func (l *leader) close() {
	for _, task := range l.tasks {
		task.Cancel()
	}
	for _, id := range sortRequestIDs(l.proposals) {
		l.client.refuseRequest(l.proposals[id].caller)
	}
	for _, id := range sortRequestIDs(l.adminCalls) {
		if call := l.adminCalls[id]; call.reply == nil {
			call.task.Cancel()
			l.client.refuseRequest(call.caller)
		}
	}
}

func sortRequestIDs[T any](calls map[domain.RequestID]T) []domain.RequestID {
	return slices.SortedFunc(maps.Keys(calls), func(a, b domain.RequestID) int {
		return cmp.Or(cmp.Compare(a.Session, b.Session), cmp.Compare(a.Number, b.Number))
	})
}

// proposeCommand proposes an idempotent command without awaiting it. It may be dropped.
func (l *leader) proposeCommand(command catalogstate.Command) {
	if err := catalogstate.CheckCommandVersion(l.machine.publisher.state, command); err != nil {
		l.client.loop.Halt(err)
		return
	}
	l.machine.group.Propose(catalogstate.EncodeVersioned(&catalogstate.Proposal{Name: catalogstate.GetCommandName(command), Body: catalogstate.EncodeJSON(command)}))
}

func (l *leader) proposeFounding(task *eventloop.Task) {
	for l.machine.publisher.state.Version == 0 {
		if founding := l.client.bootstrapper.founding; founding != nil {
			l.proposeCommand(*founding)
		}
		task.Sleep(time.Second)
	}
}

// recordSamples dates revisions with about a tenth of the retention as the resolution.
func (l *leader) recordSamples(task *eventloop.Task) {
	c := l.client
	for lastTime := l.startTime - maxSampleInterval; ; {
		task.Sleep(minSampleInterval)
		l.getRunTime()
		current := eventloop.Await(task, func(resolve func(sequencer.Range)) { c.options.Sequencer.Allocate(0, resolve) })
		next := catalogstate.Sample{Elapsed: l.getElapsed(), Revision: current.Last}
		// The compaction revision itself is still readable.
		l.termTimeline = l.termTimeline.AddSample(next, c.view.GetState().CompactRevision-1)
		settings := c.view.GetState().Settings
		interval := cmp.Or(settings.MinRetention/10, settings.MaxHistoryAge/10, maxSampleInterval)
		if c.loop.GetTime()-lastTime < min(interval, maxSampleInterval) {
			continue
		}
		lastTime = c.loop.GetTime()
		l.proposeCommand(catalogstate.RecordSample{Sample: next})
	}
}

// getRunTime returns the loop's time without the pauses of this process, during which the silence of
// other nodes says nothing about them. It must be called every minSampleInterval.
func (l *leader) getRunTime() time.Duration {
	now := l.client.loop.GetTime()
	if gap := now - max(l.runTime, l.startTime); gap > 2*minSampleInterval {
		l.pauseDuration += gap - minSampleInterval
	}
	l.runTime = now
	return now - l.pauseDuration
}

func (l *leader) getElapsed() time.Duration {
	return l.startElapsed + l.client.loop.GetTime() - l.startTime
}

// GetElapsedTime returns the time for which the catalog has run, or zero unless IsLeader. A new leader adds the
// time since it has applied or loaded the last sample, so one that has just started may step back by some seconds.
func (c *Client) GetElapsedTime() time.Duration {
	if !c.IsLeader() {
		return 0
	}
	return c.leader.getElapsed()
}

// FindAge is the inverse of FindRevision. It errs toward a higher age, if any sample is as old as revision.
func (c *Client) FindAge(revision domain.Revision) time.Duration {
	if !c.IsLeader() {
		return 0
	}
	samples := c.leader.termTimeline
	if len(samples.Samples) == 0 || samples.Samples[0].Revision > revision {
		samples.Samples = slices.Concat(c.machine.timeline.Samples, samples.Samples[:min(len(samples.Samples), 1)])
		slices.SortFunc(samples.Samples, func(a, b catalogstate.Sample) int { return cmp.Compare(a.Elapsed, b.Elapsed) })
	}
	samples.Elapsed = c.leader.getElapsed()
	return samples.FindAge(revision)
}

// FindRevision returns the highest revision that is known to be at least age old. It returns zero
// if there is none, or if this node does not lead the catalog.
func (c *Client) FindRevision(age time.Duration) (revision domain.Revision) {
	if !c.IsLeader() {
		return 0
	}
	for _, samples := range []catalogstate.Timeline{c.machine.timeline, c.leader.termTimeline} {
		samples.Elapsed = c.leader.getElapsed()
		revision = max(revision, samples.FindRevision(age))
	}
	// A sample that was under way at the end of an ingest may name a state that clients never saw.
	if revision < c.view.GetState().IngestRevision {
		return 0
	}
	return revision
}

// findLeader returns the local leader if it can serve a node at from, and otherwise refuses caller.
func (c *Client) findLeader(caller eventloop.Caller, from position) *leader {
	c.bootstrapper.noteCluster(caller.Node, from.ClusterID)
	if !c.IsLeader() || isForeign(from, c.view.GetState()) {
		c.refuseRequest(caller)
		return nil
	}
	return c.leader
}

func (c *Client) handleExecute(caller eventloop.Caller, request *executeRequest) {
	l := c.findLeader(caller, request.position)
	if l == nil {
		return
	}
	// An entry that cannot be decoded would halt every replica.
	command, err := catalogstate.DecodeCommand(request.Proposal.Name, request.Proposal.Body)
	if err == nil {
		err = catalogstate.CheckCommandVersion(l.machine.publisher.state, command)
	}
	if err != nil {
		c.loop.Reply(caller, &executeReply{Header: l.machine.group.GetHeader(wire.StatusOK), Outcome: catalogstate.NewErrorOutcome(err)})
	} else if _, isCopy := l.proposals[request.Proposal.ID]; !isCopy && !l.ceilingLimit.admitCommand(l.machine.publisher.state, command, c.loop.GetTime()) {
		c.refuseRequest(caller) // The caller repeats the request.
	} else if _, ok := l.machine.group.Propose(catalogstate.EncodeVersioned(&request.Proposal)); ok {
		l.proposals[request.Proposal.ID] = pendingCall{caller: caller, from: request.position}
		if _, isRaise := command.(catalogstate.RaiseCeiling); isRaise {
			l.raiseTimer.recordProposal(request.Proposal.ID, c.loop.GetTime())
		}
	} else {
		c.refuseRequest(caller)
	}
}

func (l *leader) answerProposal(applied *catalogstate.AppliedEntry) {
	if call, ok := l.proposals[applied.ID]; ok {
		delete(l.proposals, applied.ID)
		l.raiseTimer.recordApplication(applied.ID, l.client.loop.GetTime())
		l.client.loop.Reply(call.caller, &executeReply{
			Header: l.machine.group.GetHeader(wire.StatusOK), Outcome: applied.Outcome, Delta: l.machine.publisher.buildDelta(call.from),
		})
	}
}

func (c *Client) handleHeartbeat(caller eventloop.Caller, request *heartbeatRequest) {
	if l := c.findLeader(caller, request.position); l != nil {
		last, hasReport := l.heartbeats[caller.Node]
		if !hasReport {
			last.clients = newClientTracker(l.startTime)
		}
		last.clients.recordReport(&request.Report, l.getRunTime())
		l.heartbeats[caller.Node] = heartbeat{arrivalTime: l.getRunTime(), report: request.Report, catalogVersion: request.Version, clients: last.clients}
		l.saveProcess(caller.Node, request.Report.Process)
		reply := &heartbeatReply{Header: l.machine.group.GetHeader(wire.StatusOK), position: l.machine.publisher.getPosition()}
		if reply.LacksState = l.machine.publisher.lacksState(request); reply.LacksState {
			reply.Coordinators = l.machine.publisher.state.ListWitnessCoordinators()
		}
		c.loop.Reply(caller, reply)
	}
}

// IsLeader reports whether this node leads the catalog. Its View is then the leader's own state.
func (c *Client) IsLeader() bool { return c.leader != nil && c.leader == c.announcedLeader }

// AddLeadershipListener calls listener with true when this node starts to lead the catalog, after
// its View includes every committed change, and with false when that term's leadership has ended.
func (c *Client) AddLeadershipListener(listener func(isLeader bool)) {
	c.leadershipListeners = append(c.leadershipListeners, listener)
}

// GetContact returns the last heartbeat of node. It returns the zero Contact unless IsLeader.
func (c *Client) GetContact(node domain.NodeID) Contact {
	if !c.IsLeader() {
		return Contact{}
	}
	last, ok := c.leader.heartbeats[node]
	if !ok {
		last.report.Process = c.leader.machine.processes[node]
	}
	return Contact{
		Silence: c.leader.getRunTime() - max(last.arrivalTime, c.leader.startTime), HasReport: ok, CatalogVersion: last.catalogVersion, Report: last.report,
		IsCeilingLate: c.leader.raiseTimer.isLate(c.loop.GetTime()), Clients: last.clients.getReturn(c.leader.getRunTime()),
	}
}

// GetHistoryAge returns the age of the oldest retained history, to within the sampling interval. It
// is zero on a node without a catalog replica.
func (c *Client) GetHistoryAge() time.Duration {
	if c.machine == nil || len(c.machine.timeline.Samples) == 0 {
		return 0
	}
	return c.machine.timeline.Elapsed - c.machine.timeline.Samples[0].Elapsed
}

// saveProcess proposes a record if process differs from the stored one. Every heartbeat repeats it.
func (l *leader) saveProcess(node domain.NodeID, process catalogstate.Process) {
	if !process.IsEqual(l.machine.processes[node]) {
		l.proposeCommand(catalogstate.RecordProcess{Node: node, Process: process})
	}
}
