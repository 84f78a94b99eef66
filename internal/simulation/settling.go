package simulation

import (
	"slices"
	"strings"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
)

const (
	// Under an unchanging fault, reactions must end within settleTimeout. The check then lasts for settledDuration.
	settleTimeout    = 30 * time.Second
	settledDuration  = 20 * time.Second
	countWithdrawals = "log: gateway is cut off and sheds its clients"
	countSettlings   = "lasting faults under which the cluster settled"

	countBalancingTransfers = "log: balancing the leaders"
	// balancingRoundCount is the number of monitoring rounds within which the leaders follow a moved span.
	balancingRoundCount = 30
)

// reactions counts the automatic actions that disturb clients.
type reactions struct {
	termCount uint64
	// reliefMoveCount is the number of current moves that relieve a resource.
	reliefMoveCount int
	withdrawalCount int
}

func countReactions(s *simulation) reactions {
	counts := reactions{withdrawalCount: s.result.Counts[countWithdrawals]}
	for _, move := range s.getState().Moves {
		// Moves of empty spans, and those for magnified traffic, follow the random workload rather than the fault.
		if strings.Contains(move.Reason, "relieve") && s.tuning.Balancer.TrafficFactor == 1 {
			counts.reliefMoveCount++
		}
	}
	for _, shard := range s.getState().Shards {
		var term uint64
		for _, m := range s.listReplicaMachines(&shard) {
			if m.process != nil && m.process.Host.FindGroup(shard.ID) != nil {
				term = max(term, m.process.Host.FindGroup(shard.ID).GetTerm())
			}
		}
		counts.termCount += term
	}
	return counts
}

// checkSettling requires that the fault that began at startTime causes no more reactions. A repair, which changes
// the replicas of a group, restarts settleTimeout. The check is void once isPromised is false.
//
// Under magnified traffic, the leaders follow the spans that the random workload moves. A change of the routing table
// therefore excuses one balancing transfer per shard, for as long as the controller's averages need to reflect it.
func checkSettling(s *simulation, task *eventloop.Task, startTime time.Duration, isPromised *bool) {
	expected, replicas, changeTime := countReactions(s), listAllReplicas(s), startTime
	routing, routingTime, transferCount := s.getState().Routing, startTime, s.result.Counts[countBalancingTransfers]
	excusedCount, excuseDuration := 0, min(balancingRoundCount*s.tuning.Balancer.MonitorInterval, settleTimeout)
	for ; *isPromised && s.world.GetTime() < startTime+settleTimeout+settledDuration; task.Sleep(5 * pollInterval) {
		if current := listAllReplicas(s); !slices.Equal(current, replicas) {
			replicas, changeTime = current, s.world.GetTime()
		}
		if current := s.getState().Routing; !slices.Equal(current, routing) {
			routing, routingTime, excusedCount = current, s.world.GetTime(), len(s.getState().Shards)-1
		}
		if s.tuning.Balancer.TrafficFactor > 1 && s.world.GetTime() < routingTime+excuseDuration {
			count := min(s.result.Counts[countBalancingTransfers]-transferCount, excusedCount)
			expected.termCount, excusedCount = expected.termCount+uint64(count), excusedCount-count
		}
		transferCount = s.result.Counts[countBalancingTransfers]
		if s.world.GetTime() < changeTime+settleTimeout {
			expected = countReactions(s)
		} else if actual := countReactions(s); actual.termCount > expected.termCount || actual.reliefMoveCount > expected.reliefMoveCount || actual.withdrawalCount > expected.withdrawalCount {
			s.failTask(task, RuleUnsettled, "the links have not changed since %v, but the reactions rose from %+v to %+v\n%s", startTime, expected, actual, s.describeCluster())
		}
	}
	s.result.Counts[countSettlings]++
}

func listAllReplicas(s *simulation) (replicas []cluster.Replica) {
	for _, shard := range s.getState().Shards {
		replicas = append(replicas, shard.Replicas...)
	}
	return replicas
}
