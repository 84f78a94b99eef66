package simulation

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/simulation/world"
)

func init() {
	registerFaults([]fault{{name: "diverged replica", inject: injectDivergence, isExclusive: true}})
}

// divergentKey is in the replication layer's table, so that no client can see it.
const divergentKey = "\x00divergent"

const (
	// partitionedRebuildTimeout ends the attempt to copy a diverged replica, which may not be reachable as a source.
	partitionedRebuildTimeout = 2500 * time.Millisecond
	staleSourceCounter        = "log: the source of a rebuild lacks entries that the damaged replica had"
)

// injectDivergence adds a key to one replica, with valid checksums, and may have a second replica copy it.
// It then waits until the replicas agree.
func injectDivergence(s *simulation, task *eventloop.Task) bool {
	targetNode, shardID, id := drawIntactReplica(s)
	if targetNode == nil {
		return false
	}
	// The operator's replacements would soon end the divergence without any comparison.
	s.clients.isCheckingRecovery = s.drawChance(0.5)
	defer func() { s.clients.isCheckingRecovery = false }()
	shard := s.getState().FindShard(shardID)
	s.crashMachines(targetNode)
	directory, err := findDatabase(targetNode.fs, id)
	if err == nil {
		editDatabase(targetNode.fs, directory, func(db *pebble.DB) error { return db.Set([]byte(divergentKey), nil, pebble.NoSync) })
	}
	s.restartMachines(targetNode)
	if other := drawElement(s.random, shard.Replicas...).ID; other != id {
		pair := []*machine{targetNode, s.getMachine(other.GetNode())}
		undo := s.network.partitionMachines(pair, excludeMachines(s.listReplicaMachines(shard), pair...))
		rebuildReplicas(s, task, partitionedRebuildTimeout, shardID, other)
		undo()
	}
	s.waitUntil(task, "a diverged replica to be rebuilt", func() bool {
		task.Sleep(time.Second / 2)
		shard := s.getState().FindShard(shardID)
		return shard == nil || settleDivergence(s, task, shard)
	})
	for _, m := range s.listReplicaMachines(shard) {
		checkDivergedDatabases(s, m)
	}
	return err == nil
}

// settleDivergence reports whether all replicas of shard agree, which snapshots may achieve by spreading
// divergentKey. It follows the operator's procedure of docs/recovery.md for a dispute.
func settleDivergence(s *simulation, task *eventloop.Task, shard *cluster.Shard) bool {
	var diverged []domain.ReplicaID
	var divergedIndex, intactIndex uint64
	hasAlarm, isDisputed := false, false
	for _, replica := range shard.Replicas {
		m := s.getMachine(replica.ID.GetNode())
		rows, err := dumpReplica(m.fs.CrashClone(vfs.CrashCloneCfg{}), replica.ID)
		group := m.process.Host.FindGroup(shard.ID)
		if err != nil || len(rows) == 0 || group == nil {
			return false
		}
		hasAlarm = hasAlarm || hasActiveAlarm(m)
		if !slices.ContainsFunc(rows, func(row string) bool { return strings.HasPrefix(row, divergentKey) }) {
			intactIndex = max(intactIndex, group.GetAppliedIndex())
			continue
		}
		diverged, divergedIndex = append(diverged, replica.ID), max(divergedIndex, group.GetAppliedIndex())
		isDisputed = isDisputed || slices.ContainsFunc(m.process.Host.ListAlarms(), func(alarm cluster.Alarm) bool {
			return alarm.Shard == shard.ID && alarm.Kind == cluster.AlarmNoMajority && !alarm.IsResolved
		})
	}
	if isDisputed && intactIndex >= divergedIndex {
		s.result.Counts["operator: settled a dispute"]++
		rebuildReplicas(s, task, 20*time.Second, shard.ID, diverged...)
	}
	return !hasAlarm && (len(diverged) == 0 || len(diverged) == len(shard.Replicas))
}

// rebuildReplicas restarts the nodes of ids without their databases. After timeout, or once a source has
// proved stale, it returns its database to each replica that is not rebuilt.
func rebuildReplicas(s *simulation, task *eventloop.Task, timeout time.Duration, shard domain.ShardID, ids ...domain.ReplicaID) {
	renameAndRestart := func(m *machine, oldPath, newPath string) {
		s.crashMachines(m)
		// The crash may have dropped a directory that was not durable.
		if err := world.RenameFile(m.fs, oldPath, newPath); err != nil && !errors.Is(err, os.ErrNotExist) {
			panic(err)
		}
		s.restartMachines(m)
	}
	for _, id := range ids {
		m := s.getMachine(id.GetNode())
		if directory, err := findDatabase(m.fs, id); err == nil {
			keptDirectory := m.fs.PathJoin(m.fs.PathDir(directory), fmt.Sprint("kept-", s.world.GetTime()))
			renameAndRestart(m, directory, keptDirectory)
			defer func() {
				if m.process.Host.FindGroup(shard) == nil {
					renameAndRestart(m, keptDirectory, directory)
				}
			}()
		}
	}
	staleSourceCount := s.result.Counts[staleSourceCounter]
	s.pollUntil(task, timeout, func() bool {
		return s.result.Counts[staleSourceCounter] > staleSourceCount ||
			!slices.ContainsFunc(ids, func(id domain.ReplicaID) bool { return s.getMachine(id.GetNode()).process.Host.FindGroup(shard) == nil })
	})
}

// checkDivergedDatabases requires that m has rejected only databases with divergentKey.
func checkDivergedDatabases(s *simulation, m *machine) {
	fs := m.fs.CrashClone(vfs.CrashCloneCfg{})
	store := fs.PathJoin(dataDirectory, "store")
	names, _ := fs.List(store) // An empty disk has none.
	for _, name := range slices.Sorted(slices.Values(names)) {
		if !strings.HasPrefix(name, "diverged-") {
			continue
		}
		db, err := openDatabase(fs, fs.PathJoin(store, name), true)
		if err == nil {
			_, closer, getErr := db.Get([]byte(divergentKey))
			if getErr == nil {
				getErr = closer.Close()
			}
			err = errors.Join(getErr, db.Close())
		}
		if err != nil {
			s.reportViolation(RuleDivergence, "node %d has rejected the intact database %s: read %q: %v", m.ID, name, divergentKey, err)
		}
	}
}
