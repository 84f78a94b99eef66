package simulation

import (
	"time"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/wire"
)

func init() {
	registerFaults([]fault{{name: "lagging replicas", inject: injectLaggingReplicas}})
}

// injectLaggingReplicas sends dense requests for a few keys while a third of the links are slow, leaders
// change and a sequencer member restarts. The copies of one key, and the members' bounds of it, then differ.
func injectLaggingReplicas(s *simulation, task *eventloop.Task) bool {
	var isSlow [maxNodeID + 1][maxNodeID + 1]bool
	defer s.network.addDelayRule(drawElement(s.random, 5*time.Millisecond, 30*time.Millisecond), func(from, to domain.NodeID, _ wire.Message) bool {
		return isSlow[from][to]
	})()
	contended := []string{drawElement(s.random, keys...), drawElement(s.random, keys...)}
	for range 2 + s.random.IntN(3) {
		for _, from := range s.machines {
			for _, to := range s.machines {
				isSlow[from.ID][to.ID] = s.drawChance(1.0 / 3)
			}
		}
		state := s.getState()
		shard := state.FindShard(state.Routing.FindRoute(contended[0]).Shard)
		replicas := s.listReplicaMachines(shard)
		undo := s.network.blockLinks(replicas, excludeMachines([]*machine{drawElement(s.random, replicas...)}, s.findLeader(shard)))
		sendDenseRequests(s, task, contended)
		if s.drawChance(0.3) {
			s.sealEpoch()
		} else if p := s.drawProcess(cluster.RoleGateway); p != nil {
			request := &wire.TransferRequest{Target: wire.Target{Shard: shard.ID}, Node: drawElement(s.random, replicas...).ID}
			s.runOnProcess(p, func() { p.Loop.Notify(s.findLeader(shard).ID, request) })
		}
		sendDenseRequests(s, task, contended)
		undo()
	}
	return true
}

func sendDenseRequests(s *simulation, task *eventloop.Task, contended []string) {
	for range 25 {
		key := drawElement(s.random, contended...)
		s.clients.scheduleRequest(key)
		if p := s.drawProcess(cluster.RoleGateway); p != nil && p.requestCount < maxOpenRequestCount && !s.isStopping {
			s.clients.sendRead(p, key, func(*wire.ReadReply, error) {})
		}
		task.Sleep(s.drawSkewedDuration(10 * time.Millisecond))
	}
}
