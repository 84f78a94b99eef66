package simulation

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/base/tuning"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/gateway"
	"github.com/rovana-cloud/kshard/internal/gateway/watch"
	"github.com/rovana-cloud/kshard/internal/net/shardclient"
	"github.com/rovana-cloud/kshard/internal/raftgroup"
	"github.com/rovana-cloud/kshard/internal/server/node"
	"github.com/rovana-cloud/kshard/internal/simulation/oracle"
	"github.com/rovana-cloud/kshard/internal/simulation/world"
	"github.com/rovana-cloud/kshard/internal/storage/mvcc"
)

// checkConvergence checks that a cluster without faults finishes all its work and serves every key.
func checkConvergence(s *simulation, task *eventloop.Task) {
	s.isStopping = true
	s.world.LossRate, s.world.DelayRate = 0, 0
	s.logger.Debug("all faults have ended")
	s.waitUntil(task, "requests, moves and repairs to finish", func() bool { return isSettled(s) })
	s.waitUntil(task, "every key with a TTL to expire", func() bool { return hasExpiredAllKeys(s, task) })
	checkAllKeysWritable(s, task)
	for _, w := range s.clients.streams {
		target := s.history.GetFloor()
		if !w.isConnected() {
			s.clients.connectStream(w)
		}
		s.clients.callStream(w, (*watch.Stream).RequestProgress)
		// A slow reader can need minutes for the backlog of a long run, so each of its advances restarts the timeout.
		for !w.hasReached(target) {
			positionSum := w.sumPositions(target)
			s.waitUntil(task, fmt.Sprint("a watch to reach revision ", target), func() bool {
				return w.hasReached(target) || (w.maxReadDelay > 0 && w.sumPositions(target) > positionSum)
			})
		}
		s.clients.disconnectStream(w)
	}
	if !s.clients.auditChanges(task, convergenceTimeout) {
		s.failTask(task, RuleLiveness, "a watch of all keys stopped at revision %d", s.clients.auditedRevision)
	}
	// A command whose outcome was unknown can still start a move, which the check must not overlap.
	s.waitUntil(task, "a check of the owners without a move", func() bool { return isSettled(s) && checkOwners(s, task) })
	waitUntilLogsAreApplied(s, task)
	checkMemoryIsReleased(s, task)
	waitUntilLogsAreApplied(s, task) // The catalog may have proposed an entry meanwhile.
}

func waitUntilLogsAreApplied(s *simulation, task *eventloop.Task) {
	s.waitUntil(task, "all replicas to apply their logs", func() bool { return isSettled(s) && haveReplicasCaughtUp(s) })
}

// checkMemoryIsReleased requires each memory charge of each node to reach zero. A leaked one would refuse work for good.
func checkMemoryIsReleased(s *simulation, task *eventloop.Task) {
	for _, m := range s.machines {
		var held []node.MemoryCharge
		if !s.pollUntil(task, convergenceTimeout, func() bool {
			statistics := m.process.GetStatistics()
			held = slices.DeleteFunc(statistics.ListMemoryCharges(), func(charge node.MemoryCharge) bool { return charge.ByteCount == 0 })
			return len(held) == 0
		}) {
			s.failTask(task, RuleMemoryLeak, "the idle node %d holds %v", m.process.Loop.ID, held)
		}
	}
}

func isSettled(s *simulation) bool {
	return isClusterSettled(s) && !slices.ContainsFunc(s.machines, func(m *machine) bool { return m.process.requestCount > 0 })
}

// isClusterSettled is isSettled for a cluster whose clients may still send requests.
func isClusterSettled(s *simulation) bool {
	state := s.getState()
	return !s.clients.isCompacting && len(state.Moves) == 0 && len(state.Deletions) == 0 && isRepaired(s) &&
		!slices.ContainsFunc(state.Shards, func(shard cluster.Shard) bool { return shard.IsDraining || shard.IsReconfiguring() }) &&
		!state.Sequencer.IsSealed && slices.EqualFunc(state.Sequencer.Members, state.ListSequencerCandidates(), cluster.SequencerMember.HasSameIdentity) &&
		!slices.ContainsFunc(s.machines, func(m *machine) bool {
			return m.process.CheckReadiness() != nil || m.process.View.GetState().Version != state.Version
		})
}

