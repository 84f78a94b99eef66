package replica

import (
	"slices"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/failpoint"
	"github.com/rovana-cloud/kshard/internal/base/payload"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/raftgroup/integrity"
	"github.com/rovana-cloud/kshard/internal/storage/mvcc"
)

// valueVerifier checks each value before it leaves a replica, whether it came from the database, the cache
// or a log entry. If a method returns false, the caller refuses the request, which its client then sends to
// another replica or repeats after the repair. The methods are safe on any goroutine.
//
// Only repairs make a stored byte depend on a result, because an alteration may be local to one replica. The
// zero value, which a DetachedMachine has, starts no repair.
type valueVerifier struct {
	checksums *payload.Verifier
	store     *mvcc.Store
	repairer  *integrity.RecordRepairer
}

func (v valueVerifier) verifyVersion(version *domain.KeyValue) bool {
	if failpoint.IsEnabled("altered-value-is-served") || v.checksums.IsVersionIntact(version) {
		return true
	}
	if v.repairer != nil {
		v.store.EvictKey(version.Key)
		// A version from a log entry does not tell the form of its record's key. The report of an absent record has no effect.
		reported := *version
		for _, reported.HasKeyChecksum = range []bool{false, true} {
			v.repairer.ReportRecord(mvcc.EncodeRecordKey(&reported))
		}
	}
	return false
}

func (v valueVerifier) verifyStoredVersions(versions []domain.StoredVersion) bool {
	return verifyAll(versions, func(version *domain.StoredVersion) bool { return v.verifyVersion(&version.KeyValue) })
}

// verifyAppliedWrite withholds the reply and the event of a write whose entry was altered. If that happened in
// the leader, only the gateway has the intact value, and its retry repairs all replicas.
func (v valueVerifier) verifyAppliedWrite(writer *mvcc.Writer, write *wire.Write, reply *wire.WriteReply, result *applyResult) error {
	if written := (domain.KeyValue{Key: write.Key, Value: write.Value, ModRevision: reply.Revision}); failpoint.IsEnabled("altered-write-is-committed") || v.checksums.IsVersionIntact(&written) {
		return nil
	}
	*reply = wire.WriteReply{Header: wire.Header{Status: wire.StatusAlteredValue}}
	result.hasEvents, result.events = false, nil
	latest, err := writer.GetLatest(write.Key, true)
	v.verifyVersion(&latest)
	return err
}

// hasAlteredRecords reports whether a repair is unfinished. A sender of a move, a restore or an import may
// then have the only intact value, so it gets no confirmation.
func (v valueVerifier) hasAlteredRecords() bool { return v.repairer != nil && v.repairer.HasRecords() }

func (v valueVerifier) verifyReply(reply wire.ShardReply) bool {
	if export, isExport := reply.(*exportReply); isExport {
		return v.verifyStoredVersions(export.Chunk.Versions)
	}
	return wire.VerifyVersions(reply, v.verifyVersion)
}

// verifyAll continues after a failure, so that one refusal starts the repair of all altered items.
func verifyAll[T any](items []T, verifyItem func(*T) bool) bool {
	isIntact := true
	for index := range items {
		isIntact = verifyItem(&items[index]) && isIntact
	}
	return isIntact
}

// refuseAlteredWrites returns attempts without those whose value has changed since a gateway encoded it.
// That gateway then sends its own copy again.
func (l *leader) refuseAlteredWrites(attempts []*attempt) []*attempt {
	return slices.DeleteFunc(attempts, func(pending *attempt) bool {
		isOutdated := payload.LacksChecksum(pending.write.Value)
		if version := (domain.KeyValue{Key: pending.write.Key, Value: pending.write.Value}); !isOutdated && (failpoint.IsEnabled("altered-write-is-committed") || l.proposals.verifyReceivedVersion(&version)) {
			return false
		}
		l.finishAttempt(pending, &wire.WriteReply{Header: wire.Header{Status: wire.StatusBusy}})
		return true
	})
}

// hasAlteredVersion reports whether body would store an altered value of a move, a restore or an import.
func (q *proposalQueue) hasAlteredVersion(body command) bool {
	var versions []domain.StoredVersion
	switch body := body.(type) {
	case *importCommand:
		versions = body.Chunk.Versions
	case *ingestCommand:
		versions = body.Versions
	}
	return slices.ContainsFunc(versions, func(version domain.StoredVersion) bool { return !q.verifyReceivedVersion(&version.KeyValue) })
}

func (q *proposalQueue) verifyReceivedVersion(version *domain.KeyValue) bool {
	isIntact := q.loop.ValueVerifier.IsVersionIntact(version)
	if !isIntact {
		q.loop.Logger.Error("refused a value that was altered before it reached the log", "shard", q.group.Shard, "key", version.Key)
	}
	return isIntact
}
