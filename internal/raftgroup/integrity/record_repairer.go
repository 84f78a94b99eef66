package integrity

import (
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/failpoint"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/raftgroup/raftstore"
	"github.com/rovana-cloud/kshard/internal/storage/engine"
)

const (
	recordRequestTimeout = 2 * time.Second
	repairRetryInterval  = time.Second
	// recordScanBytes bounds one step of RequestScan.
	recordScanBytes = 4 << 20
	// maxAlteredRecordCount bounds the records that wait for a repair. A later read or scrub reports the others again.
	maxAlteredRecordCount = 1 << 14
)

// RecordRepairer replaces single records of a replica that fail their own checksum with those of a peer.
// That checksum identifies the right record, so one peer suffices. The replica keeps running meanwhile:
// if all replicas hold the same altered record, only that record is lost, and not the group.
//
// ReportRecord, IsRecordLost and HasRecords are safe on any goroutine. Everything else belongs to the event loop.
type RecordRepairer struct {
	loop         *eventloop.Loop
	store        *raftstore.Store
	replica      Replica
	database     *raftstore.Database
	verifyRecord func(key, value []byte) error
	isRunning    bool
	// isFlushDue is true from a repair until the flush that makes it durable.
	isFlushDue bool

	mutex sync.Mutex
	// statesByKey has each reported record until it is intact or deleted.
	statesByKey map[string]repairState
	// isScanDue is true from RequestScan until each record has been verified.
	isScanDue atomic.Bool
}

type repairState int

const (
	repairPending repairState = iota
	// repairImpossible means that every member answered the last attempt, and none had the intact record.
	repairImpossible
	repairFinished
)

// NewRecordRepairer returns the repairer of the current database of replica. Snapshots and comparisons then pass each
// record to verifyRecord, which runs on any goroutine. A record that it can reject must never be rewritten
// with another value.
func NewRecordRepairer(loop *eventloop.Loop, store *raftstore.Store, replica Replica, verifyRecord func(key, value []byte) error) *RecordRepairer {
	r := &RecordRepairer{
		loop: loop, store: store, replica: replica, database: replica.GetDatabase(), verifyRecord: verifyRecord, statesByKey: map[string]repairState{},
	}
	r.database.SetVerifier(r)
	return r
}

// InspectRecord implements recordVerifier. It schedules the repair of an altered record.
func (r *RecordRepairer) InspectRecord(key, value []byte) (isAltered, isRepairable bool) {
	if r.verifyRecord(key, value) == nil {
		return false, false
	}
	return true, r.addKey(key) != repairImpossible
}

// ReportRecord schedules the verification and repair of the record with key.
func (r *RecordRepairer) ReportRecord(key []byte) { r.addKey(key) }

// IsRecordLost reports whether the last repair of the record with key has found it intact on no member.
func (r *RecordRepairer) IsRecordLost(key []byte) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.statesByKey[string(key)] == repairImpossible
}

// RequestScan schedules the verification of all records. The reports are only in memory, so a machine that
// depends on HasRecords for the entries from before it was opened calls it then.
func (r *RecordRepairer) RequestScan() { r.isScanDue.Store(true) }

// HasRecords reports whether a reported record may still be altered, or a scan is unfinished.
func (r *RecordRepairer) HasRecords() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.isScanDue.Load() || len(r.statesByKey) > 0
}

func (r *RecordRepairer) addKey(key []byte) repairState {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	state, isKnown := r.statesByKey[string(key)]
	if !isKnown && len(r.statesByKey) < maxAlteredRecordCount {
		r.statesByKey[string(key)] = repairPending
	}
	return state
}

func (r *RecordRepairer) listKeys() []string {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.Sorted(maps.Keys(r.statesByKey))
}

func (r *RecordRepairer) setState(key string, state repairState) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.statesByKey[key] = state; state == repairFinished {
		delete(r.statesByKey, key)
	}
}

// StartRepairs begins to repair the reported records. The machine calls it periodically.
func (r *RecordRepairer) StartRepairs() {
	if r.isRunning || !r.HasRecords() {
		return
	}
	r.isRunning = true
	r.loop.StartTask(func(task *eventloop.Task) {
		d := r.database
		if r.isScanDue.Load() && r.scanRecords(task) {
			r.isScanDue.Store(false)
		}
		for keys := r.listKeys(); len(keys) > 0 && !d.IsRetired(); keys = r.listKeys() {
			hasFailed := false
			for _, key := range keys {
				state := r.repairRecord(task, []byte(key))
				r.setState(key, state)
				hasFailed = hasFailed || state != repairFinished
			}
			if r.isFlushDue {
				r.isFlushDue = !r.store.AwaitDatabase(task, d, d.DB.Flush)
			}
			if hasFailed {
				task.Sleep(repairRetryInterval)
			}
		}
		r.store.Alarms.ResolveAlarms(r.database.Record.Shard, cluster.AlarmAlteredValue)
		r.isRunning = false
	})
}

// scanRecords reports each altered record, and returns whether it has read all.
func (r *RecordRepairer) scanRecords(task *eventloop.Task) bool {
	var cursor []byte
	scanStep := func() (err error) {
		view := r.database.OpenView()
		defer view.Close()
		cursor, err = view.VisitRecords(cursor, recordScanBytes, func(_, _ []byte) error { return nil })
		return err
	}
	for r.store.AwaitDatabase(task, r.database, scanStep) {
		if len(cursor) == 0 {
			return true
		}
	}
	return false
}

