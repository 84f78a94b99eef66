package snapshot

import (
	"bytes"
	"slices"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/failpoint"
	"github.com/rovana-cloud/kshard/internal/raftgroup/raftstore"
	"github.com/rovana-cloud/kshard/internal/storage/engine"
)

// Source is the replica whose state a Sender serves.
type Source interface {
	GetDatabase() *raftstore.Database
	GetAppliedState() *raftstore.AppliedState
	LeadsTerm(term uint64) bool
	IsDisputed() bool
	// ReportSnapshotFailure tells Raft that the transfer to the replica to has expired.
	ReportSnapshotFailure(to domain.ReplicaID)
}

// Sender serves the snapshots that other replicas fetch from one replica.
type Sender struct {
	loop       *eventloop.Loop
	store      *raftstore.Store
	source     Source
	chunkBytes int

	transfers    []*transfer
	progressByID map[domain.ReplicaID]*Progress
}

// NewSender returns a sender whose chunks have about chunkBytes.
func NewSender(loop *eventloop.Loop, store *raftstore.Store, source Source, chunkBytes int) *Sender {
	return &Sender{loop: loop, store: store, source: source, chunkBytes: chunkBytes, progressByID: map[domain.ReplicaID]*Progress{}}
}

// Progress describes the last snapshot of one recipient. It outlasts the transfer.
type Progress struct {
	// IsNeeded is true from the offer of a snapshot until the recipient accepts an append.
	IsNeeded bool
	// Index is at or below the snapshot's index, from the start of the transfer until ReleaseLog. Otherwise it is zero.
	Index uint64
	// AcknowledgedBytes belongs to the last transfer. TotalBytes is the last answer to a size query, or zero.
	AcknowledgedBytes, TotalBytes int64
}

// GetFraction returns the share of the snapshot that the recipient has acknowledged, or 1 if that is unknown.
func (p Progress) GetFraction() float64 {
	if !p.IsNeeded || p.AcknowledgedBytes >= p.TotalBytes {
		return 1
	}
	return float64(p.AcknowledgedBytes) / float64(p.TotalBytes)
}

func (s *Sender) getRecipient(id domain.ReplicaID) *Progress {
	if s.progressByID[id] == nil {
		s.progressByID[id] = &Progress{}
	}
	return s.progressByID[id]
}

// GetProgress returns the progress of the recipient id.
func (s *Sender) GetProgress(id domain.ReplicaID) Progress {
	return *s.getRecipient(id)
}

// RecordAcceptedAppend records that the recipient id follows the log.
func (s *Sender) RecordAcceptedAppend(id domain.ReplicaID) {
	s.getRecipient(id).IsNeeded = false
}

// ReleaseLog records that the entries after the snapshot of the recipient id need not be retained.
func (s *Sender) ReleaseLog(id domain.ReplicaID) { s.getRecipient(id).Index = 0 }

// GetTransferIndex returns the applied index at the start of the offer or the transfer to id, or zero without one.
func (s *Sender) GetTransferIndex(id domain.ReplicaID) uint64 {
	if t := s.findTransfer(id); t != nil {
		return t.index
	}
	return 0
}

// transfer is the leader's side of one snapshot.
type transfer struct {
	to       domain.ReplicaID
	id       uint64
	deadline time.Duration
	// index is at or below the snapshot's index. The log is retained from there.
	index    uint64
	view     *raftstore.StateView
	database *raftstore.Database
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
		t.view.Close()
		t.database.ReleaseReference()
	}
}

func (s *Sender) findTransfer(to domain.ReplicaID) *transfer {
	if index := slices.IndexFunc(s.transfers, func(t *transfer) bool { return t.to == to }); index >= 0 {
		return s.transfers[index]
	}
	return nil
}

