package raftgroup

import (
	"bytes"
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/failpoint"
	"github.com/rovana-cloud/kshard/internal/storage/engine"
)

// snapshotSender serves the snapshots that other replicas fetch from one group.
type snapshotSender struct {
	loop       *eventloop.Loop
	core       *raftCore
	peers      *peerSet
	store      *diskStore
	chunkBytes int
	isDisputed func() bool

	transfers []*transfer
}

// transfer is the leader's side of one snapshot.
type transfer struct {
	to       domain.ReplicaID
	id       uint64
	deadline time.Duration
	// index is at or below the snapshot's index. The log is retained from there.
	index    uint64
	view     *stateView
	database *database
	// useCount counts the list of transfers and each chunk being read.
	useCount int
	// nextCursor follows the last chunk that was read. A request for it acknowledges sentBytes.
	nextCursor []byte
	sentBytes  int64
	isComplete bool
}

func (t *transfer) release() {
	t.useCount--
	if t.useCount == 0 && t.view != nil {
		t.view.close()
		t.database.release()
	}
}

func (s *snapshotSender) findTransfer(to domain.ReplicaID) *transfer {
	if index := slices.IndexFunc(s.transfers, func(t *transfer) bool { return t.to == to }); index >= 0 {
		return s.transfers[index]
	}
	return nil
}

// replaceTransfer ends any transfer to the replica and adds next, if not nil.
func (s *snapshotSender) replaceTransfer(to domain.ReplicaID, next *transfer) {
	if previous := s.findTransfer(to); previous != nil {
		s.transfers = slices.DeleteFunc(slices.Clone(s.transfers), func(t *transfer) bool { return t == previous })
		previous.release()
	}
	if next != nil {
		next.to, next.index, next.useCount = to, s.core.GetAppliedIndex(), 1
		s.transfers = append(s.transfers, next)
	}
}

func (s *snapshotSender) offerSnapshot(to domain.ReplicaID) {
	s.peers.getPeer(to).needsSnapshot = true
	if s.findTransfer(to) == nil {
		s.replaceTransfer(to, &transfer{deadline: s.loop.GetTime() + offerTimeout})
	}
}

func (s *snapshotSender) expireTransfers() {
	for _, t := range s.transfers {
		if s.loop.GetTime() > t.deadline {
			if s.replaceTransfer(t.to, nil); t.view != nil && !t.isComplete {
				s.peers.getPeer(t.to).snapshotIndex = 0
			}
			// Raft ignores this if the follower has acknowledged the snapshot.
			s.core.raft.ReportSnapshot(uint64(t.to), raft.SnapshotFailure)
		}
	}
}

func (s *snapshotSender) serveChunk(caller eventloop.Caller, request *chunkRequest, source *database) {
	if request.IsSizeQuery {
		s.serveSize(caller, s.peers.getPeer(request.From), source)
		return
	}
	t, recipient := s.findTransfer(request.From), s.peers.getPeer(request.From)
	if t == nil || t.id != request.Transfer {
		// A former leader could hold entries that the leader of request.Term lacks.
		if len(request.Cursor) > 0 || (request.Term != anyReplicaTerm && !s.core.leadsTerm(request.Term)) {
			s.loop.Reply(caller, &chunkReply{IsRefused: true})
			return
		}
		t = &transfer{id: request.Transfer, view: source.openView(), database: source}
		t.database.acquireReference()
		s.replaceTransfer(request.From, t)
		recipient.snapshotIndex, recipient.needsSnapshot = t.index, true
	}
	if bytes.Equal(request.Cursor, t.nextCursor) {
		recipient.snapshotBytes = t.sentBytes
	}
	t.deadline = s.loop.GetTime() + transferTimeout
	t.useCount++
	reply := &chunkReply{Lineage: t.database.getLineage(&s.core.applied), IsDisputed: s.isDisputed()}
	s.store.useDatabase(t.database, func() error { return readChunk(t.view, request.Cursor, s.chunkBytes, reply) }, func(err error) {
		if t.release(); err == nil {
			s.loop.Reply(caller, reply)
		}
		if len(reply.NextCursor) == 0 {
			t.deadline, t.isComplete = s.loop.GetTime()+chunkTimeout+offerTimeout, err == nil && !reply.IsRefused
		} else if bytes.Equal(request.Cursor, t.nextCursor) {
			t.nextCursor, t.sentBytes = reply.NextCursor, t.sentBytes+int64(len(reply.Batch))
		}
	})
}

func (s *snapshotSender) serveSize(caller eventloop.Caller, recipient *peer, source *database) {
	reply := &chunkReply{}
	s.store.useDatabase(source, func() error {
		reply.TotalBytes = source.db.EstimateCopySize()
		return nil
	}, func(err error) {
		reply.IsRefused, recipient.snapshotTotalBytes = err != nil, reply.TotalBytes
		s.loop.Reply(caller, reply)
	})
}

func readChunk(view *stateView, cursor []byte, chunkBytes int, reply *chunkReply) (err error) {
	var records engine.SetEncoder
	reply.NextCursor, err = view.visitRecords(cursor, chunkBytes, records.AddRecord)
	reply.Batch, reply.Checksum = records.GetBytes(), computeEntryChecksum(records.GetBytes())
	if view.hasRepairableRecord.Load() && !failpoint.IsEnabled("altered-value-enters-a-snapshot") {
		*reply = chunkReply{IsRefused: true} // The next transfer sees the repaired record.
	}
	return err
}

func (s *snapshotSender) stopTransfers() {
	for _, t := range s.transfers {
		s.replaceTransfer(t.to, nil)
	}
}
