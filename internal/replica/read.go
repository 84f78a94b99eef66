package replica

import (
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/failpoint"
	"github.com/rovana-cloud/kshard/internal/base/wire"
)

type pendingRead struct {
	caller eventloop.Caller
	key    string
	// index is the last entry that the read must wait for.
	index uint64
}

func (l *leader) handleRead(caller eventloop.Caller, request *wire.ReadRequest) {
	if len(l.rounds.queued.reads) >= maxQueuedReads {
		l.refuse(caller, wire.StatusBusy)
		return
	}
	l.sampleRequest(request.Key, nil)
	l.rounds.enqueueRead(pendingRead{caller: caller, key: request.Key})
}

// serveReads answers the reads of a confirmed round whose entries are applied, and returns the rest.
func (l *leader) serveReads(reads []pendingRead, revision domain.Revision) (waiting []pendingRead) {
	for _, read := range reads {
		if read.index > l.group.GetAppliedIndex() && !failpoint.IsEnabled("read-overtakes-unapplied-write") {
			waiting = append(waiting, read)
		} else if status := l.checkKeyAccess(read.key, revision); status != wire.StatusOK {
			l.refuse(read.caller, status)
		} else {
			l.keys.readKey(read.key, revision, l.getMaxValueBytes(read.caller), func(version domain.KeyValue, isValid bool) {
				if isValid && l.admitValue(read.caller, len(version.Value)) {
					l.loop.Reply(read.caller, &wire.ReadReply{Header: l.group.GetHeader(wire.StatusOK), Revision: revision, KeyValue: version})
				} else {
					l.refuse(read.caller, wire.StatusBusy)
				}
			})
		}
	}
	return waiting
}
