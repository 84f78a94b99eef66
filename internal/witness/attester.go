package witness

import (
	"maps"
	"slices"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/wire"
)

// maxUnansweredQueries limits the queries for one disk that a silent witness gets in each retryInterval.
const maxUnansweredQueries = 4

// Waiter withholds a vote or an acknowledgement until its LSN is attested.
type Waiter interface {
	// ReleaseAttested runs once for each RequestAttestation, after the next attestation or after retryInterval.
	ReleaseAttested()
	// NeedsRecoveries reports whether a witness counts only if it would name a replaced shard.
	NeedsRecoveries() bool
}

// memberSource is the part of Service that an Attester uses.
type memberSource interface {
	getMembers() Members
	recordCoordinators(coordinatorList)
}

// Attester makes the witnesses store LSNs. Once one is attested, its disk passes no check without the writes that it covers.
type Attester struct {
	loop    *eventloop.Loop
	members memberSource
	// getRelay is Host.GetRelay.
	getRelay func() domain.NodeID
	// attestations can have several incarnations of a disk, since a group withholds the acknowledgement of a former one until it gets the next.
	attestations map[attestationKey]*attestation
	// replacedShards holds the shards that a witness has reported as replaced by a recovery.
	replacedShards []domain.ShardID
	waiters        []Waiter
	retryTimer     *eventloop.Timer
	// isStalled is true if there were waiters at the last runMaintenance, and no LSN has been attested since.
	isStalled bool
	// absentWitnesses is from the last warning, unless an LSN has been attested since.
	absentWitnesses []domain.NodeID
	// triggerWaiters calls runWaiters after the current batch of events.
	triggerWaiters func()
	batcher
}

type attestationKey struct {
	disk            domain.DiskID
	incarnation     uint64
	needsRecoveries bool
}

// attestation is the progress of the LSNs of one incarnation of a disk.
type attestation struct {
	// isIdle is true if there was no request since the last runMaintenance.
	isIdle           bool
	attestedSequence uint64
	// acknowledgements and queries belong to the list coordinators. A minority of one list can be a majority of a later one.
	coordinators     []domain.NodeID
	acknowledgements acknowledgementSet
	queries          map[domain.NodeID]queryProgress
	legacyQuorum     legacyQuorum
	// batchedSequence is the highest of any batch. timedSequence is one of those, which has been awaited since timedStart unless it is attested.
	batchedSequence, timedSequence uint64
	timedStart                     time.Duration
}

type queryProgress struct {
	sentSequence uint64
	sendTime     time.Duration
	// unansweredCount is the number of queries since the last acknowledgement.
	unansweredCount int
}

func newAttester(loop *eventloop.Loop, members memberSource, getRelay func() domain.NodeID) *Attester {
	a := &Attester{loop: loop, members: members, getRelay: getRelay, attestations: map[attestationKey]*attestation{}}
	a.triggerWaiters, a.triggerOwn = loop.NewTrigger(a.runWaiters), loop.NewTrigger(a.sendOwnLSNs)
	return a
}

// IsAttested reports whether lsn is attested by witnesses that count for waiter.
func (a *Attester) IsAttested(lsn DurableLSN, waiter Waiter) bool {
	progress := a.attestations[attestationKey{lsn.Disk, lsn.Incarnation, waiter.NeedsRecoveries()}]
	return progress != nil && progress.attestedSequence >= lsn.Sequence
}

// RequestAttestation sends lsn to the witnesses that lack it, and schedules waiter. The waiter must
// repeat the request until IsAttested returns true.
func (a *Attester) RequestAttestation(lsn DurableLSN, waiter Waiter) {
	key := attestationKey{lsn.Disk, lsn.Incarnation, waiter.NeedsRecoveries()}
	if a.attestations[key] == nil {
		a.attestations[key] = &attestation{acknowledgements: acknowledgementSet{}, queries: map[domain.NodeID]queryProgress{}}
	}
	progress := a.attestations[key]
	progress.isIdle = false
	if !slices.Contains(a.waiters, waiter) {
		a.waiters = append(a.waiters, waiter)
	}
	if !a.retryTimer.IsPending() {
		a.retryTimer = a.loop.RunAfter(retryInterval, a.triggerWaiters)
	}
	coordinators := a.members.getMembers().Coordinators
	if !slices.Equal(coordinators, progress.coordinators) {
		progress.coordinators, progress.acknowledgements, progress.queries = coordinators, acknowledgementSet{}, map[domain.NodeID]queryProgress{}
	}
	if key.needsRecoveries && len(coordinators) > 0 && a.loop.IsVersionActive(codec.Version6) && a.addToBatch(lsn, progress) {
		return
	}
	for _, node := range coordinators {
		a.sendLSN(node, progress, lsn, key.needsRecoveries)
	}
	for _, node := range progress.legacyQuorum.listNodes() {
		if progress.legacyQuorum.storedSequences[node] < lsn.Sequence {
			a.sendLSN(node, progress, lsn, key.needsRecoveries)
		}
	}
	a.countAcknowledgements(progress, lsn.Sequence) // The quorum may be empty, or may have changed.
}

