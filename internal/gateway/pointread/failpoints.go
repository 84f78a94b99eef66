package pointread

import (
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/wire"
)

// InjectStaleCopy makes later reads of key use version as if a replica had returned it at closed.
// That is a bug, which only failpoints call for.
func (r *Reader) InjectStaleCopy(key string, closed domain.Revision, version domain.KeyValue) {
	r.staleCopy.SetValue(&read{key: key, closed: closed, reply: wire.ReadReply{KeyValue: version}})
}

// InjectStaleCopyFromReply wraps done, so that the reply to a failed comparison on key reaches InjectStaleCopy.
func (r *Reader) InjectStaleCopyFromReply(key string, done func(*wire.WriteReply)) func(*wire.WriteReply) {
	return func(reply *wire.WriteReply) {
		if reply.Status == wire.StatusOK && !reply.Succeeded && len(reply.Previous.Value) > 0 {
			r.InjectStaleCopy(key, reply.Revision, reply.Previous)
		}
		done(reply)
	}
}

func (b *batch) applyStaleCopy(stale *read) {
	b.visitOpenReads(func(_ int, open *read) {
		if open.key == stale.key {
			open.hasReplicaRead, open.closed, open.reply = true, stale.closed, stale.reply
		}
	})
}
