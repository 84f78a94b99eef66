package raftgroup

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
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
	// termKeyPrefix starts the keys of the term history. A checksum omits them, because a replica
	// has none for the terms that it applied in release 0.2.
	termKeyPrefix = "\x00term"
)

// errDiverged marks the damage of a database that is readable but wrong.
var errDiverged = errors.New("the state differs from that of a majority")

// comparison is one replica's part in the latest comparison. It ends with its database.
type comparison struct {
	id, index uint64
	// isRunning is true from the opening of the view until the verdict. No other comparison starts meanwhile.
	isRunning bool
	// checksum is empty until it is complete.
	checksum string
	// lineage is that of the database when its view was opened, and nil before that.
	lineage lineage
}

// requestComparison starts a comparison if the replica leads and has finished the previous one.
func (g *Group) requestComparison() {
	if !g.isLeader || g.database.comparison.isRunning || len(g.applied.Voters) == 1 {
		return
	}
	id := g.loop.Random.Uint64() | 1
	for _, member := range g.applied.listMembers() {
		if member != g.ID {
			g.loop.Notify(member.GetNode(), &checksumRequest{peerHeader: g.newPeerHeader(member, 0), Comparison: id, StartIndex: g.lastIndex})
		}
	}
	g.database.comparison.joinComparison(g, id, g.lastIndex)
}

// requestCopyComparison asks the leader for a comparison while the database is a copy that has been in
// none. Until then, the group has one independent vote less.
func (g *Group) requestCopyComparison() {
	if d := g.database; len(d.lineage) > 1 && d.comparison.lineage == nil && g.applied.Index > d.comparison.index && g.leader != 0 {
		g.loop.Notify(g.leader.GetNode(), &checksumRequest{peerHeader: g.newPeerHeader(g.leader, 0)})
	}
}

func (g *Group) areAllVotersActive() bool {
	return !slices.ContainsFunc(g.applied.Voters, func(id domain.ReplicaID) bool { return !g.isPeerActive(id) })
}

func (h *Host) handleChecksumRequest(caller eventloop.Caller, request *checksumRequest) {
	reply := &checksumReply{}
	if g := h.acceptPeerMessage(&request.peerHeader); g != nil {
		c := &g.database.comparison
		if request.Comparison == 0 {
			if g.areAllVotersActive() {
				g.requestComparison()
			}
		} else if c.id == request.Comparison {
			reply.Checksum, reply.Lineage, reply.IsPending = c.checksum, c.lineage, c.isRunning || g.applied.Index < c.index
		} else if request.StartIndex != 0 && !c.isRunning {
			c.joinComparison(g, request.Comparison, request.StartIndex)
		}
	}
	h.loop.Reply(caller, reply)
}

// joinComparison leaves the opening of the view to startApply if index has not been applied yet.
func (c *comparison) joinComparison(g *Group, id, index uint64) {
	*c = comparison{id: id, index: index}
	if g.applied.Index == index && !g.isApplying {
		c.compareView(g, g.database.openView(), index)
	}
}

// compareView takes over view, which shows the state at index.
func (c *comparison) compareView(g *Group, view *stateView, index uint64) {
	d := g.database
	if c.index != index || c.isRunning || d.isRetired() {
		view.close()
		return
	}
	d.useCount++
	c.isRunning, c.lineage = true, g.getLineage(d)
	g.loop.StartTask(func(task *eventloop.Task) {
		c.checksum = g.host.scrubber.computeChecksum(task, d, view)
		view.close()
		d.release()
		if c.checksum != "" {
			c.applyResult(task, g.host, d, voteCounter{votes: c.collectVotes(task, g, d), voters: g.applied.Voters, hasQuorum: g.hasQuorum})
		}
		c.isRunning = false
	})
}

// computeChecksum returns "" if d fails or retires, if the disk cannot spare the files that view retains, or
// if view has an altered record, which several replicas may have received through the log.
func (s *scrubber) computeChecksum(task *eventloop.Task, d *database, view *stateView) string {
	hash := sha256.New()
	var cursor, lengths []byte
	for {
		byteCount := 0
		if s.host.IsLowOnSpace() || !s.databases.awaitDatabase(task, d, func() (err error) {
			cursor, err = view.visitRecords(cursor, checksumStepBytes, func(key, value []byte) error {
				if bytes.HasPrefix(key, []byte(termKeyPrefix)) {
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
		s.chargeBytes(task, checksumCostFactor*byteCount)
		if len(cursor) == 0 && view.hasAlteredRecord.Load() {
			return ""
		} else if len(cursor) == 0 {
			return string(hash.Sum(nil))
		}
	}
}

// collectVotes omits the members that have no checksum.
func (c *comparison) collectVotes(task *eventloop.Task, g *Group, d *database) []checksumVote {
	members := g.applied.listMembers()
	votes := make([]checksumVote, len(members))
	task.RunParallel(len(members), func(task *eventloop.Task, index int) {
		interval := minChecksumPollInterval / 2
		for failureCount := 0; failureCount < maxChecksumFailureCount && !d.isRetired(); task.Sleep(interval) {
			interval = min(2*interval, checksumPollInterval)
			request := &checksumRequest{peerHeader: g.newPeerHeader(members[index], 0), Comparison: c.id}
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

func (c *comparison) applyResult(task *eventloop.Task, h *Host, d *database, counter voteCounter) {
	if d.isRetired() {
		return
	}
	shard, description := d.record.Shard, fmt.Sprintf("at index %d, %s", c.index, counter.describeVotes())
	switch counter.evaluateChecksum(c.checksum) {
	case resultInconclusive:
	case resultConfirmed:
		h.scrubber.statistics.ComparisonCount++
		if h.alarms.isActive(shard, cluster.AlarmNoMajority) && h.databases.awaitDatabase(task, d, func() error { return h.files.setDisputeFile(d.record, false) }) {
			h.alarms.resolveAlarms(shard, cluster.AlarmNoMajority)
		}
		if own := (lineage{d.record.ID}); len(c.lineage) > 1 && h.databases.awaitDatabase(task, d, func() error { return h.files.writeLineage(d.record, own) }) {
			d.lineage = own
		}
	case resultDiverged:
		d.recordDamage(fmt.Errorf("%w: %s", errDiverged, description))
		h.stopDamagedGroups()
	case resultDisputed:
		h.raiseDisputeAlarm(d.record, description)
		h.databases.awaitDatabase(task, d, func() error {
			return errors.Join(h.files.setDisputeFile(d.record, true), h.files.checkpointDisputedDatabase(d))
		})
	}
}