func hasExpiredAllKeys(s *simulation, task *eventloop.Task) (hasExpired bool) {
	s.awaitCallback(task, convergenceTimeout, func(done func()) {
		s.clients.sendList(s.drawProcess(cluster.RoleGateway), gateway.ListRequest{}, func(page oracle.Page, err error) {
			hasExpired = err == nil && !slices.ContainsFunc(page.KeyValues, func(version domain.KeyValue) bool { return version.Lease != 0 })
			done()
		})
	})
	if !hasExpired {
		task.Sleep(10 * pollInterval)
	}
	return hasExpired
}

// waitUntilDisksHaveSpace waits for every replica to notice the end of injectNearFullDisks.
func waitUntilDisksHaveSpace(s *simulation, task *eventloop.Task) {
	s.waitUntil(task, "the shards to accept growth", func() bool {
		return !slices.ContainsFunc(s.machines, func(m *machine) bool {
			return m.process != nil && m.process.Host != nil && (m.process.Host.IsNearFull() ||
				slices.ContainsFunc(m.process.Host.ListGroups(), func(group *raftgroup.Group) bool { return group.IsLeader() && group.IsNearFull() }))
		})
	})
}

func checkAllKeysWritable(s *simulation, task *eventloop.Task) {
	gateways := s.listMachines(cluster.RoleGateway)
	task.RunParallel(len(keys), func(task *eventloop.Task, index int) {
		checkWritable(s, task, gateways[index%len(gateways)].process, keys[index])
	})
}

// countOvertakenChecks is the number of calls of checkWritable that a client's put has satisfied.
const countOvertakenChecks = "checks overtaken by a client"

// checkWritable fails the run unless a put of key through p succeeds. While the compactor runs, a
// retry may find its history discarded, so it gets three puts. The clients can overload a window or a backlog below that
// of production, and a gateway then delays or refuses some requests. A client's later put of key through p then counts too.
func checkWritable(s *simulation, task *eventloop.Task, p *process, key string) {
	err, attemptCount := errors.New("no answer"), 1
	if !s.isStopping || s.clients.isCompacting {
		attemptCount = 3
	}
	production, startTime := tuning.NewDefault(), s.world.GetTime()
	mayBeOverloaded := s.tuning.ShardClient != production.ShardClient || s.tuning.LargeValues != production.LargeValues
	for ; attemptCount > 0 && err != nil; attemptCount-- {
		// A gateway refuses a put for a shard that is down. The put gets the time for which it would otherwise wait.
		deadline, putCount := s.world.GetTime()+shardclient.RequestTimeout, 0
		s.pollUntil(task, shardclient.RequestTimeout, func() bool {
			putCount++
			s.awaitCallback(task, convergenceTimeout, func(done func()) {
				s.clients.sendWrite(p, wire.Write{Key: key, Mutation: wire.MutationPut, Value: s.clients.createValue(0)}, func(_ *wire.WriteReply, writeError error) {
					err = writeError
					done()
				})
			})
			return !errors.Is(err, gateway.ErrShardDown)
		})
		if err == nil && putCount > 1 && s.world.GetTime() > deadline {
			err = fmt.Errorf("a refused put succeeded only after RequestTimeout (%v)", shardclient.RequestTimeout)
		}
		if mayBeOverloaded && errors.Is(err, gateway.ErrUnavailable) && !errors.Is(err, gateway.ErrShardDown) && p.putStartTimes[key] > startTime {
			s.result.Counts[countOvertakenChecks]++
			return
		}
	}
	if err != nil {
		s.failTask(task, RuleLiveness, "write %q through gateway %d: %v\n%s", key, p.Loop.ID, err, s.describeCluster())
	}
}

// checkOwners asks every shard for every segment. It returns false if the catalog changed meanwhile.
func checkOwners(s *simulation, task *eventloop.Task) bool {
	state, p := s.getState(), s.drawProcess(cluster.RoleGateway)
	var failures []string
	var routes []keyspace.Route
	for _, segment := range segments {
		routes = append(routes, state.Routing.Partition(segment)...)
	}
	isDone := s.awaitCallback(task, convergenceTimeout, func(done func()) {
		s.runOnProcess(p, func() {
			p.Loop.StartTask(func(task *eventloop.Task) {
				defer done()
				for _, shard := range state.Shards[1:] {
					for _, route := range routes {
						request := &wire.ScanRequest{Target: wire.Target{Shard: shard.ID}, Span: route.Span, Revision: s.history.GetFloor()}
						expected := wire.StatusNotOwner
						if route.Shard == shard.ID {
							expected = wire.StatusOK
						}
						if status := p.Shards.CallLeader(task, request, convergenceTimeout).GetHeader().Status; status != expected {
							failures = append(failures, fmt.Sprintf("shard %d answered a scan of %v with %q, expected %q", shard.ID, route.Span, status, expected))
						}
					}
				}
			})
		})
	})
	if !isDone || s.getState().Version != state.Version {
		return false
	}
	for _, failure := range failures {
		s.result.Violations = append(s.result.Violations, oracle.Violation{Rule: RuleOwnership, Message: failure})
	}
	return true
}