func (r *RecordRepairer) repairRecord(task *eventloop.Task, key []byte) repairState {
	d := r.database
	var alteration error
	inspectRecord := func() error {
		value, err := engine.ReadValue(d.DB, key)
		if alteration = nil; value != nil {
			alteration = r.verifyRecord(key, value)
		}
		return err
	}
	if !r.replica.RunBetweenEntries(task, d, inspectRecord) {
		return repairPending
	}
	if alteration == nil {
		return repairFinished // Only a copy in memory was altered, or the report is outdated.
	}
	r.raiseAlarm(alteration.Error())
	fetched := r.fetchRecord(task, key)
	replaceRecord := func() error {
		// An entry may have deleted the record meanwhile.
		if err := inspectRecord(); err != nil || alteration == nil {
			return err
		}
		r.isFlushDue = true
		return d.DB.Set(key, fetched.intactValue)
	}
	switch {
	case fetched.intactValue != nil && !failpoint.IsEnabled("altered-value-is-not-repaired"):
		if r.replica.RunBetweenEntries(task, d, replaceRecord) {
			return repairFinished
		}
	case fetched.isAbsent:
		// The key is what was altered, so the right record is missing too, and only a rebuild restores it.
		d.RecordDamage(fmt.Errorf("%w, which lacks a record: %w", ErrDiverged, alteration))
	case fetched.hasAllReplies:
		return repairImpossible
	}
	return repairPending
}

// raiseAlarm logs only the start of the alarm, since a repair that fails is repeated.
func (r *RecordRepairer) raiseAlarm(description string) {
	if !r.store.Alarms.IsActive(r.database.Record.Shard, cluster.AlarmAlteredValue) {
		r.loop.Logger.Error("a value is altered; it will be fetched from another replica", "shard", r.database.Record.Shard, "error", description)
	}
	r.store.Alarms.RaiseAlarm(r.database.Record.Shard, cluster.AlarmAlteredValue, description)
}

type recordFetchResult struct {
	intactValue []byte
	// isAbsent means that a majority has applied as many entries as this replica, and has no such record.
	isAbsent      bool
	hasAllReplies bool
}

// fetchRecord asks all members for the record with key, and returns at the first intact value.
func (r *RecordRepairer) fetchRecord(task *eventloop.Task, key []byte) recordFetchResult {
	members, appliedIndex, lacksRecord := r.replica.GetAppliedState().ListMembers(), r.replica.GetAppliedState().Index, map[domain.ReplicaID]bool{}
	result := recordFetchResult{hasAllReplies: true}
	var replies eventloop.Signal
	for _, member := range members {
		request := &RecordRequest{PeerHeader: r.store.NewPeerHeader(r.database.Record, member, 0), Key: key}
		r.loop.Call(member.GetNode(), request, recordRequestTimeout, func(message wire.Message, _ error) {
			reply, ok := message.(*RecordReply)
			lacksRecord[member], result.hasAllReplies = ok && reply.Value == nil && reply.AppliedIndex >= appliedIndex, ok && result.hasAllReplies
			if ok && reply.Value != nil && r.verifyRecord(key, reply.Value) == nil {
				result.intactValue = reply.Value
			}
			replies.Broadcast()
		})
	}
	for result.intactValue == nil && len(lacksRecord) < len(members) {
		replies.Wait(task, recordRequestTimeout)
	}
	result.isAbsent = r.replica.GetAppliedState().HasQuorum(func(id domain.ReplicaID) bool { return lacksRecord[id] })
	return result
}

// ServeRecord answers request from the database of replica.
func ServeRecord(loop *eventloop.Loop, store *raftstore.Store, replica Replica, caller eventloop.Caller, request *RecordRequest) {
	reply, d := &RecordReply{AppliedIndex: replica.GetAppliedState().Index}, replica.GetDatabase()
	store.UseDatabase(d, func() (err error) {
		reply.Value, err = engine.ReadValue(d.DB, request.Key)
		return err
	}, func(err error) {
		if err == nil {
			loop.Reply(caller, reply)
		}
	})
}

// RecordRequest asks for one record of the recipient's database.
type RecordRequest struct {
	raftstore.PeerHeader
	Key []byte
}

// Code implements codec.Coder.
func (m *RecordRequest) Code(c *codec.Codec) {
	c.RequireVersion(codec.Version4, true)
	m.PeerHeader.Code(c)
	c.CodeBytes(&m.Key)
}

// GetKind implements wire.Message.
func (*RecordRequest) GetKind() wire.Kind { return 56 }

// RecordReply has the record as of AppliedIndex or a later entry. Value is nil if the record is absent.
type RecordReply struct {
	Value        []byte
	AppliedIndex uint64
}

// Code implements codec.Coder.
func (m *RecordReply) Code(c *codec.Codec) {
	c.RequireVersion(codec.Version4, true)
	c.CodeBytes(&m.Value)
	codec.CodeInt(c, &m.AppliedIndex)
}

// GetKind implements wire.Message.
func (*RecordReply) GetKind() wire.Kind { return 57 }

// MarkBulk implements wire.BulkMessage.
func (*RecordReply) MarkBulk() {}

func init() {
	wire.Register[RecordRequest]()
	wire.Register[RecordReply]()
}
