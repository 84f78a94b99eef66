package transport

import (
	"errors"
	"slices"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/wire"
)

// A connection without messages for Options.IdleTimeout closes without a lost message or a disconnect:
//
//  1. One end sends a closeNotice and retires the connection. It still reads it. Its next message waits for the end
//     of that connection and dials a new one; the other end would take an earlier dial for a restart.
//  2. The other end retires the connection when the notice arrives, and closes it once it has written its backlog.
//
// Both ends may take the first step at once.

const defaultIdleTimeout = 15 * time.Second

var errIdle = errors.New("the connection was idle")

// closeNotice is the last message of its sender on a connection.
type closeNotice struct{}

// Code implements codec.Coder.
func (*closeNotice) Code(c *codec.Codec) { c.RequireVersion(codec.Version6, true) }

// GetKind implements wire.Message.
func (*closeNotice) GetKind() wire.Kind { return 129 }

// checkIdleness runs every checkInterval, off the loop.
func (c *connection) checkIdleness() {
	d := c.driver
	if c.closeIfNoticed(); c.idleCheckCount.Add(1) > int32(d.options.IdleTimeout/checkInterval) {
		c.idleCheckCount.Store(0)
		d.Post(func() { d.sendCloseNotice(c) })
	}
}

func (c *connection) closeIfNoticed() {
	if c.hasCloseNotice.Load() && c.isFlushed() {
		c.cancel(errIdle)
	}
}

func (c *connection) isFlushed() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return !c.isQueueing && len(c.postponed) == 0 && c.queueSize.Load() == 0
}

func (d *Driver) sendCloseNotice(c *connection) {
	if !d.Loop.IsVersionActive(codec.Version6) || c.isRetired || !c.isFlushed() {
		return
	}
	d.retireConnection(c)
	d.getLink(c.id).retiredEnd = c.ctx.Done()
	frame, _ := appendFrame(nil, d.Loop.GetActiveVersion(), &wire.Envelope{Message: &closeNotice{}}) // Its version is active.
	c.sendFrames(frame, false)
}

func (d *Driver) handleCloseNotice(c *connection) {
	d.retireConnection(c)
	c.hasCloseNotice.Store(true)
	c.closeIfNoticed()
}

// waitForRetiredEnd returns once retiredEnd is closed, or after minDialTimeout.
func waitForRetiredEnd(retiredEnd <-chan struct{}) {
	if retiredEnd != nil {
		select {
		case <-retiredEnd:
		case <-time.After(minDialTimeout):
		}
	}
}

func (d *Driver) retireConnection(c *connection) {
	c.isRetired = true
	d.getLink(c.id).removeConnection(c)
}

func (l *link) removeConnection(c *connection) {
	l.connections = slices.DeleteFunc(l.connections, func(other *connection) bool { return other == c })
}

func init() { wire.Register[closeNotice]() }
