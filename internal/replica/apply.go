package replica

import (
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"sync/atomic"

	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/failpoint"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/base/payload"
	"github.com/rovana-cloud/kshard/internal/base/tuning"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/raftgroup/raftstore"
	"github.com/rovana-cloud/kshard/internal/storage/engine"
	"github.com/rovana-cloud/kshard/internal/storage/mvcc"
)

// anyRoutingVersion exempts a request from the check of when the shard acquired its key.
const anyRoutingVersion = math.MaxUint64

// applier is the background half of a replica. Only its atomic fields and verifier are shared with the loop.
type applier struct {
	store       *mvcc.Store
	layout      keyspace.Layout
	state       state
	largeValues tuning.LargeValues
	verifier    valueVerifier
	// writes is the decoding buffer of all entries with writes.
	writes writesCommand
	keys   []string
	// hasFeeds makes the applier collect events, which costs a read of each previous value.
	hasFeeds atomic.Bool
	// releaseCount is state.ReleaseCount, published before the deletion is committed. A background
	// read is valid if it still equals the count under which ownership was checked.
	releaseCount atomic.Uint64
}

// applyResult carries the outcome of one entry to the loop.
type applyResult struct {
	state state
	// status is the outcome of any command but writes, which have replies.
	status  wire.Status
	replies []wire.WriteReply
	// isUnawaited is true if no client gets the replies, which then lack their values.
	isUnawaited bool
	// events is complete only if hasEvents is true.
	events    []domain.Event
	hasEvents bool
	// writtenKeys, unless nil, includes the keys of all events that the result lacks.
	writtenKeys    []string
	previousValues previousValueMeter
	// writtenTypes holds the type prefixes of all writes, also of failed ones, if the replica has feeds.
	writtenTypes []string
	// movingVersions are the versions that the entry added to the span of an outgoing move.
	movingVersions []domain.StoredVersion
	// hasNewOwnership makes the entry store the ownership record.
	hasNewOwnership bool
	// hasNewDeletions does the same for the deletionState.
	hasNewDeletions bool
	// hasGarbage is true if the entry deleted history.
	hasGarbage bool
	// hasEmptiedImportedLog is true if that included the last imported change.
	hasEmptiedImportedLog bool
}

func (r *applyResult) needsReplyValue(write *orderedWrite, reply *wire.WriteReply) bool {
	return !r.isUnawaited && (write.WithPrevious || !reply.Succeeded)
}

func (r *applyResult) addWrittenType(prefix string) {
	if last := len(r.writtenTypes) - 1; last < 0 || r.writtenTypes[last] != prefix {
		r.writtenTypes = append(r.writtenTypes, prefix)
	}
}

func (a *applier) loadState(db *engine.DB, seed []byte) error {
	var initialSpans []keyspace.Span
	if len(seed) > 0 {
		if err := json.Unmarshal(seed, &initialSpans); err != nil {
			return err
		}
	}
	a.state.Format = formatVersion
	for _, span := range initialSpans {
		a.state.addSpan(ownedSpan{Span: span})
	}
	clockData, clockErr := engine.ReadValue(db, clockKey)
	ownershipData, ownershipErr := engine.ReadValue(db, ownershipKey)
	deletionsData, deletionsErr := engine.ReadValue(db, deletionsKey)
	err := errors.Join(clockErr, ownershipErr, deletionsErr)
	if err == nil && deletionsData != nil {
		err = codec.Decode(deletionsData, &a.state.deletions)
	}
	if err == nil && clockData != nil {
		err = codec.Decode(clockData, &a.state.clock)
	}
	if err == nil && ownershipData != nil {
		err = codec.Decode(ownershipData, &a.state.ownership)
	}
	if a.state.Format != formatVersion {
		return fmt.Errorf("%w: shard state has format %d, expected %d", raftstore.ErrUnsupportedData, a.state.Format, formatVersion)
	}
	a.releaseCount.Store(a.state.ReleaseCount)
	return err
}

func (a *applier) applyEntry(batch *engine.Batch, input raftstore.Entry) (*applyResult, error) {
	entry := logEntry{command: &a.writes}
	if err := codec.Decode(input.Data, &entry); err != nil {
		return nil, err
	}
	a.state.Elapsed = max(a.state.Elapsed, entry.elapsed)
	result := &applyResult{hasEvents: true, isUnawaited: input.IsUnawaited, previousValues: previousValueMeter{LargeValues: a.largeValues, memory: input.Memory}}
	writer := a.store.NewWriter(batch)
	writer.CountsRecreations, writer.AddsKeyChecksums = entry.countsRecreations, entry.addsKeyChecksums
	// Both begin with codec.Version5.
	writer.BoundsSegmentBytes = writer.AddsKeyChecksums
	if err := entry.command.apply(a, writer, result); err != nil {
		return nil, err
	}
	batch.Set(clockKey, codec.Append(nil, &a.state.clock))
	if result.hasNewOwnership {
		a.releaseCount.Store(a.state.ReleaseCount)
		batch.Set(ownershipKey, codec.Append(nil, &a.state.ownership))
	}
	if result.hasNewDeletions {
		batch.Set(deletionsKey, codec.Append(nil, &a.state.deletions))
	}
	result.state = a.state
	return result, writer.Commit()
}

