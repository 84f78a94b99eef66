package catalog

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/raftgroup/raftstore"
	"github.com/rovana-cloud/kshard/internal/storage/engine"
)

// formatVersion is the first byte of every log entry, database value and node-level record.
const formatVersion = 1

// The first byte of each database key.
const (
	prefixRecord   = 'r' // followed by record.Key
	prefixReceipt  = 'q' // followed by the big-endian log index
	prefixProcess  = 'p' // followed by the big-endian node ID
	prefixTimeline = 't'
	prefixEvicted  = 'e'
)

// maxReceiptCount bounds the outcomes that are kept to answer repeated proposals.
const maxReceiptCount = 4096

// maxReceiptsPerVersion keeps the receipts of a running admin call's version far from eviction, from codec.Version5 on.
const maxReceiptsPerVersion = 64

// maxReplyBytes bounds the admin replies in those outcomes, except for the newest.
const maxReplyBytes = 8 << 20

// versionedValue is value after formatVersion.
type versionedValue struct{ value codec.Coder }

// Code implements codec.Coder.
func (v *versionedValue) Code(c *codec.Codec) {
	format := formatVersion
	codec.CodeInt(c, &format)
	if format != formatVersion {
		c.SetError(fmt.Errorf("catalog data is in format %d, not in format %d", format, formatVersion))
	}
	v.value.Code(c)
}

func encodeVersioned(value codec.Coder) []byte { return codec.Append(nil, &versionedValue{value}) }

func decodeVersioned(data []byte, value codec.Coder) error {
	return markUnsupported(codec.Decode(data, &versionedValue{value}))
}

// markUnsupported makes a decoding error halt the node instead of replacing its disk. Checksums
// have already passed, so another version wrote the data.
func markUnsupported(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%w: %w; run the kshard version that wrote it", raftstore.ErrUnsupportedData, err)
}

// receipt remembers the outcome of a proposal.
type receipt struct {
	Index   uint64
	ID      domain.RequestID
	Outcome outcome
	// Fence is that of the proposal, or zero if Outcome is an error.
	Fence scopeFence
}

// Code implements codec.Coder.
func (m *receipt) Code(c *codec.Codec) {
	codec.CodeInt(c, &m.Index)
	m.ID.Code(c)
	m.Outcome.Code(c)
	m.Fence.Code(c)
}

func (m *receipt) encodeKey() []byte {
	return binary.BigEndian.AppendUint64([]byte{prefixReceipt}, m.Index)
}

// store is the replicated state. Only the goroutine that applies entries uses it.
type store struct {
	state    *cluster.State
	timeline timeline
	// receipts is in log order, and outcomes indexes it.
	receipts []receipt
	outcomes map[domain.RequestID]outcome
	// replyBytes is the total size of outcome.AdminReply in receipts.
	replyBytes int
	// evicted is the newest receipt that was dropped. Its version is below state.Version, and a
	// proposal that began at or before that version may already have been applied.
	evicted receipt
	// loadedProcesses holds the process records that loadStore found. Entries do not update it.
	loadedProcesses map[domain.NodeID]Process
}

// appliedEntry is the immutable result of one log entry.
type appliedEntry struct {
	id       domain.RequestID
	outcome  outcome
	state    *cluster.State
	timeline timeline
	// records is empty if the state did not change.
	records []record
	// process is the changed process record, or nil.
	process *recordProcess
}

// loadStore reads db, and also returns all records of the state.
func loadStore(db engine.Reader) (*store, []record, error) {
	iterator, err := db.NewIter(&engine.IteratorOptions{LowerBound: []byte{1}})
	if err != nil {
		return nil, nil, err
	}
	s := &store{state: &cluster.State{}, outcomes: map[domain.RequestID]outcome{}, loadedProcesses: map[domain.NodeID]Process{}}
	var records []record
	for iterator.First(); iterator.Valid() && err == nil; iterator.Next() {
		switch key, value := iterator.Key(), bytes.Clone(iterator.Value()); key[0] {
		case prefixRecord:
			records = append(records, record{})
			err = decodeVersioned(value, &records[len(records)-1])
		case prefixReceipt:
			var stored receipt
			err = decodeVersioned(value, &stored)
			s.receipts, s.outcomes[stored.ID] = append(s.receipts, stored), stored.Outcome
			s.replyBytes += len(stored.Outcome.AdminReply)
		case prefixProcess:
			var stored recordProcess
			err = decodeVersioned(value, &stored)
			s.loadedProcesses[stored.Node] = stored.Process
		case prefixTimeline:
			err = decodeVersioned(value, &s.timeline)
		case prefixEvicted:
			err = decodeVersioned(value, &s.evicted)
		default:
			err = markUnsupported(fmt.Errorf("unknown catalog key %q", key))
		}
	}
	if err = errors.Join(err, iterator.Close()); err == nil && len(records) > 0 {
		s.state, err = applyRecords(s.state, records)
		err = markUnsupported(err)
	}
	return s, records, err
}

