package raftgroup

import (
	"errors"
	"slices"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/storage/diskspace"
)

// snapshotFetcher copies the databases of other replicas, and throttles those copies together.
type snapshotFetcher struct {
	loop           *eventloop.Loop
	store          *diskStore
	space          snapshotSpace
	bytesPerSecond int64
	// nextChunkTime is when the throttle allows the next request.
	nextChunkTime time.Duration
}

// newSnapshotFetcher returns a fetcher that limits each copy to bytesPerSecond, and all together to twice that.
func newSnapshotFetcher(loop *eventloop.Loop, store *diskStore, bytesPerSecond int64) *snapshotFetcher {
	space := snapshotSpace{loop: loop, store: store, shortages: map[domain.ShardID]spaceShortage{}}
	return &snapshotFetcher{loop: loop, store: store, space: space, bytesPerSecond: bytesPerSecond}
}

// isFetching reports whether a snapshot is being written.
func (f *snapshotFetcher) isFetching() bool { return f.space.reservationCount > 0 }

// fetchSnapshot copies the state of source, the leader of term, into a new database. It returns nil
// after a failure, or if the copy does not fit on the disk.
func (f *snapshotFetcher) fetchSnapshot(task *eventloop.Task, record replicaRecord, source domain.ReplicaID, term uint64) (fetched *database) {
	byteCount, isAnswered := f.querySize(task, record, source, term)
	if !isAnswered {
		return nil
	}
	reservation := f.space.reserveSpace(task, record.Shard, byteCount)
	if reservation == nil {
		task.Sleep(spaceRetryInterval)
		return nil
	}
	staged := &database{record: record}
	defer func() {
		if f.space.releaseSpace(reservation); fetched == nil {
			f.store.retireDatabase(staged, retention{shouldDelete: true})
		}
	}()
	if f.store.awaitDatabase(task, staged, func() error { return f.store.openPebble(staged, modeCreate) }) &&
		f.fetchChunks(task, staged, f.newChunkClient(record, source, term), reservation) {
		return staged
	}
	return nil
}

// querySize returns the estimated size of a snapshot of source.
func (f *snapshotFetcher) querySize(task *eventloop.Task, record replicaRecord, source domain.ReplicaID, term uint64) (byteCount int64, isAnswered bool) {
	client := f.newChunkClient(record, source, term)
	client.request.IsSizeQuery = true
	if reply := client.callSource(task); reply != nil {
		return reply.TotalBytes, true
	}
	return 0, false
}

// chunkClient makes the calls of one transfer.
type chunkClient struct {
	store   *diskStore
	request chunkRequest
	timeout time.Duration
}

func (f *snapshotFetcher) newChunkClient(record replicaRecord, source domain.ReplicaID, term uint64) *chunkClient {
	header := peerHeader{Shard: record.Shard, From: record.ID, To: source, Term: term}
	return &chunkClient{store: f.store, request: chunkRequest{peerHeader: header, Transfer: f.loop.Random.Uint64() | 1}, timeout: chunkTimeout}
}

// callSource returns nil if the source refuses the request or does not answer.
func (c *chunkClient) callSource(task *eventloop.Task) *chunkReply {
	for range chunkRetryCount {
		request, callTime := c.request, task.Loop.GetTime()
		request.Mark = c.store.getDurableLSN()
		message, _ := task.Call(request.To.GetNode(), &request, c.timeout)
		c.timeout = computeChunkTimeout(task.Loop.GetTime() - callTime)
		if reply, ok := message.(*chunkReply); ok && reply.IsRefused {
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
		for range maxKeepaliveDuration / keepaliveInterval {
			if task.Sleep(keepaliveInterval); len(c.request.Cursor) == 0 || c.callSource(task) == nil {
				return
			}
		}
	})
	defer keepalive.Cancel()
	return work()
}

func (f *snapshotFetcher) fetchChunks(task *eventloop.Task, staged *database, client *chunkClient, reservation *diskspace.Reservation) bool {
	shard, startTime, byteCount := staged.record.Shard, f.loop.GetTime(), int64(0)
	for {
		reply := client.callSource(task)
		if reply == nil || reply.Checksum != computeEntryChecksum(reply.Batch) {
			return false
		}
		staged.wasDisputed = reply.IsDisputed
		staged.lineage = newLineage(slices.Concat(staged.lineage, reply.Lineage, lineage{client.request.To, staged.record.ID})...)
		client.request.Cursor = reply.NextCursor
		var usage diskspace.Usage
		if !client.runWithKeepalive(f.loop, func() bool {
			return f.store.awaitDatabase(task, staged, func() error {
				usage = f.store.space.getAccount().MeasureUsage()
				return staged.writeChunk(reply)
			})
		}) {
			return false
		}
		byteCount += int64(len(reply.Batch))
		reservation.RecordWrite(int64(len(reply.Batch)))
		if len(reply.NextCursor) == 0 {
			f.loop.Logger.Info("fetched snapshot", "shard", shard, "bytes", byteCount, "duration", f.loop.GetTime()-startTime)
			return f.store.awaitDatabase(task, staged, func() error {
				return errors.Join(f.store.files.writeLineage(staged.record, staged.lineage), f.store.files.setDisputeFile(staged.record, staged.wasDisputed))
			})
		}
		if !f.space.canContinue(shard, byteCount, usage) {
			return false
		}
		task.Sleep(max(startTime+f.getTransferDuration(byteCount), f.chargeSnapshotBytes(len(reply.Batch))) - f.loop.GetTime())
	}
}

// computeChunkTimeout takes the duration of the previous call. After a fast one, a lost chunk costs less than chunkTimeout.
func computeChunkTimeout(previous time.Duration) time.Duration {
	return min(max(2*previous, min(minChunkTimeout+4*previous, chunkTimeout)), maxChunkTimeout)
}

func (f *snapshotFetcher) getTransferDuration(byteCount int64) time.Duration {
	return time.Duration(float64(byteCount) / float64(f.bytesPerSecond) * float64(time.Second))
}

// chargeSnapshotBytes returns the earliest time of the caller's next chunk. A node that lost its disk
// fetches all its shards at once, which together get the rate of two snapshots.
func (f *snapshotFetcher) chargeSnapshotBytes(byteCount int) time.Duration {
	earliest := max(f.nextChunkTime, f.loop.GetTime())
	f.nextChunkTime = earliest + f.getTransferDuration(int64(byteCount))/2
	return earliest
}

func (d *database) writeChunk(reply *chunkReply) error {
	batch := d.db.NewBatch()
	if err := batch.AddEncodedSets(reply.Batch); err != nil {
		return err
	}
	if err := errors.Join(batch.Commit(), batch.Close()); err != nil || len(reply.NextCursor) > 0 {
		return err
	}
	return errors.Join(d.db.Flush(), d.loadState())
}
