package raftgroup

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/failpoint"
)

// A comparison finds wrong data in files whose checksums are valid. During each scrub of its node, and after
// a member has copied a database, the leader names its last index. Every member opens a view when it has
// applied that index, computes the view's checksum and asks the others for theirs. A replica judges only itself,
// and has itself rebuilt only if a majority of the voters, none a copy of another, agree on another checksum.
const (
	checksumPollInterval = time.Second
	// minChecksumPollInterval doubles after each poll, up to checksumPollInterval.
	minChecksumPollInterval = 20 * time.Millisecond
	// maxChecksumFailureCount is the number of consecutive unanswered polls after which a member is left out.
	maxChecksumFailureCount = 3
	checksumStepBytes       = 256 << 10
	// checksumCostFactor is about the bytes read for each byte of state, since neighboring keys have
	// their values in different blocks.
	checksumCostFactor = 4
	// A disk that is low on space reads lowSpaceSpeedFactor times as fast, so that the view retains less. It gives
	// the view up once it has lost 1/lowSpaceLossDivisor of its free space.
	lowSpaceSpeedFactor, lowSpaceLossDivisor = 8, 4
)

// errDiverged marks the damage of a database that is readable but wrong.
var errDiverged = errors.New("the state differs from that of a majority")

// comparison is one replica's part in the latest comparison. It ends with its database.
type comparison struct {
	id, index uint64
	// isRunning is true from the opening of the view until the result. No other comparison starts meanwhile.
	isRunning bool
	// checksum is empty until it is complete.
	checksum string
	// lineage is that of the database when its view was opened, and nil before that.
	lineage lineage
	// hasDifference is true if a member had another checksum. It may have missed the votes that reject it.
	hasDifference bool
}

// comparer runs the comparisons of one replica.
type comparer struct {
	loop     *eventloop.Loop
	store    *diskStore
	scrubber *scrubber
	replica  checkedReplica
	// current belongs to the replica's current database.
	current *comparison
	// repeatTime is the earliest time of the next request of repeatComparison.
	repeatTime time.Duration
}

// newComparer returns the comparer of replica, whose reads share the scrub's rate limit.
func (s *scrubber) newComparer(replica checkedReplica) *comparer {
	return &comparer{loop: s.loop, store: s.store, scrubber: s, replica: replica, current: &comparison{}}
}

// resetComparison must follow each change of the replica's database.
func (r *comparer) resetComparison() { r.current = &comparison{} }

// getComparedIndex returns the index after whose application compareView needs a view, or zero.
func (r *comparer) getComparedIndex() uint64 { return r.current.index }

// isComparing reports whether the replica is computing its checksum or collecting the others.
func (r *comparer) isComparing() bool { return r.current.isRunning }

// requestDueComparisons runs at each tick. leader is zero if none is known.
func (r *comparer) requestDueComparisons(leader domain.ReplicaID) {
	r.requestSnapshotComparison(leader)
	r.repeatComparison(leader)
}

func (r *comparer) newRequest(to domain.ReplicaID, id, startIndex uint64) *checksumRequest {
	return &checksumRequest{peerHeader: r.store.newPeerHeader(r.replica.getDatabase().record, to, 0), Comparison: id, StartIndex: startIndex}
}

// requestComparison starts a comparison if the replica leads and has finished the previous one.
func (r *comparer) requestComparison() {
	if !r.replica.IsLeader() || r.current.isRunning || len(r.replica.getAppliedState().Voters) == 1 {
		return
	}
	id := r.loop.Random.Uint64() | 1
	for _, member := range r.replica.getAppliedState().listMembers() {
		if member != r.replica.getDatabase().record.ID {
			r.loop.NotifyOverPath(member.GetNode(), r.newRequest(member, id, r.replica.GetLastIndex()))
		}
	}
	r.joinComparison(id, r.replica.GetLastIndex())
}

// requestSnapshotComparison asks the leader for a comparison while the database is a copy that has been in
// none. Until then, the group has one independent vote less.
func (r *comparer) requestSnapshotComparison(leader domain.ReplicaID) {
	if d := r.replica.getDatabase(); len(d.lineage) > 1 && !failpoint.IsEnabled("no-scrub") && r.current.lineage == nil && r.replica.getAppliedState().Index > r.current.index && leader != 0 {
		r.loop.NotifyOverPath(leader.GetNode(), r.newRequest(leader, 0, 0))
	}
}

// repeatComparison asks the leader for a comparison while a difference is known, so that a member which
// returns or is rebuilt settles it at once.
func (r *comparer) repeatComparison(leader domain.ReplicaID) {
	c, now := r.current, r.loop.GetTime()
	isNeeded := !c.isRunning && leader != 0 && (c.hasDifference || r.replica.IsDisputed())
	if isNeeded && now < r.repeatTime {
		return
	}
	if r.repeatTime = now + r.scrubber.interval/scrubDelayFactor; isNeeded {
		r.loop.NotifyOverPath(leader.GetNode(), r.newRequest(leader, 0, 0))
	}
}

func (r *comparer) handleRequest(request *checksumRequest, reply *checksumReply) {
	c := r.current
	if request.Comparison == 0 {
		if r.replica.areAllVotersActive() {
			r.requestComparison()
		}
	} else if c.id == request.Comparison {
		reply.Checksum, reply.Lineage, reply.IsPending = c.checksum, c.lineage, c.isRunning || r.replica.getAppliedState().Index < c.index
	} else if request.StartIndex != 0 && !c.isRunning {
		r.joinComparison(request.Comparison, request.StartIndex)
	}
}

