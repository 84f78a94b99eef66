package catalogstate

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

// NewVersionedValue returns the stored form of value, which starts with the catalog's own format number.
func NewVersionedValue(value codec.Coder) codec.Coder { return &versionedValue{value} }

// EncodeVersioned returns the encoding of NewVersionedValue.
func EncodeVersioned(value codec.Coder) []byte { return codec.Append(nil, NewVersionedValue(value)) }

// DecodeVersioned reads data, a result of EncodeVersioned, into value.
func DecodeVersioned(data []byte, value codec.Coder) error {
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
	Outcome Outcome
	// Fence is that of the proposal, or zero if Outcome is an error.
	Fence ScopeFence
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

// Store is the replicated state. Only the goroutine that applies entries uses it.
type Store struct {
	State    *cluster.State
	Timeline Timeline
	// receipts is in log order, and outcomes indexes it.
	receipts []receipt
	outcomes map[domain.RequestID]Outcome
	// replyBytes is the total size of outcome.AdminReply in receipts.
	replyBytes int
	// evicted is the newest receipt that was dropped. Its version is below state.Version, and a
	// Proposal that began at or before that version may already have been applied.
	evicted receipt
	// LoadedProcesses holds the process records that LoadStore found. Entries do not update it.
	LoadedProcesses map[domain.NodeID]Process
}

// AppliedEntry is the immutable result of one log entry.
type AppliedEntry struct {
	ID       domain.RequestID
	Outcome  Outcome
	State    *cluster.State
	Timeline Timeline
	// Records is empty if the state did not change.
	Records []Record
	// Process is the changed Process record, or nil.
	Process *RecordProcess
}

// LoadStore reads db, and also returns all records of the state.
func LoadStore(db engine.Reader) (*Store, []Record, error) {
	iterator, err := db.NewIter(&engine.IteratorOptions{LowerBound: []byte{1}})
	if err != nil {
		return nil, nil, err
	}
	s := &Store{State: &cluster.State{}, outcomes: map[domain.RequestID]Outcome{}, LoadedProcesses: map[domain.NodeID]Process{}}
	var records []Record
	for iterator.First(); iterator.Valid() && err == nil; iterator.Next() {
		switch key, value := iterator.Key(), bytes.Clone(iterator.Value()); key[0] {
		case prefixRecord:
			records = append(records, Record{})
			err = DecodeVersioned(value, &records[len(records)-1])
		case prefixReceipt:
			var stored receipt
			err = DecodeVersioned(value, &stored)
			s.receipts, s.outcomes[stored.ID] = append(s.receipts, stored), stored.Outcome
			s.replyBytes += len(stored.Outcome.AdminReply)
		case prefixProcess:
			var stored RecordProcess
			err = DecodeVersioned(value, &stored)
			s.LoadedProcesses[stored.Node] = stored.Process
		case prefixTimeline:
			err = DecodeVersioned(value, &s.Timeline)
		case prefixEvicted:
			err = DecodeVersioned(value, &s.evicted)
		default:
			err = markUnsupported(fmt.Errorf("unknown catalog key %q", key))
		}
	}
	if err = errors.Join(err, iterator.Close()); err == nil && len(records) > 0 {
		s.State, err = ApplyRecords(s.State, records)
		err = markUnsupported(err)
	}
	return s, records, err
}

// ApplyEntry applies the log entry at index and writes the changes to batch. An error means that
// this replica cannot interpret the entry; a refused command is an outcome.
func (s *Store) ApplyEntry(batch *engine.Batch, index uint64, data []byte) (*AppliedEntry, error) {
	var request Proposal
	if err := DecodeVersioned(data, &request); err != nil {
		return nil, err
	}
	command, err := DecodeCommand(request.Name, request.Body)
	if err != nil {
		return nil, markUnsupported(err)
	}
	entry := &AppliedEntry{ID: request.ID}
	hasID := request.ID != domain.RequestID{}
	if _, isFinished := s.outcomes[GetFenceID(request.ID.Session)]; isFinished && request.ID.Number != 0 {
		entry.Outcome = NewErrorOutcome(NewError(ErrConflict, "%s belongs to the finished admin call %x", request.Name, request.ID.Session))
	} else if previous, isRepeated := s.outcomes[request.ID]; isRepeated {
		entry.Outcome = previous
	} else if hasID && s.evicted.Index != 0 && request.Since <= s.evicted.Outcome.Version {
		entry.Outcome = NewErrorOutcome(NewError(ErrUnavailable, "%s began at catalog version %d, which is too old; retry it", request.Name, request.Since))
	} else {
		s.applyCommand(batch, &request, command, entry)
		if hasID {
			s.addReceipt(batch, index, request.Fence, entry)
		}
	}
	WriteRecords(batch, entry.Records)
	if entry.Process != nil {
		entry.Process.writeRecord(batch)
	}
	entry.State, entry.Timeline = s.State, s.Timeline
	return entry, nil
}

// WriteRecords stores records in batch, and deletes those without a value.
func WriteRecords(batch *engine.Batch, records []Record) {
	for _, change := range records {
		key := append([]byte{prefixRecord}, change.Key...)
		if len(change.Value) == 0 {
			batch.Delete(key)
		} else {
			batch.Set(key, EncodeVersioned(&change))
		}
	}
}

func (s *Store) applyCommand(batch *engine.Batch, request *Proposal, command Command, entry *AppliedEntry) {
	t, records, refusal := runCommand(s.State, s.Timeline, command)
	if s.isSuperseded(request, command) {
		refusal = ErrSuperseded
	}
	if refusal != nil {
		entry.Outcome = NewErrorOutcome(refusal)
		entry.Outcome.Version = s.State.Version
		return
	}
	if entry.Records = records; len(records) > 0 {
		s.State = &t.State
	} else if _, needsVersion := command.(CreateStartVersion); needsVersion {
		s.advanceVersion(entry)
	}
	entry.Outcome, entry.Process = Outcome{Version: s.State.Version, Value: t.value, AdminReply: t.AdminReply}, t.process
	if t.timeline.Elapsed == s.Timeline.Elapsed && len(t.timeline.Samples) == len(s.Timeline.Samples) {
		return
	}
	s.Timeline = t.timeline
	batch.Set([]byte{prefixTimeline}, EncodeVersioned(&s.Timeline))
}

func (s *Store) addReceipt(batch *engine.Batch, index uint64, fence ScopeFence, entry *AppliedEntry) {
	added := receipt{Index: index, ID: entry.ID, Outcome: entry.Outcome}
	if entry.Outcome.GetError() == nil {
		added.Fence = fence
	}
	s.receipts, s.outcomes[added.ID] = append(s.receipts, added), added.Outcome
	batch.Set(added.encodeKey(), EncodeVersioned(&added))
	s.replyBytes += len(added.Outcome.AdminReply)
	offset := len(s.receipts) - maxReceiptsPerVersion
	if s.State.GetFormatVersion() >= codec.Version5 && offset >= 0 && s.receipts[offset].Outcome.Version == s.State.Version {
		s.advanceVersion(entry)
	}
	for len(s.receipts) > maxReceiptCount || s.replyBytes-len(added.Outcome.AdminReply) > maxReplyBytes {
		s.evictReceipt(batch, entry)
	}
}

// advanceVersion gives entry, which has changed nothing, a new version of the state.
func (s *Store) advanceVersion(entry *AppliedEntry) {
	next := *s.State
	next.Version++
	s.State, entry.Records = &next, []Record{encodeHeader(&next)}
}

func (s *Store) evictReceipt(batch *engine.Batch, entry *AppliedEntry) {
	s.evicted, s.receipts[0] = s.receipts[0], receipt{}
	s.receipts, s.replyBytes = s.receipts[1:], s.replyBytes-len(s.evicted.Outcome.AdminReply)
	delete(s.outcomes, s.evicted.ID)
	if s.evicted.Outcome.Version == s.State.Version {
		// Without a newer version, every new proposal would count as too old.
		s.advanceVersion(entry)
	}
	batch.Delete(s.evicted.encodeKey())
	batch.Set([]byte{prefixEvicted}, EncodeVersioned(&s.evicted))
}
