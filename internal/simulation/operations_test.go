package simulation

import (
	"errors"
	"flag"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/admin"
	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/wire"
)

var (
	operationSeedCount = flag.Uint64("operation-seeds", 80, "number of seeds of TestClusterSurvivesEachStopThatStatusAllows, of which -short runs a tenth")
	zoneMoveSeedCount  = flag.Uint64("zone-move-seeds", 12, "number of seeds of TestZoneCanStopAtAnyStepOfAMoveWithinIt")
	firstOperationSeed = flag.Uint64("first-operation-seed", 1, "the first of those seeds")
)

const (
	operationCount = 5
	// safeStatusTimeout bounds the work that follows one operation.
	safeStatusTimeout = 3 * time.Minute
)

// operationsRun is an operator who follows docs/operations.md and docs/recovery.md, and trusts `kshard status`.
type operationsRun struct {
	*lossyWorkload
	// removed are the machines that stay down after `kshard node remove`.
	removed []*machine
}

// documentedOperations return without waiting for the work that they start.
var documentedOperations = []func(*operationsRun, *eventloop.Task){
	(*operationsRun).addCoordinators, (*operationsRun).addCoordinators, (*operationsRun).addStorageNode, (*operationsRun).addShard,
	(*operationsRun).drainNode, (*operationsRun).drainNode, (*operationsRun).drainNode, (*operationsRun).removeDrainedNodes, (*operationsRun).cancelDrains,
	(*operationsRun).replaceDisk, (*operationsRun).cutPower, (*operationsRun).recoverCatalog,
}

func (r *operationsRun) listRunningMachines() []*machine {
	return excludeMachines(r.machines, r.removed...)
}

func (r *operationsRun) addNodes(task *eventloop.Task, count int, role cluster.Role) {
	r.addMachines(count, role)
	added := r.machines[len(r.machines)-count:]
	for _, m := range added {
		if r.hasZones {
			m.Zone = fmt.Sprint("zone-", r.random.IntN(3))
		}
	}
	r.restartMachines(added...)
	r.waitUntil(task, "the new nodes to register", func() bool {
		return !slices.ContainsFunc(added, func(m *machine) bool { return m.process.CheckMembership() != nil })
	})
}

func (r *operationsRun) addCoordinators(task *eventloop.Task) {
	r.addNodes(task, min(1+r.random.IntN(3), cluster.MaxSequencerMembers-len(r.listMachines(cluster.RoleCoordinator))), cluster.RoleCoordinator)
}

func (r *operationsRun) addStorageNode(task *eventloop.Task) {
	r.addNodes(task, 1, cluster.RoleStorage)
}

func (r *operationsRun) addShard(task *eventloop.Task) {
	callAdmin(r.simulation, task, admin.MethodAddShard, admin.AddShardRequest{Token: r.random.Uint64()}, nil, "storage nodes")
}

func (r *operationsRun) drawReplicaMachine() *machine {
	group := drawElement(r.random, drawGroup(r.simulation), r.getState().FindShard(domain.CatalogShard))
	return drawElement(r.random, r.listReplicaMachines(group)...)
}

func (r *operationsRun) drainNode(task *eventloop.Task) {
	callAdmin(r.simulation, task, admin.MethodDrainNode, admin.NodeRequest{Node: r.drawReplicaMachine().ID}, nil, "no other live")
}

func (r *operationsRun) removeDrainedNodes(task *eventloop.Task) {
	state := r.getState()
	for _, node := range state.Nodes {
		if m := r.getMachine(node.ID); node.IsDraining && !slices.ContainsFunc(state.Shards, func(shard cluster.Shard) bool { return shard.HasReplicaOn(node.ID) }) {
			r.crashMachines(m)
			r.removed = append(r.removed, m)
			r.waitUntil(task, "the removal of a node", func() bool {
				// An attempt that has timed out may still remove the node.
				callAdmin(r.simulation, task, admin.MethodRemoveNode, admin.NodeRequest{Node: node.ID}, nil, "is running", "sequencer epoch", "not registered")
				return r.getState().FindNode(node.ID) == nil
			})
		}
	}
}

func (r *operationsRun) cancelDrains(task *eventloop.Task) {
	for _, node := range r.getState().Nodes {
		if node.IsDraining {
			callAdmin(r.simulation, task, admin.MethodCancel, admin.CancelRequest{Node: node.ID}, nil)
		}
	}
}

func (r *operationsRun) replaceDisk(task *eventloop.Task) {
	r.waitUntilSafe(task)
	m := r.drawReplicaMachine()
	r.crashMachines(m)
	r.loseDisk(m)
	r.restartMachines(m)
}