// takeRevision reports whether revision keeps log order equal to revision order, and records it.
func (a *applier) takeRevision(revision domain.Revision) bool {
	if revision <= a.state.LastRevision {
		return false
	}
	a.state.LastRevision = revision
	return true
}

func (m *writesCommand) apply(a *applier, writer *mvcc.Writer, result *applyResult) error {
	hasFeeds := a.hasFeeds.Load()
	result.replies, result.hasEvents = make([]wire.WriteReply, len(m.Writes)), hasFeeds
	if result.hasEvents {
		result.events = make([]domain.Event, 0, len(m.Writes))
	}
	a.prefetchKeys(m.Writes)
	for index := range m.Writes {
		write, reply := &m.Writes[index], &result.replies[index]
		if !a.takeRevision(write.Revision) || write.Revision <= a.state.IngestedRevision {
			reply.Status = wire.StatusBusy
		} else if !a.state.canApplyWrite(write) {
			reply.Status = wire.StatusNotOwner
		} else if err := a.applyWrite(writer, write, reply, result); err != nil {
			return err
		}
		if !result.needsReplyValue(write, reply) {
			reply.Previous.Key, reply.Previous.Value = "", nil
		} else if !a.verifier.verifyVersion(&reply.Previous) {
			*reply = wire.WriteReply{Header: wire.Header{Status: wire.StatusAlteredValue}}
		}
		if err := a.verifier.verifyAppliedWrite(writer, &write.Write, reply, result); err != nil {
			return err
		}
	}
	if !verifyAll(result.events, func(event *domain.Event) bool { return a.verifier.verifyVersion(&event.Previous) }) {
		result.hasEvents, result.events = false, nil
	}
	for index := range m.Writes {
		write := &m.Writes[index]
		if hasFeeds {
			result.addWrittenType(a.layout.ParseScope(write.Key).Type)
		}
		if hasFeeds && !result.hasEvents {
			result.writtenKeys = append(result.writtenKeys, write.Key)
		}
		write.Key, write.Value = "", nil // The buffer must not retain the entry.
	}
	return nil
}

// prefetchKeys overlaps the lookups of writes, which applyWrite does one at a time.
func (a *applier) prefetchKeys(writes []orderedWrite) {
	a.keys = a.keys[:0]
	for index := range writes {
		a.keys = append(a.keys, writes[index].Key)
	}
	a.store.TouchKeys(a.keys)
	// Prefetch also reads values that may not be needed, which pays only once writes are queueing.
	const minWriteCount = 128
	if len(writes) >= minWriteCount && a.hasFeeds.Load() {
		a.store.Prefetch(a.keys)
	}
	clear(a.keys)
}

func (a *applier) applyWrite(writer *mvcc.Writer, write *orderedWrite, reply *wire.WriteReply, result *applyResult) (err error) {
	if write.IsRetry && !failpoint.IsEnabled("no-deduplication") {
		if isResolved, err := a.resolveRetry(writer, write, reply, result); isResolved || err != nil {
			return err
		}
	}
	isOmitted, hasEffect, isSuperseded := false, false, a.applyUndoFloor(write, result)
	previous, err := writer.GetLatestIf(write.Key, func(metadata domain.KeyValue, valueSize int) bool {
		reply.Revision, reply.Succeeded = write.Revision, !isSuperseded && evaluateCompares(write.Compares, &metadata)
		if failpoint.IsEnabled("expiry-ignores-revision") && write.RoutingVersion == anyRoutingVersion {
			reply.Succeeded = !isSuperseded
		}
		hasEffect = reply.Succeeded && (write.Mutation == wire.MutationPut || write.Mutation == wire.MutationDelete && metadata.IsLive())
		needsValue := result.needsReplyValue(write, reply) || hasEffect && result.hasEvents
		isOmitted = needsValue && !result.previousValues.tryAddValue(valueSize)
		return needsValue && !isOmitted
	})
	if err == nil && reply.Succeeded && !previous.IsLive() {
		reply.Succeeded, err = compareLastDeletion(writer, &write.Write)
		hasEffect = hasEffect && reply.Succeeded
	}
	if reply.Previous = previous; isOmitted && result.needsReplyValue(write, reply) {
		*reply = newRetryReply(hasEffect)
	}
	if err != nil || !hasEffect {
		return err
	}
	if isOmitted {
		result.hasEvents, result.events = false, nil
	}
	current := domain.KeyValue{Key: write.Key, ModRevision: write.Revision}
	if write.Mutation == wire.MutationPut {
		current.Value, current.Lease = write.Value, write.Lease
		if current.CreateRevision, current.Version = previous.CreateRevision, previous.Version+1; !previous.IsLive() {
			current.CreateRevision = write.Revision
		}
		if write.TTL > 0 {
			current.Deadline = domain.ShiftDeadline(write.TTL, a.state.Elapsed)
		}
	}
	if result.hasEvents {
		result.events = append(result.events, domain.Event{Current: current, Previous: previous})
	}
	version := domain.StoredVersion{KeyValue: current, Request: write.Request}
	if move := &a.state.Move; move.IsSource && move.Span.ContainsKey(write.Key) {
		result.movingVersions = append(result.movingVersions, version)
	}
	return writer.Append(version, previous)
}

