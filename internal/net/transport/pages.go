package transport

import (
	"slices"

	"github.com/rovana-cloud/kshard/internal/base/wire"
)

// The copy and the verification of a page's values take as long as hundreds of point requests, so neither runs on the loop.
// journal/page-path.md has the measurements.

// minBackgroundPageSize is the size from which the encoding of a page takes longer than the start of a goroutine.
const minBackgroundPageSize = 64 << 10

// sendPage encodes a page with size bytes of keys and values on a new goroutine, so later messages may overtake it. The
// encoding does not wait for the socket, because a value may retain a slab of the cache that is far larger than itself.
func (d *Driver) sendPage(l *link, envelope wire.Envelope, size int) {
	if d.isStopped.Load() || !d.admitMessage(l, size) {
		return
	}
	d.ensureConnection(l)
	c, peer, version := l.connections[0], l.id.peer, d.Loop.GetActiveVersion()
	c.recordSend()
	c.addQueueSize(size)
	go func() {
		defer c.addQueueSize(-size)
		const metadataDivisor = 8
		buffer := slices.Grow(getLargeBuffer(), max(size+size/metadataDivisor, maxRetainedBufferSize+1))
		if frame, isAppended := d.tryAppendFrame(buffer, version, peer, &envelope); isAppended {
			d.Statistics.SentMessageCount.Add(1)
			d.Statistics.SentByteCount.Add(uint64(len(frame)))
			d.Statistics.WriteCount.Add(1)
			c.writeFrames(frame, true)
		}
	}()
}

// verifyPages runs on the goroutine that has read events, whose bytes are still in its CPU's cache. The recipient
// of a page verifies and refuses it unless IsVerified is set.
func (d *Driver) verifyPages(events []event) {
	for index := range events {
		if page, isPage := events[index].envelope.Message.(wire.Page); isPage {
			page.GetPageState().IsVerified = wire.VerifyVersions(page, d.Loop.ValueVerifier.IsVersionIntact)
		}
	}
}