// applyEntry applies the log entry at index and writes the changes to batch. An error means that
// this replica cannot interpret the entry; a refused command is an outcome.
func (s *store) applyEntry(batch *engine.Batch, index uint64, data []byte) (*appliedEntry, error) {
	var request proposal
	if err := decodeVersioned(data, &request); err != nil {
		return nil, err
	}
	command, err := decodeCommand(request.Name, request.Body)
	if err != nil {
		return nil, markUnsupported(err)
	}
	entry := &appliedEntry{id: request.ID}
	hasID := request.ID != domain.RequestID{}
	if _, isFinished := s.outcomes[getFenceID(request.ID.Session)]; isFinished && request.ID.Number != 0 {
		entry.outcome = newErrorOutcome(newError(ErrConflict, "%s belongs to the finished admin call %x", request.Name, request.ID.Session))
	} else if previous, isRepeated := s.outcomes[request.ID]; isRepeated {
		entry.outcome = previous
	} else if hasID && s.evicted.Index != 0 && request.Since <= s.evicted.Outcome.Version {
		entry.outcome = newErrorOutcome(newError(ErrUnavailable, "%s began at catalog version %d, which is too old; retry it", request.Name, request.Since))
	} else {
		s.applyCommand(batch, &request, command, entry)
		if hasID {
			s.addReceipt(batch, index, request.Fence, entry)
		}
	}
	writeRecords(batch, entry.records)
	if entry.process != nil {
		entry.process.writeRecord(batch)
	}
	entry.state, entry.timeline = s.state, s.timeline
	return entry, nil
}

func writeRecords(batch *engine.Batch, records []record) {
	for _, change := range records {
		key := append([]byte{prefixRecord}, change.Key...)
		if len(change.Value) == 0 {
			batch.Delete(key)
		} else {
			batch.Set(key, encodeVersioned(&change))
		}
	}
}

func (s *store) applyCommand(batch *engine.Batch, request *proposal, command Command, entry *appliedEntry) {
	t, records, refusal := runCommand(s.state, s.timeline, command)
	if s.isSuperseded(request, command) {
		refusal = ErrSuperseded
	}
	if refusal != nil {
		entry.outcome = newErrorOutcome(refusal)
		entry.outcome.Version = s.state.Version
		return
	}
	if entry.records = records; len(records) > 0 {
		s.state = &t.State
	} else if _, needsVersion := command.(CreateStartVersion); needsVersion {
		s.advanceVersion(entry)
	}
	entry.outcome, entry.process = outcome{Version: s.state.Version, Value: t.value, AdminReply: t.adminReply}, t.process
	if t.timeline.Elapsed == s.timeline.Elapsed && len(t.timeline.Samples) == len(s.timeline.Samples) {
		return
	}
	s.timeline = t.timeline
	batch.Set([]byte{prefixTimeline}, encodeVersioned(&s.timeline))
}

func (s *store) addReceipt(batch *engine.Batch, index uint64, fence scopeFence, entry *appliedEntry) {
	added := receipt{Index: index, ID: entry.id, Outcome: entry.outcome}
	if entry.outcome.getError() == nil {
		added.Fence = fence
	}
	s.receipts, s.outcomes[added.ID] = append(s.receipts, added), added.Outcome
	batch.Set(added.encodeKey(), encodeVersioned(&added))
	s.replyBytes += len(added.Outcome.AdminReply)
	offset := len(s.receipts) - maxReceiptsPerVersion
	if s.state.GetFormatVersion() >= codec.Version5 && offset >= 0 && s.receipts[offset].Outcome.Version == s.state.Version {
		s.advanceVersion(entry)
	}
	for len(s.receipts) > maxReceiptCount || s.replyBytes-len(added.Outcome.AdminReply) > maxReplyBytes {
		s.evictReceipt(batch, entry)
	}
}

// advanceVersion gives entry, which has changed nothing, a new version of the state.
func (s *store) advanceVersion(entry *appliedEntry) {
	next := *s.state
	next.Version++
	s.state, entry.records = &next, []record{encodeHeader(&next)}
}

func (s *store) evictReceipt(batch *engine.Batch, entry *appliedEntry) {
	s.evicted, s.receipts[0] = s.receipts[0], receipt{}
	s.receipts, s.replyBytes = s.receipts[1:], s.replyBytes-len(s.evicted.Outcome.AdminReply)
	delete(s.outcomes, s.evicted.ID)
	if s.evicted.Outcome.Version == s.state.Version {
		// Without a newer version, every new proposal would count as too old.
		s.advanceVersion(entry)
	}
	batch.Delete(s.evicted.encodeKey())
	batch.Set([]byte{prefixEvicted}, encodeVersioned(&s.evicted))
}