// cutPower restarts all machines but one coordinator's. The others must serve, or status must say why they wait.
func (r *operationsRun) cutPower(task *eventloop.Task) {
	r.waitUntilSafe(task)
	state := r.getState()
	late, machines := drawElement(r.random, r.listReplicaMachines(state.FindShard(domain.CatalogShard))...), r.listRunningMachines()
	r.crashMachines(machines...)
	r.restartMachines(excludeMachines(machines, late)...)
	var err error
	if !r.pollUntil(task, 30*time.Second, func() bool {
		err = callAdmin(r.simulation, task, admin.MethodStatus, admin.StatusRequest{}, nil).err
		return err == nil
	}) {
		r.result.Counts["waits for an operator"]++
		checkReply(r.simulation, strings.Contains(err.Error(), fmt.Sprintf("absent coordinators [%d]", late.ID)) && strings.Contains(err.Error(), "--accept-copied-disk"),
			"the coordinators wait for node %d, but status says: %v", late.ID, err)
		checkReply(r.simulation, len(state.ListWitnessCoordinators()) != cluster.ZonedCoordinatorCount || r.startsInEarlierVersion(), "six coordinators need an operator: %v", err)
	}
	r.restartMachines(late)
}

func (r *operationsRun) recoverCatalog(task *eventloop.Task) {
	if r.coordinatorsHaveStorage {
		return // The loss of their disks would lose keys.
	}
	r.waitUntilSafe(task)
	r.restartRemovedMachines()
	r.recoverWithoutCoordinators(task, r.random.IntN(2))
}

func (r *operationsRun) restartRemovedMachines() {
	r.restartMachines(r.removed...)
	r.removed = nil
}

// waitUntilSafe is `kshard status --wait-until-safe`.
func (r *operationsRun) waitUntilSafe(task *eventloop.Task) (status admin.Status) {
	var err error
	if !r.pollUntil(task, safeStatusTimeout, func() bool {
		status = admin.Status{}
		err = errors.Join(callAdmin(r.simulation, task, admin.MethodStatus, admin.StatusRequest{AwaitsHeartbeats: r.drawChance(0.5)}, &status).err, status.CheckSafeToStop())
		return err == nil
	}) {
		r.failTask(task, RuleLiveness, "status has allowed no stop for %v: %v\n%s", safeStatusTimeout, err, r.describeCluster())
	}
	return status
}

// stopAllowedMachines stops a zone if status allows that, and else a node. All keys and the catalog must stay writable.
func (r *operationsRun) stopAllowedMachines(task *eventloop.Task) {
	status := r.waitUntilSafe(task)
	stopped, kind := []*machine{r.drawReplicaMachine()}, "node"
	if zone := stopped[0].Zone; zone != "" {
		err := status.CheckSafeToStopZone(zone)
		zones := map[string]bool{}
		for _, m := range excludeMachines(r.listRunningMachines(), r.listMachines(cluster.RoleGateway)...) {
			zones[m.Zone] = true
		}
		checkReply(r.simulation, err == nil || len(status.Problems) > 0 || len(zones) < cluster.MinRedundantCount, "status has no problem, but %v", err)
		if err == nil && r.drawChance(0.8) {
			stopped, kind = slices.DeleteFunc(r.listRunningMachines(), func(m *machine) bool { return m.Zone != zone }), "zone"
		}
	}
	r.result.Counts["stops of a "+kind]++
	// The operator needs some time. The stop comes earlier if the catalog starts to change, which is its worst moment.
	if r.pollUntil(task, 3*r.tuning.Placement.ReplicaMoveInterval, func() bool {
		return len(r.getState().FindShard(domain.CatalogShard).Replicas) != len(status.Catalog.Replicas)
	}) {
		task.Sleep(r.tuning.Placement.ReplicaMoveInterval / 2)
	}
	r.crashMachines(stopped...)
	r.requireService(task, stopped)
	r.restartMachines(stopped...)
}

// requireService requires that all keys and the catalog are writable while the machines stopped are down.
func (r *operationsRun) requireService(task *eventloop.Task, stopped []*machine) {
	// A quorum that is lost only by a later step of a change must show too.
	for range 2 {
		r.requestAllKeys(task, wire.MutationPut)
		r.waitUntil(task, fmt.Sprint("the catalog to commit without the nodes ", listIDs(stopped)), func() bool {
			return callAdmin(r.simulation, task, admin.MethodSetBalancer, admin.BalancerRequest{IsEnabled: r.isBalancerEnabled}, nil).err == nil
		})
		task.Sleep(r.drawSkewedDuration(8 * time.Second))
	}
}

