package integrity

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
	"github.com/rovana-cloud/kshard/internal/raftgroup/raftstore"
)

// A comparison finds wrong data in files whose checksums are valid. During each scrub of its node, and after
// a member has copied a database, the leader names its last index. Every member opens a view when it has
// applied that index, computes the view's checksum and asks the others for theirs. A replica judges only itself,
// and has itself rebuilt only if a majority of the voters, none a copy of another, agree on another checksum.
const (
	ChecksumPollInterval = time.Second
	// minChecksumPollInterval doubles after each poll, up to ChecksumPollInterval.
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

// ErrDiverged marks the damage of a database that is readable but wrong.
var ErrDiverged = errors.New("the state differs from that of a majority")

// comparison is one replica's part in the latest comparison. It ends with its database.
type comparison struct {
	id, index uint64
	// isRunning is true from the opening of the view until the result. No other comparison starts meanwhile.
	isRunning bool
	// checksum is empty until it is complete.
	checksum string
	// lineage is that of the database when its view was opened, and nil before that.
	lineage raftstore.Lineage
	// hasDifference is true if a member had another checksum. It may have missed the votes that reject it.
	hasDifference bool
}

// Comparer runs the comparisons of one replica.
type Comparer struct {
	loop     *eventloop.Loop
	store    *raftstore.Store
	scrubber *Scrubber
	replica  Replica
	// current belongs to the replica's current database.
	current *comparison
	// repeatTime is the earliest time of the next request of repeatComparison.
	repeatTime time.Duration
}

// NewComparer returns the comparer of replica, whose reads share the scrub's rate limit.
func (s *Scrubber) NewComparer(replica Replica) *Comparer {
	return &Comparer{loop: s.loop, store: s.store, scrubber: s, replica: replica, current: &comparison{}}
}

// ResetComparison must follow each change of the replica's database.
func (r *Comparer) ResetComparison() { r.current = &comparison{} }

// GetComparedIndex returns the index after whose application CompareView needs a view, or zero.
func (r *Comparer) GetComparedIndex() uint64 { return r.current.index }

// IsComparing reports whether the replica is computing its checksum or collecting the others.
func (r *Comparer) IsComparing() bool { return r.current.isRunning }

// RequestDueComparisons runs at each tick. leader is zero if none is known.
func (r *Comparer) RequestDueComparisons(leader domain.ReplicaID) {
	r.requestSnapshotComparison(leader)
	r.repeatComparison(leader)
}

func (r *Comparer) newRequest(to domain.ReplicaID, id, startIndex uint64) *ChecksumRequest {
	return &ChecksumRequest{PeerHeader: r.store.NewPeerHeader(r.replica.GetDatabase().Record, to, 0), Comparison: id, StartIndex: startIndex}
}

// RequestComparison starts a comparison if the replica leads and has finished the previous one.
func (r *Comparer) RequestComparison() {
	if !r.replica.IsLeader() || r.current.isRunning || len(r.replica.GetAppliedState().Voters) == 1 {
		return
	}
	id := r.loop.Random.Uint64() | 1
	for _, member := range r.replica.GetAppliedState().ListMembers() {
		if member != r.replica.GetDatabase().Record.ID {
			r.loop.NotifyOverPath(member.GetNode(), r.newRequest(member, id, r.replica.GetLastIndex()))
		}
	}
	r.joinComparison(id, r.replica.GetLastIndex())
}

// requestSnapshotComparison asks the leader for a comparison while the database is a copy that has been in
// none. Until then, the group has one independent vote less.
func (r *Comparer) requestSnapshotComparison(leader domain.ReplicaID) {
	if d := r.replica.GetDatabase(); len(d.Lineage) > 1 && !failpoint.IsEnabled("no-scrub") && r.current.lineage == nil && r.replica.GetAppliedState().Index > r.current.index && leader != 0 {
		r.loop.NotifyOverPath(leader.GetNode(), r.newRequest(leader, 0, 0))
	}
}

// repeatComparison asks the leader for a comparison while a difference is known, so that a member which
// returns or is rebuilt settles it at once.
func (r *Comparer) repeatComparison(leader domain.ReplicaID) {
	c, now := r.current, r.loop.GetTime()
	isNeeded := !c.isRunning && leader != 0 && (c.hasDifference || r.replica.IsDisputed())
	if isNeeded && now < r.repeatTime {
		return
	}
	if r.repeatTime = now + r.scrubber.interval/scrubDelayFactor; isNeeded {
		r.loop.NotifyOverPath(leader.GetNode(), r.newRequest(leader, 0, 0))
	}
}

// HandleRequest fills reply with the replica's progress on the checksum that request names.
func (r *Comparer) HandleRequest(request *ChecksumRequest, reply *ChecksumReply) {
	c := r.current
	if request.Comparison == 0 {
		if r.replica.AreAllVotersActive() {
			r.RequestComparison()
		}
	} else if c.id == request.Comparison {
		reply.Checksum, reply.Lineage, reply.IsPending = c.checksum, c.lineage, c.isRunning || r.replica.GetAppliedState().Index < c.index
	} else if request.StartIndex != 0 && !c.isRunning {
		r.joinComparison(request.Comparison, request.StartIndex)
	}
}

// joinComparison leaves the opening of the view to startApply if index has not been applied yet.
func (r *Comparer) joinComparison(id, index uint64) {
	r.current = &comparison{id: id, index: index}
	if r.replica.GetAppliedState().Index == index && !r.replica.IsApplying() {
		r.CompareView(r.replica.GetDatabase().OpenView(), index)
	}
}

// CompareView takes over view, which shows the state at index.
func (r *Comparer) CompareView(view *raftstore.StateView, index uint64) {
	d := r.replica.GetDatabase()
	c := r.current
	if c.index != index || c.isRunning || d.IsRetired() {
		view.Close()
		return
	}
	d.AcquireReference()
	c.isRunning, c.lineage = true, d.GetLineage(r.replica.GetAppliedState())
	r.loop.StartTask(func(task *eventloop.Task) {
		c.checksum = r.scrubber.computeChecksum(task, d, view)
		view.Close()
		d.ReleaseReference()
		if c.checksum != "" {
			votes := r.collectVotes(task, d, c.id)
			applied := r.replica.GetAppliedState()
			r.applyResult(task, d, c, voteCounter{votes: votes, voters: applied.Voters, hasQuorum: applied.HasQuorum})
		}
		c.isRunning = false
	})
}

// computeChecksum returns "" if d fails or retires, if the disk cannot spare the files that view retains, or
// if view has an altered record, which several replicas may have received through the log.
func (s *Scrubber) computeChecksum(task *eventloop.Task, d *raftstore.Database, view *raftstore.StateView) string {
	hash := sha256.New()
	var cursor, lengths []byte
	for initialBytes := s.store.Space.GetUsage().FreeBytes; ; {
		byteCount, usage := 0, s.store.Space.GetUsage()
		if usage.IsLowOnSpace() && usage.FreeBytes < initialBytes-initialBytes/lowSpaceLossDivisor || !s.store.AwaitDatabase(task, d, func() (err error) {
			cursor, err = view.VisitRecords(cursor, checksumStepBytes, func(key, value []byte) error {
				if raftstore.IsTermHistoryKey(key) {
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
func (r *Comparer) collectVotes(task *eventloop.Task, d *raftstore.Database, id uint64) []checksumVote {
	members := r.replica.GetAppliedState().ListMembers()
	votes := make([]checksumVote, len(members))
	task.RunParallel(len(members), func(task *eventloop.Task, index int) {
		interval := minChecksumPollInterval / 2
		for failureCount := 0; failureCount < maxChecksumFailureCount && !d.IsRetired(); task.Sleep(interval) {
			interval = min(2*interval, ChecksumPollInterval)
			request := r.newRequest(members[index], id, 0)
			message, _ := task.Call(members[index].GetNode(), request, ChecksumPollInterval)
			reply, ok := message.(*ChecksumReply)
			switch {
			case !ok:
				failureCount, interval = failureCount+1, ChecksumPollInterval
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

func (r *Comparer) applyResult(task *eventloop.Task, d *raftstore.Database, c *comparison, counter voteCounter) {
	if d.IsRetired() {
		return
	}
	shard, description := d.Record.Shard, fmt.Sprintf("at index %d, %s", c.index, counter.describeVotes())
	c.hasDifference = len(counter.listVotes(c.checksum)) < len(counter.votes)
	switch counter.evaluateChecksum(c.checksum) {
	case resultInconclusive:
	case resultConfirmed:
		r.scrubber.statistics.ComparisonCount++
		if r.replica.IsDisputed() && r.store.AwaitDatabase(task, d, func() error { return r.store.Files.SetDisputeFile(d.Record, false) }) {
			r.store.Alarms.ResolveAlarms(shard, cluster.AlarmNoMajority)
		}
		if own := (raftstore.Lineage{d.Record.ID}); len(c.lineage) > 1 && r.store.AwaitDatabase(task, d, func() error { return r.store.Files.WriteLineage(d.Record, own) }) {
			d.Lineage = own
		}
	case resultDiverged:
		r.store.FailDatabase(d, fmt.Errorf("%w: %s", ErrDiverged, description))
	case resultDisputed:
		r.store.Alarms.RaiseDisputeAlarm(d.Record, description)
		r.store.AwaitDatabase(task, d, func() error {
			return errors.Join(r.store.Files.SetDisputeFile(d.Record, true), r.store.Files.CheckpointDisputedDatabase(d))
		})
	}
}

// GetChecksum returns the checksum of the latest comparison, or "" unless it is complete.
func (r *Comparer) GetChecksum() string { return r.current.checksum }