// haveReplicasCaughtUp reports whether the nodes run exactly the catalog's replicas, and each has
// applied the whole log of its leader.
func haveReplicasCaughtUp(s *simulation) bool {
	unlistedCount := 0
	for _, m := range s.machines {
		if m.process.Host != nil {
			unlistedCount += len(m.process.Host.ListGroups())
		}
	}
	for _, shard := range s.getState().Shards {
		leader := s.findLeader(&shard).process.Host.FindGroup(shard.ID)
		if leader == nil || !leader.IsLeader() || leader.GetVoterCount() != len(shard.Replicas) {
			return false
		}
		for _, replica := range shard.Replicas {
			group := s.getMachine(replica.ID.GetNode()).process.Host.FindGroup(shard.ID)
			if unlistedCount--; group == nil || group.ID != replica.ID || group.GetAppliedIndex() != leader.GetLastIndex() {
				return false
			}
		}
	}
	return unlistedCount == 0
}

// compareReplicas checks that the closed databases of each group hold the same keys and values.
func compareReplicas(s *simulation) {
	for _, shard := range s.getState().Shards {
		var expected []string
		for index, replica := range shard.Replicas {
			rows, err := dumpReplica(s.getMachine(replica.ID.GetNode()).fs, replica.ID)
			if err != nil {
				s.reportViolation(RuleDivergence, "read replica %x of shard %d: %v", replica.ID, shard.ID, err)
			} else if index == 0 {
				expected = rows
			} else if !slices.Equal(rows, expected) {
				s.reportViolation(RuleDivergence, "shard %d: only replica %x has %.300q, and only replica %x has %.300q",
					shard.ID, replica.ID, subtractRows(rows, expected), shard.Replicas[0].ID, subtractRows(expected, rows))
			}
		}
	}
}

func subtractRows(rows, excluded []string) []string {
	return slices.DeleteFunc(slices.Clone(rows), func(row string) bool { return slices.Contains(excluded, row) })
}

// findDatabase returns the directory of a replica that has exactly one.
func findDatabase(fs vfs.FS, id domain.ReplicaID) (string, error) {
	store := fs.PathJoin(dataDirectory, "store")
	names, err := fs.List(store)
	names = slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, fmt.Sprintf("replica-%x-", uint64(id))) })
	if err != nil || len(names) != 1 {
		return "", errors.Join(err, fmt.Errorf("found the databases %q, expected one", names))
	}
	return fs.PathJoin(store, names[0]), nil
}

func openDatabase(fs vfs.FS, directory string, isReadOnly bool) (*pebble.DB, error) {
	options := mvcc.NewPebbleOptions(nil)
	world.DisableBackgroundWork(options)
	options.FS, options.ReadOnly, options.DisableWAL, options.Logger = fs, isReadOnly, true, silentLogger{pebble.DefaultLogger}
	// By default, corruption ends the process. The read also returns it.
	options.EventListener = &pebble.EventListener{DataCorruption: func(pebble.DataCorruptionInfo) {}}
	return pebble.Open(directory, options)
}

func dumpReplica(fs vfs.FS, id domain.ReplicaID) (rows []string, err error) {
	defer func() {
		// Pebble panics if it opens a damaged blob file.
		if cause := recover(); cause != nil {
			err = fmt.Errorf("read the database: %v", cause)
		}
	}()
	directory, err := findDatabase(fs, id)
	if err != nil {
		return nil, err
	}
	db, err := openDatabase(fs, directory, true)
	if err != nil {
		return nil, err
	}
	iterator, err := db.NewIter(nil)
	if err != nil {
		return nil, errors.Join(err, db.Close())
	}
	for isValid := iterator.First(); isValid; isValid = iterator.Next() {
		rows = append(rows, string(bytes.Join([][]byte{iterator.Key(), iterator.Value()}, []byte("="))))
	}
	return rows, errors.Join(iterator.Close(), db.Close())
}

// silentLogger drops Pebble's informational messages.
type silentLogger struct{ pebble.Logger }

func (silentLogger) Infof(string, ...any) {}
