package shard

import (
	"errors"

	"github.com/rovana-cloud/kshard/internal/eventloop"
	"github.com/rovana-cloud/kshard/internal/mvcc"
	"github.com/rovana-cloud/kshard/internal/wire"
)

// missBatchSize bounds the cache misses that one background job reads, one after the other.
const missBatchSize = 16

// maxMissBytes bounds the values that all jobs of a node have read and not yet sent. Further misses
// get StatusBusy, which the client retries.
const maxMissBytes = 16 << 20

type pendingRead struct {
	caller eventloop.Caller
	key    string
	// index is the last entry that the read must wait for.
	index uint64
}

func (l *leader) handleRead(caller eventloop.Caller, request *wire.ReadRequest) {
	if len(l.queued.reads) >= maxQueuedReads {
		l.refuse(caller, wire.StatusBusy)
		return
	}
	l.sampleRequest(request.Key, nil)
	l.queued.reads = append(l.queued.reads, pendingRead{caller: caller, key: request.Key})
	l.requestRound()
}

// serveReads answers the reads of a confirmed round whose entries are applied, and returns the rest.
func (l *leader) serveReads(reads []pendingRead, revision wire.Revision) (waiting []pendingRead) {
	var misses []pendingRead
	reply := &wire.ReadReply{Header: l.group.GetHeader(wire.StatusOK), Revision: revision}
	isVisible := l.canServeRead(revision)
	for _, read := range reads {
		var isCached bool
		if read.index > l.group.GetAppliedIndex() {
			waiting = append(waiting, read)
		} else if !isVisible {
			l.refuse(read.caller, wire.StatusBusy)
		} else if !l.state.canAccessKey(read.key, anyRoutingVersion) {
			l.refuse(read.caller, wire.StatusNotOwner)
		} else if reply.KeyValue, isCached = l.store.GetCached(read.key, revision); isCached && l.applier.releaseCount.Load() == l.state.ReleaseCount {
			l.loop.Reply(read.caller, reply)
		} else if misses = append(misses, read); len(misses) == missBatchSize {
			l.readMisses(misses, revision)
			misses = nil
		}
	}
	if len(misses) > 0 {
		l.readMisses(misses, revision)
	}
	return waiting
}

func (l *leader) readMisses(reads []pendingRead, revision wire.Revision) {
	replies, heldBytes := make([]wire.ReadReply, len(reads)), &l.service.missBytes
	l.readInBackground(func() (err error) {
		for index, read := range reads {
			reply := &replies[index]
			if heldBytes.Load() > maxMissBytes {
				reply.Status = wire.StatusBusy
			} else if reply.KeyValue, err = l.store.Get(read.key, revision); errors.Is(err, mvcc.ErrCompacted) {
				reply.Status = wire.StatusBusy
			} else if err != nil {
				reply.KeyValue = wire.KeyValue{}
				return err
			}
			heldBytes.Add(int64(len(reply.KeyValue.Value)))
		}
		return nil
	}, func(isValid bool) {
		for index, read := range reads {
			heldBytes.Add(-int64(len(replies[index].KeyValue.Value)))
			if reply := &replies[index]; isValid && reply.Status == wire.StatusOK {
				reply.Header, reply.Revision = l.group.GetHeader(wire.StatusOK), revision
				l.loop.Reply(read.caller, reply)
			} else {
				l.refuse(read.caller, wire.StatusBusy)
			}
		}
	})
}
