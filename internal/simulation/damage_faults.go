package simulation

import (
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/simulation/world"
)

func init() {
	registerFaults([]fault{
		{name: "latent damage", inject: func(s *simulation, task *eventloop.Task) bool { return injectLatentDamage(s, task, false) }},
		{name: "latent damage and a lost disk", inject: func(s *simulation, task *eventloop.Task) bool { return injectLatentDamage(s, task, true) }, isExclusive: true},
	})
}

// drawIntactReplica returns a running replica whose group can survive its loss, or a nil machine.
func drawIntactReplica(s *simulation) (*machine, domain.ShardID, domain.ReplicaID) {
	shard := drawGroup(s)
	id := drawElement(s.random, shard.Replicas...).ID
	m := s.getMachine(id.GetNode())
	if !canLoseDisk(s, m) || shard.IsReconfiguring() || m.process.Host.FindGroup(shard.ID) == nil {
		return nil, 0, 0
	}
	return m, shard.ID, id
}

// injectLatentDamage alters one file of a replica's database while its node is down. With
// shouldLoseDisk, another node starts with an empty disk before anything has noticed the damage.
func injectLatentDamage(s *simulation, task *eventloop.Task, shouldLoseDisk bool) bool {
	awaitRandomMessage(s, task)
	targetNode, shard, id := drawIntactReplica(s)
	if targetNode == nil {
		return false
	}
	targetNodes, appliedIndex := []*machine{targetNode}, targetNode.process.Host.FindGroup(shard).GetAppliedIndex()
	s.crashMachines(targetNode)
	isDamaged := damageDatabase(s, targetNode.fs, id)
	if shouldLoseDisk && waitUntilOthersHaveApplied(s, task, targetNode, shard, appliedIndex) {
		if other := drawElement(s.random, s.listReplicaMachines(drawGroupOf(s, targetNode))...); canLoseDisk(s, other) {
			crashAndReplaceDisk(s, other, vfs.NewCrashableMem())
			targetNodes = append(targetNodes, other)
		}
	}
	s.restartMachines(targetNodes...)
	waitForDamageRepair(s, task, targetNode)
	return isDamaged
}

// waitUntilOthersHaveApplied must return true before a second fault, which could otherwise destroy the last copy of a committed
// entry. It returns false if the disk check of another node is still running after recoveryTimeout, and stopped may be one of its witnesses.
func waitUntilOthersHaveApplied(s *simulation, task *eventloop.Task, stopped *machine, shard domain.ShardID, index uint64) bool {
	hasApplied := func() bool { return haveOthersApplied(s, stopped, shard, index) }
	mayBeWitness := slices.Contains(s.listMachines(cluster.RoleCoordinator), stopped) || s.getState().GetFormatVersion() < codec.Version6
	if mayBeWitness && !s.pollUntil(task, recoveryTimeout, hasApplied) && slices.ContainsFunc(s.machines, (*machine).isCheckingDisk) {
		s.result.Counts["second faults omitted during a disk check"]++
		return false
	}
	s.waitUntil(task, "the other replicas to catch up", hasApplied)
	return true
}

// waitForDamageRepair requires that targetNode has just started with a damaged file.
func waitForDamageRepair(s *simulation, task *eventloop.Task, targetNode *machine) {
	targetNode.hasDamage = true
	defer func() { targetNode.hasDamage = false }()
	s.waitUntil(task, "a scrub and the repair of the damage", func() bool {
		return targetNode.process != nil && targetNode.process.Host.GetStatistics().Scrub.PassCount > 0 && !hasActiveAlarm(targetNode)
	})
}

func hasActiveAlarm(m *machine) bool {
	return slices.ContainsFunc(m.process.Host.ListAlarms(), func(alarm cluster.Alarm) bool { return !alarm.IsResolved })
}

// drawGroupOf prefers a group with a replica on m.
func drawGroupOf(s *simulation, m *machine) *cluster.Shard {
	shard := drawGroup(s)
	for count := 0; count < 10 && !slices.Contains(s.listReplicaMachines(shard), m); count++ {
		shard = drawGroup(s)
	}
	return shard
}

func haveOthersApplied(s *simulation, excluded *machine, id domain.ShardID, index uint64) bool {
	shard := s.getState().FindShard(id)
	return shard == nil || !slices.ContainsFunc(excludeMachines(s.listReplicaMachines(shard), excluded), func(m *machine) bool {
		group := m.process.Host.FindGroup(id)
		return group == nil || group.GetAppliedIndex() < index
	})
}

// drawDatabaseFile returns the path of a file of a stopped replica, or "" during a snapshot.
func drawDatabaseFile(s *simulation, fs vfs.FS, id domain.ReplicaID) string {
	directory, err := findDatabase(fs, id)
	if err != nil {
		return ""
	}
	names, err := listDatabaseFiles(fs, directory)
	if err != nil {
		panic(err)
	}
	return fs.PathJoin(directory, drawElement(s.random, names...))
}

// damageDatabase flips a byte in, truncates or deletes one file, and reports whether there was one.
func damageDatabase(s *simulation, fs vfs.FS, id domain.ReplicaID) bool {
	path := drawDatabaseFile(s, fs, id)
	if path == "" {
		return false
	}
	var err error
	kind, fraction := s.random.IntN(4), s.random.Float64()
	s.logger.Debug("damaging a file", "node", id.GetNode(), "path", path, "kind", kind, "fraction", fraction)
	if kind == 0 {
		err = world.RemoveFile(fs, path)
	} else {
		err = world.EditFile(fs, path, func(contents []byte) []byte {
			offset := int(fraction * float64(len(contents)))
			if kind == 1 {
				return contents[:offset]
			}
			contents[offset] ^= 0x10
			return contents
		})
	}
	if err != nil {
		panic(err)
	}
	return true
}

// listDatabaseFiles omits obsolete files, which Pebble deletes at a time that no seed determines.
func listDatabaseFiles(fs vfs.FS, directory string) ([]string, error) {
	description, err := pebble.Peek(directory, fs)
	if err != nil {
		return nil, err
	}
	db, err := openDatabase(fs, directory, true)
	if err != nil {
		return nil, err
	}
	names := []string{fs.PathBase(description.ManifestFilename)}
	levels, err := db.SSTables()
	for _, table := range slices.Concat(levels...) {
		names = append(names, fmt.Sprint(table.BackingSSTNum, ".sst"))
		for _, number := range table.GetBlobReferenceFiles() {
			names = append(names, fmt.Sprintf("%06d.blob", uint64(number)))
		}
	}
	return names, errors.Join(err, db.Close())
}
