package simulation

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
)

func init() {
	registerFaults([]fault{
		{name: "stalled disk writes", inject: injectStalledWrites},
		{name: "stalled vote", inject: injectStalledVote},
		{name: "competing candidates", inject: injectCompetingCandidates},
	})
}

// stallDisk stalls some or all of the disk work that m starts from now on, before or after it takes
// effect. Its result usually crashes and restarts m, and otherwise lets the work finish.
func stallDisk(s *simulation, m *machine) (endStall func()) {
	p := m.process
	if p == nil {
		return func() {}
	}
	p.runner.WorkStallRate, p.runner.ResultStallRate = drawElement(s.random, 0.1, 1, 1), drawElement(s.random, 0, 0.3)
	s.logger.Debug("stalling a disk", "node", m.ID, "work_rate", p.runner.WorkStallRate, "result_rate", p.runner.ResultStallRate)
	return func() {
		if s.drawChance(0.7) {
			s.crashMachines(m)
			s.restartMachines(m)
		}
		p.runner.ResumeWork()
	}
}

// provokeElection asks the leader of shard to transfer to successor, or cuts it off until undo is called.
func provokeElection(s *simulation, shard *cluster.Shard, successor *machine) (undo func()) {
	leader := s.findLeader(shard)
	if s.drawChance(0.5) {
		for range 1 + s.random.IntN(2) {
			transferLeadership(s, shard.ID, leader, successor.ID)
		}
		return func() {}
	}
	followers := excludeMachines(s.listReplicaMachines(shard), leader)
	for _, follower := range followers {
		deliverDisconnect(s, follower, leader)
	}
	return s.network.partitionMachines([]*machine{leader}, followers)
}

// injectStalledWrites stalls the disk of any member of a group across requests and elections.
func injectStalledWrites(s *simulation, task *eventloop.Task) bool {
	shard := drawGroup(s)
	members := s.listReplicaMachines(shard)
	targetNode := drawElement(s.random, members...)
	endStall := stallDisk(s, targetNode)
	for range 1 + s.random.IntN(3) {
		s.clients.scheduleRequestsInSpan(s.drawMoveSpan())
		task.Sleep(s.drawSkewedDuration(300 * time.Millisecond))
		undo := provokeElection(s, shard, drawElement(s.random, targetNode, drawElement(s.random, members...)))
		task.Sleep(s.drawSkewedDuration(time.Second))
		undo()
	}
	endStall()
	return true
}

// injectStalledVote stalls the disk of a candidate or a voter just before it writes a new term, and drops
// the appends that it sends meanwhile. After a crash it then finds the others still in that election.
func injectStalledVote(s *simulation, task *eventloop.Task) bool {
	shard, stallsVoter := drawGroup(s), s.drawChance(0.3)
	members := s.listReplicaMachines(shard)
	var targetNode *machine
	var cleanups []func()
	removeListener := s.addRaftListener(shard.ID, func(sender *machine, message *raftpb.Message) {
		kind := message.GetType()
		switch {
		case sender == targetNode && kind == raftpb.MsgApp:
			cleanups = append(cleanups, s.network.blockLinks([]*machine{targetNode}, members))
			return
		case targetNode == nil && (kind == raftpb.MsgTimeoutNow || (kind == raftpb.MsgVote && stallsVoter)):
			targetNode = s.getMachine(domain.ReplicaID(message.GetTo()).GetNode())
		case targetNode == nil && kind == raftpb.MsgPreVote && !stallsVoter:
			targetNode = sender
		default:
			return
		}
		cleanups = append(cleanups, stallDisk(s, targetNode))
	})
	defer provokeElection(s, shard, drawElement(s.random, members...))()
	s.pollUntil(task, time.Second, func() bool { return targetNode != nil })
	task.Sleep(s.drawSkewedDuration(time.Second / 2))
	removeListener()
	for _, cleanup := range cleanups {
		cleanup()
	}
	task.Sleep(s.world.DrawDuration(0, time.Second/2))
	return targetNode != nil
}

// injectCompetingCandidates stalls the disks of two candidates, so that both enter one term. They then request
// votes in turn, and the voters' disks stall during the first request.
func injectCompetingCandidates(s *simulation, task *eventloop.Task) bool {
	shard := drawGroup(s)
	members, leader := s.listReplicaMachines(shard), s.findLeader(shard)
	var candidates []*machine
	var resumeCallbacks []func()
	removeListener := s.addRaftListener(shard.ID, func(sender *machine, message *raftpb.Message) {
		if message.GetType() == raftpb.MsgPreVote && len(candidates) < 2 && !slices.Contains(candidates, sender) {
			sender.process.runner.WorkStallRate = 1
			candidates, resumeCallbacks = append(candidates, sender), append(resumeCallbacks, sender.process.runner.ResumeWork)
		}
	})
	s.crashMachines(leader)
	s.restartMachines(leader)
	for _, member := range members {
		deliverDisconnect(s, member, leader)
	}
	hasTwoCandidates := s.pollUntil(task, time.Second, func() bool { return len(candidates) == 2 })
	removeListener()
	defer s.network.blockLinks(candidates, candidates)()
	task.Sleep(pollInterval)
	for index, resumeCandidate := range resumeCallbacks {
		var endCallbacks []func()
		if index == 0 {
			for _, voter := range excludeMachines(members, candidates...) {
				endCallbacks = append(endCallbacks, stallDisk(s, voter))
			}
		}
		resumeCandidate()
		task.Sleep(s.world.DrawDuration(0, 50*time.Millisecond))
		for _, endStall := range endCallbacks {
			endStall()
		}
		task.Sleep(s.world.DrawDuration(0, 100*time.Millisecond))
	}
	return hasTwoCandidates
}