// resolveRetry answers a write whose earlier attempt has applied, or may have without leaving a trace.
func (a *applier) resolveRetry(writer *mvcc.Writer, write *orderedWrite, reply *wire.WriteReply, result *applyResult) (isResolved bool, err error) {
	isOmitted := false
	event, found, err := writer.FindRequest(write.Key, write.Request, write.Since, func(_ domain.KeyValue, valueSize int) bool {
		needsValue := write.WithPrevious && !result.isUnawaited
		isOmitted = needsValue && !result.previousValues.tryAddValue(valueSize)
		return needsValue && !isOmitted
	})
	if found && !a.verifier.verifyVersion(&event.Current) && payload.IsIntact(write.Key, write.Value) {
		event.Current.Value = write.Value
		writer.RepairVersion(&domain.StoredVersion{KeyValue: event.Current, Request: write.Request})
	}
	if found && event.Current.ModRevision >= a.store.GetKeyCompactRevision(write.Key) {
		reply.Revision, reply.Succeeded, reply.Previous = event.Current.ModRevision, true, event.Previous
		if isOmitted {
			*reply = newRetryReply(true)
		}
		return true, err
	}
	if write.Since+1 < a.store.GetKeyCompactRevision(write.Key) {
		reply.Status = wire.StatusUnavailable
		return true, err
	}
	return false, err
}

// applyUndoFloor raises state.UndoFloor if write is a fence, and else compares write with it. See wire.CompareLastChange.
func (a *applier) applyUndoFloor(write *orderedWrite, result *applyResult) (isSuperseded bool) {
	for _, compare := range write.Compares {
		if compare.Field != wire.CompareLastChange {
			continue
		}
		if operand := domain.Revision(compare.Operand); write.Mutation != wire.MutationNone {
			isSuperseded = isSuperseded || operand <= a.state.UndoFloor
		} else if floor := min(operand, write.Revision); floor > a.state.UndoFloor {
			a.state.UndoFloor, result.hasNewOwnership = floor, true
		}
	}
	return isSuperseded
}

// compareLastDeletion evaluates the wire.CompareLastChange conditions of a write whose key is absent.
func compareLastDeletion(writer *mvcc.Writer, write *wire.Write) (isTrue bool, err error) {
	for _, compare := range write.Compares {
		if compare.Field != wire.CompareLastChange {
			continue
		}
		if bound, err := writer.GetLastChangeBound(write.Key); err != nil || int64(bound) >= compare.Operand {
			return false, err
		}
	}
	return true, nil
}

func evaluateCompares(compares []wire.Compare, current *domain.KeyValue) bool {
	for _, compare := range compares {
		var field int64
		switch compare.Field {
		case wire.CompareModRevision, wire.CompareLastChange:
			field = int64(current.ModRevision)
		case wire.CompareCreateRevision:
			field = int64(current.CreateRevision)
		case wire.CompareVersion:
			field = current.Version
		case wire.CompareLease:
			field = current.Lease
		}
		var isTrue bool
		switch compare.Operator {
		case wire.OperatorEqual:
			isTrue = field == compare.Operand
		case wire.OperatorNotEqual:
			isTrue = field != compare.Operand
		case wire.OperatorLess:
			isTrue = field < compare.Operand
		case wire.OperatorGreater:
			isTrue = field > compare.Operand
		}
		if !isTrue {
			return false
		}
	}
	return true
}

func (m *discardCommand) apply(a *applier, writer *mvcc.Writer, result *applyResult) error {
	if a.state.Move.ID != 0 {
		return nil
	}
	if m.TracksUntypedKeys {
		writer.TrackUntypedKeys()
	}
	hadImportedChanges := writer.HasImportedChanges()
	isComplete, err := writer.Discard(m.CompactRevision, m.Limit, a.state.Elapsed)
	result.hasEmptiedImportedLog = hadImportedChanges && !writer.HasImportedChanges()
	if result.hasGarbage = !isComplete; isComplete {
		a.state.DiscardedRevision = max(a.state.DiscardedRevision, m.CompactRevision)
		result.hasNewDeletions = a.state.deletions.discardIntervals(m.CompactRevision)
	}
	return err
}