// replaceTransfer ends any transfer to the replica and adds next, if not nil.
func (s *Sender) replaceTransfer(to domain.ReplicaID, next *transfer) {
	if previous := s.findTransfer(to); previous != nil {
		s.transfers = slices.DeleteFunc(slices.Clone(s.transfers), func(t *transfer) bool { return t == previous })
		previous.release()
	}
	if next != nil {
		next.to, next.index, next.useCount = to, s.source.GetAppliedState().Index, 1
		s.transfers = append(s.transfers, next)
	}
}

// OfferSnapshot starts a transfer to a replica.
func (s *Sender) OfferSnapshot(to domain.ReplicaID) {
	s.getRecipient(to).IsNeeded = true
	if s.findTransfer(to) == nil {
		s.replaceTransfer(to, &transfer{deadline: s.loop.GetTime() + offerTimeout})
	}
}

// ExpireTransfers ends the transfers whose recipient has timed out.
func (s *Sender) ExpireTransfers() {
	for _, t := range s.transfers {
		if s.loop.GetTime() > t.deadline {
			if s.replaceTransfer(t.to, nil); t.view != nil && !t.isComplete {
				s.getRecipient(t.to).Index = 0
			}
			s.source.ReportSnapshotFailure(t.to)
		}
	}
}

// ServeChunk answers a recipient's request for a part of a snapshot.
func (s *Sender) ServeChunk(caller eventloop.Caller, request *ChunkRequest) {
	source := s.source.GetDatabase()
	if request.IsSizeQuery {
		s.serveSize(caller, s.getRecipient(request.From), source)
		return
	}
	t, recipient := s.findTransfer(request.From), s.getRecipient(request.From)
	if t == nil || t.id != request.Transfer {
		// A former leader could hold entries that the leader of request.Term lacks.
		if len(request.Cursor) > 0 || (request.Term != AnyReplicaTerm && !s.source.LeadsTerm(request.Term)) {
			s.loop.Reply(caller, &ChunkReply{IsRefused: true})
			return
		}
		t = &transfer{id: request.Transfer, view: source.OpenView(), database: source}
		t.database.AcquireReference()
		s.replaceTransfer(request.From, t)
		recipient.Index, recipient.IsNeeded = t.index, true
	}
	if bytes.Equal(request.Cursor, t.nextCursor) {
		recipient.AcknowledgedBytes = t.sentBytes
	}
	t.deadline = s.loop.GetTime() + TransferTimeout
	t.useCount++
	reply := &ChunkReply{Lineage: t.database.GetLineage(s.source.GetAppliedState()), IsDisputed: s.source.IsDisputed()}
	s.store.UseDatabase(t.database, func() error { return readChunk(t.view, request.Cursor, s.chunkBytes, reply) }, func(err error) {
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

func (s *Sender) serveSize(caller eventloop.Caller, recipient *Progress, source *raftstore.Database) {
	reply := &ChunkReply{}
	s.store.UseDatabase(source, func() error {
		reply.TotalBytes = source.DB.EstimateCopySize()
		return nil
	}, func(err error) {
		reply.IsRefused, recipient.TotalBytes = err != nil, reply.TotalBytes
		s.loop.Reply(caller, reply)
	})
}

func readChunk(view *raftstore.StateView, cursor []byte, chunkBytes int, reply *ChunkReply) (err error) {
	var records engine.SetEncoder
	reply.NextCursor, err = view.VisitRecords(cursor, chunkBytes, records.AddRecord)
	reply.Batch, reply.Checksum = records.GetBytes(), raftstore.ComputeEntryChecksum(records.GetBytes())
	if view.HasRepairableRecord() && !failpoint.IsEnabled("altered-value-enters-a-snapshot") {
		*reply = ChunkReply{IsRefused: true} // The next transfer sees the repaired record.
	}
	return err
}

// StopTransfers ends all transfers.
func (s *Sender) StopTransfers() {
	for _, t := range s.transfers {
		s.replaceTransfer(t.to, nil)
	}
}
