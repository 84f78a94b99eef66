package simulation

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/coordinator/catalog"
	"github.com/rovana-cloud/kshard/internal/server/node"
)

func init() {
	registerFaults([]fault{{name: "foreign disk", inject: injectForeignDisks}})
}

// injectForeignDisks runs members of one group on the disks that they had in another cluster with the same
// cluster file, until they halt or the operator stops them. They then get their own disks back.
func injectForeignDisks(s *simulation, task *eventloop.Task) bool {
	targetNodes := s.listReplicaMachines(drawGroup(s))
	s.random.Shuffle(len(targetNodes), func(i, j int) { targetNodes[i], targetNodes[j] = targetNodes[j], targetNodes[i] })
	targetNodeCount := 1
	// A node that starts without a cluster, and reaches only a foreign majority of the coordinators, joins them.
	if s.injectorCount == 1 && !s.coordinatorsHaveStorage && s.drawChance(0.3) {
		s.waitUntil(task, "all nodes to have joined", func() bool {
			return !slices.ContainsFunc(s.machines, func(m *machine) bool { return m.process != nil && m.process.Loop.GetClusterID() == 0 })
		})
		targetNodeCount = 2
	}
	targetNodes = targetNodes[:targetNodeCount]
	foreignMachines := runForeignCluster(s)
	if slices.ContainsFunc(targetNodes, func(m *machine) bool { return int(m.ID) > len(foreignMachines) || m.hasForeignProcess }) {
		return false
	}
	s.crashMachines(targetNodes...)
	var processes []*process
	for _, targetNode := range targetNodes {
		targetNode.hasForeignProcess = true
		processes = append(processes, startOnForeignDisk(s, targetNode.ID, foreignMachines[targetNode.ID-1].fs))
	}
	if targetNodeCount == 1 {
		restarted := drawElement(s.random, s.listMachines(cluster.RoleGateway)...)
		s.crashMachines(restarted)
		s.restartMachines(restarted)
	}
	s.pollUntil(task, s.world.DrawDuration(0, 2*time.Second), func() bool {
		return !slices.ContainsFunc(processes, func(p *process) bool { return p.runner.HaltError == nil })
	})
	for index, p := range processes {
		s.closeNode(p.runner, p.Node, func() {})
		targetNodes[index].hasForeignProcess = false
	}
	s.restartMachines(targetNodes...)
	return true
}

// runForeignCluster returns the machines of a finished run of the same scenario, whose terms are high.
func runForeignCluster(s *simulation) (machines []*machine) {
	const electionCount = 20
	result := runScenario(Options{Seed: s.random.Uint64()}, s.scenario, func(foreign *simulation, task *eventloop.Task) {
		machines = foreign.machines
		for round := range electionCount {
			for _, shard := range foreign.getState().Shards {
				request := &wire.TransferRequest{Target: wire.Target{Shard: shard.ID}, Node: shard.Replicas[round%len(shard.Replicas)].ID.GetNode()}
				p := foreign.findLeader(&shard).process
				foreign.runOnProcess(p, func() { p.Loop.Notify(p.Loop.ID, request) })
			}
			task.Sleep(20 * time.Millisecond)
		}
	})
	s.result.Violations = append(s.result.Violations, result.Violations...)
	return machines
}

// startOnForeignDisk starts node id on fs. The process belongs to no machine, so that no other fault and no
// check mistakes its state for the cluster's.
func startOnForeignDisk(s *simulation, id domain.NodeID, fs vfs.FS) *process {
	s.logger.Debug("starting on a foreign disk", "node", id)
	listStores := func() string {
		names, err := fs.List(fs.PathJoin(dataDirectory, "store"))
		return fmt.Sprint(slices.Sorted(slices.Values(names)), err)
	}
	initialStores, p := listStores(), &process{runner: s.world.StartNode(id)}
	p.runner.OnHalt = func(err error) {
		p.runner.ResumeDetached() // Its background work must finish before it can close its files.
		s.result.Counts["foreign nodes halted"]++
		if !errors.Is(err, catalog.ErrForeignCluster) || listStores() != initialStores {
			s.reportViolation(RuleDiskCheck, "node %d began with the foreign stores %s and halted with %s: %v", id, initialStores, listStores(), err)
		}
	}
	p.runner.Run(func() {
		var err error
		p.Node, err = node.Start(p.runner.Loop, s.buildNodeOptions(fs))
		if err != nil {
			panic(fmt.Sprintf("start node %d on a foreign disk: %v", id, err))
		}
	})
	return p
}
