package snapshot

import (
	"errors"
	"slices"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/raftgroup/raftstore"
	"github.com/rovana-cloud/kshard/internal/storage/diskspace"
)

// Fetcher copies the databases of other replicas, and throttles those copies together.
type Fetcher struct {
	loop           *eventloop.Loop
	store          *raftstore.Store
	space          snapshotSpace
	bytesPerSecond int64
	// nextChunkTime is when the throttle allows the next request.
	nextChunkTime time.Duration
}

// NewFetcher returns a fetcher that limits each copy to bytesPerSecond, and all together to twice that.
func NewFetcher(loop *eventloop.Loop, store *raftstore.Store, bytesPerSecond int64) *Fetcher {
	space := snapshotSpace{loop: loop, store: store, shortages: map[domain.ShardID]spaceShortage{}}
	return &Fetcher{loop: loop, store: store, space: space, bytesPerSecond: bytesPerSecond}
}

// IsFetching reports whether a snapshot is being written.
func (f *Fetcher) IsFetching() bool { return f.space.reservationCount > 0 }

// FetchSnapshot copies the state of source, the leader of term, into a new database. It returns nil
// after a failure, or if the copy does not fit on the disk.
func (f *Fetcher) FetchSnapshot(task *eventloop.Task, record raftstore.ReplicaRecord, source domain.ReplicaID, term uint64) (fetched *raftstore.Database) {
	byteCount, isAnswered := f.QuerySize(task, record, source, term)
	if !isAnswered {
		return nil
	}
	reservation := f.space.reserveSpace(task, record.Shard, byteCount)
	if reservation == nil {
		task.Sleep(SpaceRetryInterval)
		return nil
	}
	staged := &raftstore.Database{Record: record}
	defer func() {
		if f.space.releaseSpace(reservation); fetched == nil {
			f.store.RetireDatabase(staged, raftstore.Retention{ShouldDelete: true})
		}
	}()
	if f.store.AwaitDatabase(task, staged, func() error { return f.store.OpenPebble(staged, raftstore.ModeCreate) }) &&
		f.fetchChunks(task, staged, f.newChunkClient(record, source, term), reservation) {
		return staged
	}
	return nil
}

// QuerySize returns the estimated size of a snapshot of source.
func (f *Fetcher) QuerySize(task *eventloop.Task, record raftstore.ReplicaRecord, source domain.ReplicaID, term uint64) (byteCount int64, isAnswered bool) {
	client := f.newChunkClient(record, source, term)
	client.request.IsSizeQuery = true
	if reply := client.callSource(task); reply != nil {
		return reply.TotalBytes, true
	}
	return 0, false
}

// chunkClient makes the calls of one transfer.
type chunkClient struct {
	store   *raftstore.Store
	request ChunkRequest
	timeout time.Duration
}

func (f *Fetcher) newChunkClient(record raftstore.ReplicaRecord, source domain.ReplicaID, term uint64) *chunkClient {
	header := raftstore.PeerHeader{Shard: record.Shard, From: record.ID, To: source, Term: term}
	return &chunkClient{store: f.store, request: ChunkRequest{PeerHeader: header, Transfer: f.loop.Random.Uint64() | 1}, timeout: chunkTimeout}
}

// callSource returns nil if the source refuses the request or does not answer.
func (c *chunkClient) callSource(task *eventloop.Task) *ChunkReply {
	for range chunkRetryCount {
		request, callTime := c.request, task.Loop.GetTime()
		request.LSN = c.store.GetDurableLSN()
		message, _ := task.Call(request.To.GetNode(), &request, c.timeout)
		c.timeout = computeChunkTimeout(task.Loop.GetTime() - callTime)
		if reply, ok := message.(*ChunkReply); ok && reply.IsRefused {
			return nil
		} else if ok {
			return reply
		}
	}
	return nil
}

// runWithKeepalive repeats the request during work, since the source drops a silent transfer. A write to a
// slow disk waits for the flush of a whole buffer.
func (c *chunkClient) runWithKeepalive(loop *eventloop.Loop, work func() bool) bool {
	keepalive := loop.StartTask(func(task *eventloop.Task) {
		for range maxKeepaliveDuration / KeepaliveInterval {
			if task.Sleep(KeepaliveInterval); len(c.request.Cursor) == 0 || c.callSource(task) == nil {
				return
			}
		}
	})
	defer keepalive.Cancel()
	return work()
}

func (f *Fetcher) fetchChunks(task *eventloop.Task, staged *raftstore.Database, client *chunkClient, reservation *diskspace.Reservation) bool {
	shard, startTime, byteCount := staged.Record.Shard, f.loop.GetTime(), int64(0)
	for {
		reply := client.callSource(task)
		if reply == nil || reply.Checksum != raftstore.ComputeEntryChecksum(reply.Batch) {
			return false
		}
		staged.WasDisputed = reply.IsDisputed
		staged.Lineage = raftstore.NewLineage(slices.Concat(staged.Lineage, reply.Lineage, raftstore.Lineage{client.request.To, staged.Record.ID})...)
		client.request.Cursor = reply.NextCursor
		var usage diskspace.Usage
		if !client.runWithKeepalive(f.loop, func() bool {
			return f.store.AwaitDatabase(task, staged, func() error {
				usage = f.store.Space.GetAccount().MeasureUsage()
				return writeChunk(staged, reply)
			})
		}) {
			return false
		}
		byteCount += int64(len(reply.Batch))
		reservation.RecordWrite(int64(len(reply.Batch)))
		if len(reply.NextCursor) == 0 {
			f.loop.Logger.Info("fetched snapshot", "shard", shard, "bytes", byteCount, "duration", f.loop.GetTime()-startTime)
			return f.store.AwaitDatabase(task, staged, func() error {
				return errors.Join(f.store.Files.WriteLineage(staged.Record, staged.Lineage), f.store.Files.SetDisputeFile(staged.Record, staged.WasDisputed))
			})
		}
		if !f.space.canContinue(shard, byteCount, usage) {
			return false
		}
		task.Sleep(max(startTime+f.getTransferDuration(byteCount), f.chargeSnapshotBytes(len(reply.Batch))) - f.loop.GetTime())
	}
}

// computeChunkTimeout derives a timeout from previous, the duration of the last call. After a fast one, a lost chunk costs less than chunkTimeout.
func computeChunkTimeout(previous time.Duration) time.Duration {
	return min(max(2*previous, min(minChunkTimeout+4*previous, chunkTimeout)), maxChunkTimeout)
}

func (f *Fetcher) getTransferDuration(byteCount int64) time.Duration {
	return time.Duration(float64(byteCount) / float64(f.bytesPerSecond) * float64(time.Second))
}

// chargeSnapshotBytes returns the earliest time of the caller's next chunk. A node that lost its disk
// fetches all its shards at once, which together get the rate of two snapshots.
func (f *Fetcher) chargeSnapshotBytes(byteCount int) time.Duration {
	earliest := max(f.nextChunkTime, f.loop.GetTime())
	f.nextChunkTime = earliest + f.getTransferDuration(int64(byteCount))/2
	return earliest
}

func writeChunk(d *raftstore.Database, reply *ChunkReply) error {
	batch := d.DB.NewBatch()
	if err := batch.AddEncodedSets(reply.Batch); err != nil {
		return err
	}
	if err := errors.Join(batch.Commit(), batch.Close()); err != nil || len(reply.NextCursor) > 0 {
		return err
	}
	return errors.Join(d.DB.Flush(), d.LoadState())
}
