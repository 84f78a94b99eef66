package gateway

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/base/wire"
)

// ErrOverloaded refuses a request, which has then had no effect. It wraps ErrUnavailable.
var ErrOverloaded = fmt.Errorf("%w: the key's shard receives more requests than it serves", ErrUnavailable)

var errFilling = fmt.Errorf("%w: the keys belong to a lost shard whose recovery has not finished; see `kshard status`", ErrUnavailable)

// convertStatus returns the error for the final status of a request to the shard that owns key.
func convertStatus(status wire.Status, key string) error {
	switch status {
	case wire.StatusOK:
		return nil
	case wire.StatusCompacted:
		return ErrCompacted
	case wire.StatusNoSpace:
		return ErrNoSpace
	case wire.StatusBusy:
		return newShardDownError(key)
	case wire.StatusOverloaded:
		return ErrOverloaded
	default:
		return fmt.Errorf("%w: no definite answer from the shard that owns key %q", ErrUnavailable, key)
	}
}

// pointCall is a read or a write that awaits its one reply. It is reused, with the method values that it holds.
type pointCall struct {
	gateway      *Gateway
	onReadReply  func(*wire.ReadReply)
	onWriteReply func(*wire.WriteReply)

	key string
	// startTime is set only for a write.
	startTime   time.Duration
	finishRead  func(*wire.ReadReply, error)
	finishWrite func(*wire.WriteReply, error)
}

func (g *Gateway) newPointCall(key string) *pointCall {
	c := g.freeCalls.Get()
	if c.gateway == nil {
		c.gateway, c.onReadReply, c.onWriteReply = g, c.handleReadReply, c.handleWriteReply
	}
	c.key = key
	return c
}

func (c *pointCall) release() {
	c.key, c.finishRead, c.finishWrite = "", nil, nil
	c.gateway.freeCalls.Put(c)
}

func (c *pointCall) handleReadReply(reply *wire.ReadReply) {
	c.finishRead(reply, cmp.Or(convertStatus(reply.Status, c.key), c.gateway.checkRecovery(c.key, reply.Revision)))
	c.release()
}

func (c *pointCall) handleWriteReply(reply *wire.WriteReply) {
	if reply.Status == wire.StatusOK && c.gateway.loop.GetTime()-c.startTime >= cluster.MaxUncheckedWriteAge {
		c.gateway.checkLateReply(c.key, reply, c.finishWrite)
	} else {
		c.finishWrite(reply, convertStatus(reply.Status, c.key))
	}
	c.release()
}

// checkLateReply passes on reply unless a recovery that the view lacks may have lost its write.
func (g *Gateway) checkLateReply(key string, reply *wire.WriteReply, done func(*wire.WriteReply, error)) {
	span := keyspace.NewKeySpan(key)
	g.checkUnknownRecovery(span, g.getState().GetRecoveryRevision(span), func(err error) { done(reply, err) })
}

// checkUnknownRecovery passes nil to done if knownRevision is still that of the last recovery of span. The sequencer
// answers only once the view has all recoveries.
func (g *Gateway) checkUnknownRecovery(span keyspace.Span, knownRevision domain.Revision, done func(error)) {
	g.fetchRevision(keyspace.Span{}, func(_ freshRevision, err error) {
		if err != nil || g.getState().GetRecoveryRevision(span) != knownRevision {
			err = convertStatus(wire.StatusUnavailable, span.Start)
		}
		done(err)
	})
}

// RunSpanWrite returns the error of write, which changes keys of span in several steps. If a recovery may have
// lost one of the steps, it returns ErrUnavailable.
func (g *Gateway) RunSpanWrite(task *eventloop.Task, span keyspace.Span, write func() error) error {
	startTime, knownRevision := g.loop.GetTime(), g.getState().GetRecoveryRevision(span)
	if err := write(); err != nil || g.loop.GetTime()-startTime < cluster.MaxUncheckedWriteAge && g.getState().GetRecoveryRevision(span) == knownRevision {
		return err
	}
	return eventloop.Await(task, func(resolve func(error)) { g.checkUnknownRecovery(span, knownRevision, resolve) })
}

// Read is a linearizable read of key. The reply is valid only if the error is nil, and until done returns. To
// read a key at an earlier revision, list its keyspace.NewKeySpan.
func (g *Gateway) Read(key string, done func(*wire.ReadReply, error)) {
	switch {
	case !g.IsReady():
		g.runWhenReady(func(err error) {
			if err != nil {
				done(nil, err)
			} else {
				g.Read(key, done)
			}
		})
	case g.getState().GetLayout().IsProbeKey(key):
		g.fetchRevision(keyspace.Span{}, func(fresh freshRevision, err error) { done(&wire.ReadReply{Revision: fresh.current}, err) })
	case g.getState().IsRestoringKey(key):
		done(nil, errFilling)
	default:
		c := g.newPointCall(key)
		c.finishRead = done
		g.dependencies.Shards.Read(key, c.onReadReply)
	}
}

// checkRecovery refuses the result of a read at revision that began before the recovery of key had finished.
func (g *Gateway) checkRecovery(key string, revision domain.Revision) error {
	state := g.getState()
	if len(state.Recoveries) > 0 && (state.IsRestoringKey(key) || revision < state.GetRecoveryRevision(keyspace.NewKeySpan(key))) {
		return errFilling
	}
	return nil
}

// Write executes a single-key transaction at most once. The reply is valid only if the error is
// nil. With ErrUnavailable the write may or may not have been applied.
func (g *Gateway) Write(write wire.Write, done func(*wire.WriteReply, error)) {
	key := write.Key
	switch {
	case !g.IsReady():
		g.writeWhenReady(write, done)
	case write.Mutation != wire.MutationNone && g.getState().GetLayout().IsProbeKey(key):
		done(nil, fmt.Errorf("%w: %q; append a slash and a name", ErrReservedKey, key))
	case g.getState().IsRestoringKey(key):
		done(nil, errFilling)
	default:
		c := g.newPointCall(key)
		c.finishWrite, c.startTime = done, g.loop.GetTime()
		g.dependencies.Shards.Write(write, c.onWriteReply)
	}
}

// writeWhenReady is separate from Write so that only this path moves write to the heap.
func (g *Gateway) writeWhenReady(write wire.Write, done func(*wire.WriteReply, error)) {
	g.runWhenReady(func(err error) {
		if err != nil {
			done(nil, err)
		} else {
			g.Write(write, done)
		}
	})
}

// isProbeSpan reports whether span holds only a probe key.
func (g *Gateway) isProbeSpan(span keyspace.Span) bool {
	return g.getState().GetLayout().IsProbeKey(span.Start) && span.IsSingleKey()
}

// Compact requests that history below revision be discarded once the minimum retention allows it.
// It depends on no shard. done receives the current revision.
func (g *Gateway) Compact(revision domain.Revision, done func(domain.Revision, error)) {
	g.loop.StartTask(func(task *eventloop.Task) {
		fresh, err := g.awaitRevision(task, keyspace.Span{})
		switch {
		case err != nil:
		case revision > fresh.current:
			err = ErrFutureRevision
		case revision <= g.getState().CompactRevision:
			err = ErrCompacted
		default:
			if err = g.dependencies.Compact(task, revision); err != nil && !errors.Is(err, ErrCompacted) {
				err = fmt.Errorf("%w: compaction at revision %d: %w", ErrUnavailable, revision, err)
			}
		}
		done(fresh.current, err)
	})
}
