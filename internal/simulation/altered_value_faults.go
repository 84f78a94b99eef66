package simulation

import (
	"bytes"
	"errors"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/payload"
	"github.com/rovana-cloud/kshard/internal/base/wire"
)

func init() {
	registerFaults([]fault{
		{name: "altered values", inject: injectAlteredValues, isExclusive: true},
		{name: "altered messages", inject: injectAlteredMessages},
	})
}

// An alteration replaces valueText, which starts each result of createValue, with alteredText.
const valueText, alteredText = `{"v":"value `, `{"v":"VALUE `

// encodeValue converts a result of createValue to the stored form that a gateway uses for key.
func encodeValue(key string, stored []byte) []byte {
	value, err := payload.AppendDecoded(nil, stored)
	if err != nil || len(stored) == 0 {
		return stored
	}
	return payload.EncodeWithChecksum(key, value)
}

// alterValue alters the first value in data if that value has a checksum, and reports whether it did. In a
// cluster that has always required checksums, it may also zero the header.
func alterValue(s *simulation, data []byte) bool {
	header := payload.EncodeWithChecksum("", nil)
	offset := bytes.Index(data, []byte(valueText))
	// A zero is also the codec of a value without a checksum, after other fields that may resemble the header.
	if offset < len(header) || data[offset-len(header)] != header[0] || data[offset-1] == 0 {
		return false
	}
	const firstRevision = 2
	if copy(data[offset:], alteredText); s.getState().ChecksumRevision == firstRevision && s.drawChance(0.3) {
		clear(data[offset-len(header) : offset])
	}
	return true
}

// injectAlteredMessages alters values in writes, appends, replies, feeds, moves, snapshots and repairs.
func injectAlteredMessages(s *simulation, task *eventloop.Task) (hasAltered bool) {
	isVerifiedByFollowers := !s.startsInEarlierVersion()
	s.world.AlterMessage = func(message wire.Message, data []byte) {
		hasAltered = ((message.GetKind() != raftMessageKind || isVerifiedByFollowers) && s.drawChance(0.3) && alterValue(s, data)) || hasAltered
	}
	waitDuringFault(s, task)
	s.world.AlterMessage = nil
	return hasAltered
}

// injectAlteredValues alters values of one replica under valid block checksums. Another node may start with
// an empty disk at the same time, and then needs a snapshot.
func injectAlteredValues(s *simulation, task *eventloop.Task) bool {
	targetNode, shardID, id := drawIntactReplica(s)
	if targetNode == nil || shardID == domain.CatalogShard {
		return false
	}
	targetNodes, appliedIndex, alteredCount := []*machine{targetNode}, targetNode.process.Host.FindGroup(shardID).GetAppliedIndex(), 0
	s.crashMachines(targetNode)
	if directory, err := findDatabase(targetNode.fs, id); err == nil {
		alteredCount = alterStoredValues(s, targetNode.fs, directory)
	}
	hasOtherCopies := waitUntilOthersHaveApplied(s, task, targetNode, shardID, appliedIndex)
	if shard := s.getState().FindShard(shardID); shard != nil && hasOtherCopies {
		if other := drawElement(s.random, s.listReplicaMachines(shard)...); canLoseDisk(s, other) {
			crashAndReplaceDisk(s, other, vfs.NewCrashableMem())
			targetNodes = append(targetNodes, other)
		}
	}
	targetNode.hasDamage = true
	defer func() { targetNode.hasDamage = false }()
	s.restartMachines(targetNodes...)
	s.world.AlterMessage = func(message wire.Message, data []byte) {
		const recordReplyKind = 57 // Its recipient verifies it.
		if message.GetKind() != recordReplyKind && bytes.Contains(data, []byte(alteredText)) {
			s.reportViolation(RuleDivergence, "an altered value left node %d in a %T", targetNode.ID, message)
		}
	}
	defer func() { s.world.AlterMessage = nil }()
	s.waitUntil(task, "the repair of altered values", func() bool {
		task.Sleep(time.Second / 4)
		rows, err := dumpReplica(targetNode.fs.CrashClone(vfs.CrashCloneCfg{}), id)
		if group := targetNode.process.Host.FindGroup(shardID); targetNode.process.Host.GetDisk() == 0 || (err != nil && group != nil && group.ID == id) {
			return false
		}
		return !hasActiveAlarm(targetNode) && !slices.ContainsFunc(rows, func(row string) bool { return bytes.Contains([]byte(row), []byte(alteredText)) })
	})
	return alteredCount > 0
}

func alterStoredValues(s *simulation, fs vfs.FS, directory string) (alteredCount int) {
	rate := drawElement(s.random, 0.1, 1)
	editDatabase(fs, directory, func(db *pebble.DB) error {
		iterator, err := db.NewIter(nil)
		if err != nil {
			return err
		}
		for isValid := iterator.First(); isValid && err == nil; isValid = iterator.Next() {
			if value := bytes.Clone(iterator.Value()); alterValue(s, value) && s.drawChance(rate) {
				alteredCount++
				err = db.Set(iterator.Key(), value, pebble.NoSync)
			}
		}
		return errors.Join(err, iterator.Close())
	})
	return alteredCount
}

// editDatabase changes the database of a stopped node, and leaves the checksums of its blocks valid.
func editDatabase(fs vfs.FS, directory string, edit func(*pebble.DB) error) {
	db, err := openDatabase(fs, directory, false)
	if err == nil {
		err = errors.Join(edit(db), db.Flush(), db.Close())
	}
	if err != nil {
		panic(err)
	}
}
