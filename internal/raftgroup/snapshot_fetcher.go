package raftgroup

import (
	"errors"
	"slices"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
)

// snapshotFetcher copies the databases of other replicas, and throttles those copies together.
type snapshotFetcher struct {
	loop      *eventloop.Loop
	databases *databaseSet
	// mark is the disk's own.
	mark           *DurableLSN
	bytesPerSecond int64
	// nextChunkTime is when the throttle allows the next request.
	nextChunkTime time.Duration
}

// fetchSnapshot copies the state of source, the leader of term, into a new database. It returns nil
// after a failure.
func (f *snapshotFetcher) fetchSnapshot(task *eventloop.Task, record replicaRecord, source domain.ReplicaID, term uint64) (fetched *database) {
	staged := &database{record: record}
	defer func() {
		if fetched == nil {
			f.databases.retireDatabase(staged, retention{shouldDelete: true})
		}
	}()
	if f.databases.awaitDatabase(task, staged, func() error { return f.databases.openPebble(staged, modeCreate) }) && f.fetchChunks(task, staged, source, term) {
		return staged
	}
	return nil
}

func (f *snapshotFetcher) fetchChunks(task *eventloop.Task, staged *database, source domain.ReplicaID, term uint64) bool {
	request := &chunkRequest{Transfer: f.loop.Random.Uint64() | 1}
	startTime, byteCount := f.loop.GetTime(), int64(0)
	for failureCount, timeout := 0, chunkTimeout; failureCount < chunkRetryCount; {
		request.peerHeader = peerHeader{Shard: staged.record.Shard, From: staged.record.ID, To: source, Term: term, Mark: *f.mark}
		callTime := f.loop.GetTime()
		message, _ := task.Call(source.GetNode(), request, timeout)
		timeout = computeChunkTimeout(f.loop.GetTime() - callTime)
		reply, ok := message.(*chunkReply)
		if !ok {
			failureCount++
			continue
		}
		staged.lineage = newLineage(slices.Concat(staged.lineage, reply.Lineage, lineage{source, staged.record.ID})...)
		isAltered := reply.Checksum != 0 && reply.Checksum != computeEntryChecksum(reply.Batch)
		if reply.IsRefused || isAltered || !f.databases.awaitDatabase(task, staged, func() error { return staged.writeChunk(reply) }) {
			return false
		}
		byteCount += int64(len(reply.Batch))
		if len(reply.NextCursor) == 0 {
			f.loop.Logger.Info("fetched snapshot", "shard", request.Shard, "bytes", byteCount, "duration", f.loop.GetTime()-startTime)
			return f.databases.awaitDatabase(task, staged, func() error { return f.databases.files.writeLineage(staged.record, staged.lineage) })
		}
		request.Cursor, failureCount = reply.NextCursor, 0
		task.Sleep(max(startTime+f.getTransferDuration(byteCount), f.chargeSnapshotBytes(len(reply.Batch))) - f.loop.GetTime())
	}
	return false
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