// joinComparison leaves the opening of the view to startApply if index has not been applied yet.
func (r *comparer) joinComparison(id, index uint64) {
	r.current = &comparison{id: id, index: index}
	if r.replica.getAppliedState().Index == index && !r.replica.isApplying() {
		r.compareView(r.replica.getDatabase().openView(), index)
	}
}

// compareView takes over view, which shows the state at index.
func (r *comparer) compareView(view *stateView, index uint64) {
	d := r.replica.getDatabase()
	c := r.current
	if c.index != index || c.isRunning || d.isRetired() {
		view.close()
		return
	}
	d.acquireReference()
	c.isRunning, c.lineage = true, d.getLineage(r.replica.getAppliedState())
	r.loop.StartTask(func(task *eventloop.Task) {
		c.checksum = r.scrubber.computeChecksum(task, d, view)
		view.close()
		d.release()
		if c.checksum != "" {
			votes := r.collectVotes(task, d, c.id)
			applied := r.replica.getAppliedState()
			r.applyResult(task, d, c, voteCounter{votes: votes, voters: applied.Voters, hasQuorum: applied.hasQuorum})
		}
		c.isRunning = false
	})
}

// computeChecksum returns "" if d fails or retires, if the disk cannot spare the files that view retains, or
// if view has an altered record, which several replicas may have received through the log.
func (s *scrubber) computeChecksum(task *eventloop.Task, d *database, view *stateView) string {
	hash := sha256.New()
	var cursor, lengths []byte
	for initialBytes := s.store.space.getUsage().FreeBytes; ; {
		byteCount, usage := 0, s.store.space.getUsage()
		if usage.IsLowOnSpace() && usage.FreeBytes < initialBytes-initialBytes/lowSpaceLossDivisor || !s.store.awaitDatabase(task, d, func() (err error) {
			cursor, err = view.visitRecords(cursor, checksumStepBytes, func(key, value []byte) error {
				if isTermHistoryKey(key) {
					return nil
				}
				lengths = binary.AppendUvarint(binary.AppendUvarint(lengths[:0], uint64(len(key))), uint64(len(value)))
				hash.Write(lengths)
				hash.Write(key)
				hash.Write(value)
				byteCount += len(key) + len(value)
				return nil
			})
			return err
		}) {
			return ""
		}
		if usage.IsLowOnSpace() {
			byteCount /= lowSpaceSpeedFactor
		}
		s.chargeBytes(task, checksumCostFactor*byteCount)
		if len(cursor) == 0 && view.HasAlteredRecord() {
			return ""
		} else if len(cursor) == 0 {
			return string(hash.Sum(nil))
		}
	}
}

// collectVotes omits the members that have no checksum.
func (r *comparer) collectVotes(task *eventloop.Task, d *database, id uint64) []checksumVote {
	members := r.replica.getAppliedState().listMembers()
	votes := make([]checksumVote, len(members))
	task.RunParallel(len(members), func(task *eventloop.Task, index int) {
		interval := minChecksumPollInterval / 2
		for failureCount := 0; failureCount < maxChecksumFailureCount && !d.isRetired(); task.Sleep(interval) {
			interval = min(2*interval, checksumPollInterval)
			request := r.newRequest(members[index], id, 0)
			message, _ := task.Call(members[index].GetNode(), request, checksumPollInterval)
			reply, ok := message.(*checksumReply)
			switch {
			case !ok:
				failureCount, interval = failureCount+1, checksumPollInterval
			case reply.Checksum == "" && reply.IsPending:
				failureCount = 0
			default:
				votes[index] = checksumVote{member: members[index], checksum: reply.Checksum, lineage: reply.Lineage}
				return
			}
		}
	})
	return slices.DeleteFunc(votes, func(vote checksumVote) bool { return vote.checksum == "" })
}

func (r *comparer) applyResult(task *eventloop.Task, d *database, c *comparison, counter voteCounter) {
	if d.isRetired() {
		return
	}
	shard, description := d.record.Shard, fmt.Sprintf("at index %d, %s", c.index, counter.describeVotes())
	c.hasDifference = len(counter.listVotes(c.checksum)) < len(counter.votes)
	switch counter.evaluateChecksum(c.checksum) {
	case resultInconclusive:
	case resultConfirmed:
		r.scrubber.statistics.ComparisonCount++
		if r.replica.IsDisputed() && r.store.awaitDatabase(task, d, func() error { return r.store.files.setDisputeFile(d.record, false) }) {
			r.store.alarms.resolveAlarms(shard, cluster.AlarmNoMajority)
		}
		if own := (lineage{d.record.ID}); len(c.lineage) > 1 && r.store.awaitDatabase(task, d, func() error { return r.store.files.writeLineage(d.record, own) }) {
			d.lineage = own
		}
	case resultDiverged:
		r.store.failDatabase(d, fmt.Errorf("%w: %s", errDiverged, description))
	case resultDisputed:
		r.store.alarms.raiseDisputeAlarm(d.record, description)
		r.store.awaitDatabase(task, d, func() error {
			return errors.Join(r.store.files.setDisputeFile(d.record, true), r.store.files.checkpointDisputedDatabase(d))
		})
	}
}

// getChecksum returns the checksum of the latest comparison, or "" unless it is complete.
func (r *comparer) getChecksum() string { return r.current.checksum }