func runOperations(seed uint64) *Result {
	selected := drawScenario(seed)
	selected.coordinatorCount, selected.lateCoordinatorCount, selected.gatewayCount = 3+int(seed%5), 0, 3
	selected.storageNodeCount, selected.hasZones = max(selected.storageNodeCount, 3), seed%7 != 0
	return runOperator(seed, selected, func(r *operationsRun, task *eventloop.Task) {
		r.stopAllowedMachines(task)
		for range operationCount {
			drawElement(r.random, documentedOperations...)(r, task)
			task.Sleep(r.drawSkewedDuration(2 * time.Second))
			r.stopAllowedMachines(task)
			r.requestAllKeys(task, wire.MutationNone)
		}
	})
}

func runOperator(seed uint64, selected scenario, body func(*operationsRun, *eventloop.Task)) *Result {
	return runScenario(Options{Seed: seed}, selected, func(s *simulation, task *eventloop.Task) {
		r := &operationsRun{lossyWorkload: &lossyWorkload{simulation: s, minRevisions: map[string]domain.Revision{}, uncertainKeys: map[string]bool{}}}
		body(r, task)
		r.restartRemovedMachines()
		r.deleteAllKeys(task)
	})
}

func TestClusterSurvivesEachStopThatStatusAllows(t *testing.T) {
	for index := range scaleSeedCount(*operationSeedCount) {
		t.Run(fmt.Sprint(*firstOperationSeed+index), func(t *testing.T) {
			t.Parallel()
			result := runOperations(*firstOperationSeed + index)
			requireNoViolations(t, result)
			require.Equal(t, operationCount+1, result.Counts["stops of a node"]+result.Counts["stops of a zone"])
		})
	}
}

func TestSixCoordinatorsRecoverAloneRightAfterAReplacement(t *testing.T) {
	for seed := uint64(1); seed < 16; seed += 2 { // Odd seeds run in the newest format version.
		selected := drawScenario(seed)
		selected.coordinatorCount, selected.lateCoordinatorCount, selected.coordinatorsHaveStorage = 7, 0, false
		selected.storageNodeCount, selected.hasZones = max(selected.storageNodeCount, 3), false
		requireNoViolations(t, runOperator(seed, selected, func(r *operationsRun, task *eventloop.Task) {
			const drained = 6
			callAdmin(r.simulation, task, admin.MethodDrainNode, admin.NodeRequest{Node: drained}, nil)
			r.waitUntil(task, "the replacement", func() bool { return !r.getState().FindShard(domain.CatalogShard).HasReplicaOn(drained) })
			r.cutPower(task)
		}))
	}
}

// A successor takes over its predecessor's vote in one joint change, so no step of the move needs their zone.
func TestZoneCanStopAtAnyStepOfAMoveWithinIt(t *testing.T) {
	for seed := uint64(1); seed <= *zoneMoveSeedCount; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			selected := newTopologyScenario()
			selected.hasZones, selected.deadNodeTimeout = true, time.Hour
			requireNoViolations(t, runOperator(seed, selected, func(r *operationsRun, task *eventloop.Task) {
				role := []cluster.Role{cluster.RoleCoordinator, cluster.RoleStorage}[seed/2%2]
				drained := drawElement(r.random, r.listMachines(role)...)
				r.addMachines(1, role)
				spare := r.machines[len(r.machines)-1]
				spare.Zone = drained.Zone
				r.restartMachines(spare)
				r.waitUntil(task, "the spare to register", func() bool { return spare.process.CheckMembership() == nil })
				r.waitUntilSafe(task)
				task.Loop.StartTask(func(task *eventloop.Task) {
					callAdmin(r.simulation, task, admin.MethodDrainNode, admin.NodeRequest{Node: drained.ID}, nil)
				})
				task.WaitUntil(time.Millisecond, func() bool {
					return slices.ContainsFunc(r.getState().Shards, func(shard cluster.Shard) bool { return shard.HasReplicaOn(spare.ID) })
				})
				task.Sleep(r.drawSkewedDuration(2 * time.Second))
				stopped := slices.DeleteFunc(slices.Clone(r.machines), func(m *machine) bool { return m.Zone != spare.Zone })
				r.crashMachines(stopped...)
				r.requireService(task, stopped)
				r.restartMachines(stopped...)
			}))
		})
	}
}