func (a *Attester) sendLSN(node domain.NodeID, progress *attestation, lsn DurableLSN, needsRecoveries bool) {
	last, now := progress.queries[node], a.loop.GetTime()
	isNew := last.sentSequence < lsn.Sequence && last.unansweredCount < maxUnansweredQueries
	if progress.acknowledgements[node].sequence >= lsn.Sequence || !isNew && now-last.sendTime < retryInterval {
		return
	}
	progress.queries[node] = queryProgress{sentSequence: lsn.Sequence, sendTime: now, unansweredCount: last.unansweredCount + 1}
	acknowledgements := progress.acknowledgements
	a.loop.Call(node, &query{Disk: lsn.Disk, LSN: lsn}, callTimeout, func(message wire.Message, _ error) {
		response, ok := message.(*reply)
		if !ok {
			return
		}
		a.members.recordCoordinators(response.Coordinators)
		a.recordReplacedShards(response.ReplacedShards)
		isStorageWitness := progress.legacyQuorum.addReply(node, lsn, response)
		if (!needsRecoveries || !response.MayLackRecoveries) && acknowledgements.addReply(node, lsn, response) || isStorageWitness {
			answered := progress.queries[node]
			answered.unansweredCount = 0
			progress.queries[node] = answered
			a.countAcknowledgements(progress, lsn.Sequence)
		}
	})
}

// countAcknowledgements raises progress.attestedSequence to sequence if a majority has acknowledged that.
func (a *Attester) countAcknowledgements(progress *attestation, sequence uint64) {
	members := a.members.getMembers()
	if sequence > progress.attestedSequence && slices.Equal(members.Coordinators, progress.coordinators) &&
		progress.acknowledgements.hasMajority(members, sequence, progress.legacyQuorum.getExcludedNode(sequence)) {
		a.raiseAttested(progress, sequence)
	}
}

func (a *Attester) raiseAttested(progress *attestation, sequence uint64) {
	progress.attestedSequence, a.isStalled, a.absentWitnesses = max(progress.attestedSequence, sequence), false, nil
	a.triggerWaiters()
}

func (a *Attester) recordReplacedShards(shards []domain.ShardID) {
	if len(shards) > len(a.replacedShards) {
		a.replacedShards = shards
	}
}

func (a *Attester) runWaiters() {
	waiters := a.waiters
	a.waiters = nil
	for _, waiter := range waiters {
		waiter.ReleaseAttested()
	}
}

// IsReplaced reports whether a witness has named a recovery that replaces shard.
func (a *Attester) IsReplaced(shard domain.ShardID) bool {
	return slices.Contains(a.replacedShards, shard)
}

// ListAbsentWitnesses returns the nodes without which this node's votes and commits have waited for WarningInterval.
func (a *Attester) ListAbsentWitnesses() []domain.NodeID { return a.absentWitnesses }

// runMaintenance warns if the waiters have got no attestation since its last run, and deletes the attestations
// without a request in that time. A later request asks the witnesses again.
func (a *Attester) runMaintenance() {
	if a.absentWitnesses = nil; a.isStalled && len(a.waiters) > 0 {
		a.absentWitnesses = slices.DeleteFunc(slices.Clone(a.members.getMembers().Coordinators), a.hasAcknowledgedAll)
		a.loop.Logger.Warn("votes and commits wait for witnesses; start the absent ones, with an empty disk if theirs is lost, or read their logs if they run", "absent", a.absentWitnesses)
	}
	a.isStalled = len(a.waiters) > 0
	maps.DeleteFunc(a.attestations, func(_ attestationKey, progress *attestation) bool {
		wasIdle := progress.isIdle
		progress.isIdle = true
		return wasIdle
	})
}

func (a *Attester) hasAcknowledgedAll(node domain.NodeID) bool {
	for _, progress := range a.attestations {
		if progress.queries[node].unansweredCount > 0 {
			return false
		}
	}
	return true
}
