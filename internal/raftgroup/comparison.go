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

// comparer runs the comparisons of one group.
type comparer struct {
	loop              *eventloop.Loop
	core              *raftCore
	peers             *peerSet
	outbox            *outbox
	scrubber          *scrubber
	store             *diskStore
	isApplying        func() bool
	stopDamagedGroups func()
	// repeatTime is the earliest time of the next request of repeatComparison.
	repeatTime time.Duration
}

// requestComparison starts a comparison if the replica leads and has finished the previous one.
func (r *comparer) requestComparison() {
	if !r.core.IsLeader() || r.core.database.comparison.isRunning || len(r.core.applied.Voters) == 1 {
		return
	}
	id := r.loop.Random.Uint64() | 1
	for _, member := range r.core.applied.listMembers() {
		if member != r.core.ID {
			r.loop.NotifyOverPath(member.GetNode(), &checksumRequest{peerHeader: r.outbox.newPeerHeader(member, 0), Comparison: id, StartIndex: r.core.GetLastIndex()})
		}
	}
	r.joinComparison(id, r.core.GetLastIndex())
}

// RequestComparison makes a leader compare the state of all members, unless it is doing so.
func (g *Group) RequestComparison() { g.comparer.requestComparison() }

// requestSnapshotComparison asks the leader for a comparison while the database is a copy that has been in
// none. Until then, the group has one independent vote less.
func (r *comparer) requestSnapshotComparison(leader domain.ReplicaID) {
	if d := r.core.database; len(d.lineage) > 1 && !failpoint.IsEnabled("no-scrub") && d.comparison.lineage == nil && r.core.applied.Index > d.comparison.index && leader != 0 {
		r.loop.NotifyOverPath(leader.GetNode(), &checksumRequest{peerHeader: r.outbox.newPeerHeader(leader, 0)})
	}
}

// repeatComparison asks the leader for a comparison while a difference is known, so that a member which
// returns or is rebuilt settles it at once.
func (r *comparer) repeatComparison(leader domain.ReplicaID) {
	c, now := &r.core.database.comparison, r.loop.GetTime()
	isNeeded := !c.isRunning && leader != 0 && (c.hasDifference || r.isDisputed())
	if isNeeded && now < r.repeatTime {
		return
	}
	if r.repeatTime = now + r.scrubber.interval/scrubDelayFactor; isNeeded {
		r.loop.NotifyOverPath(leader.GetNode(), &checksumRequest{peerHeader: r.outbox.newPeerHeader(leader, 0)})
	}
}

func (r *comparer) isDisputed() bool {
	return r.store.alarms.isActive(r.core.Shard, cluster.AlarmNoMajority)
}

func (i *inbox) handleChecksumRequest(caller eventloop.Caller, request *checksumRequest) {
	reply := &checksumReply{}
	if g := i.acceptPeerMessage(&request.peerHeader); g != nil {
		g.comparer.handleRequest(request, reply)
	}
	i.loop.Reply(caller, reply)
}

func (r *comparer) handleRequest(request *checksumRequest, reply *checksumReply) {
	c := &r.core.database.comparison
	if request.Comparison == 0 {
		if r.peers.areAllVotersActive() {
			r.requestComparison()
		}
	} else if c.id == request.Comparison {
		reply.Checksum, reply.Lineage, reply.IsPending = c.checksum, c.lineage, c.isRunning || r.core.applied.Index < c.index
	} else if request.StartIndex != 0 && !c.isRunning {
		r.joinComparison(request.Comparison, request.StartIndex)
	}
}

// joinComparison leaves the opening of the view to startApply if index has not been applied yet.
func (r *comparer) joinComparison(id, index uint64) {
	r.core.database.comparison = comparison{id: id, index: index}
	if r.core.applied.Index == index && !r.isApplying() {
		r.compareView(r.core.database.openView(), index)
	}
}

// compareView takes over view, which shows the state at index.
func (r *comparer) compareView(view *stateView, index uint64) {
	d := r.core.database
	c := &d.comparison
	if c.index != index || c.isRunning || d.isRetired() {
		view.close()
		return
	}
	d.acquireReference()
	c.isRunning, c.lineage = true, d.getLineage(&r.core.applied)
	r.loop.StartTask(func(task *eventloop.Task) {
		c.checksum = r.scrubber.computeChecksum(task, d, view)
		view.close()
		d.release()
		if c.checksum != "" {
			r.applyResult(task, d, voteCounter{votes: r.collectVotes(task, d), voters: r.core.applied.Voters, hasQuorum: r.core.applied.hasQuorum})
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
		if len(cursor) == 0 && view.hasAlteredRecord.Load() {
			return ""
		} else if len(cursor) == 0 {
			return string(hash.Sum(nil))
		}
	}
}

// collectVotes omits the members that have no checksum.
func (r *comparer) collectVotes(task *eventloop.Task, d *database) []checksumVote {
	members := r.core.applied.listMembers()
	votes := make([]checksumVote, len(members))
	task.RunParallel(len(members), func(task *eventloop.Task, index int) {
		interval := minChecksumPollInterval / 2
		for failureCount := 0; failureCount < maxChecksumFailureCount && !d.isRetired(); task.Sleep(interval) {
			interval = min(2*interval, checksumPollInterval)
			request := &checksumRequest{peerHeader: r.outbox.newPeerHeader(members[index], 0), Comparison: d.comparison.id}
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

func (r *comparer) applyResult(task *eventloop.Task, d *database, counter voteCounter) {
	c := &d.comparison
	if d.isRetired() {
		return
	}
	shard, description := d.record.Shard, fmt.Sprintf("at index %d, %s", c.index, counter.describeVotes())
	c.hasDifference = len(counter.listVotes(c.checksum)) < len(counter.votes)
	switch counter.evaluateChecksum(c.checksum) {
	case resultInconclusive:
	case resultConfirmed:
		r.scrubber.statistics.ComparisonCount++
		if r.isDisputed() && r.store.awaitDatabase(task, d, func() error { return r.store.files.setDisputeFile(d.record, false) }) {
			r.store.alarms.resolveAlarms(shard, cluster.AlarmNoMajority)
		}
		if own := (lineage{d.record.ID}); len(c.lineage) > 1 && r.store.awaitDatabase(task, d, func() error { return r.store.files.writeLineage(d.record, own) }) {
			d.lineage = own
		}
	case resultDiverged:
		d.recordDamage(fmt.Errorf("%w: %s", errDiverged, description))
		r.stopDamagedGroups()
	case resultDisputed:
		r.store.alarms.raiseDisputeAlarm(d.record, description)
		r.store.awaitDatabase(task, d, func() error {
			return errors.Join(r.store.files.setDisputeFile(d.record, true), r.store.files.checkpointDisputedDatabase(d))
		})
	}
}
