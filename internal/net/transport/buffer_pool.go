package transport

import "sync"

// maxPooledBufferSize leaves space for a few pages of a list.
const maxPooledBufferSize = 4 << 20

// largeBuffers holds written buffers that are too large for a link to keep. Growing a new one to
// the size of a page costs more than encoding the page.
var largeBuffers sync.Pool

// getLargeBuffer returns an empty buffer, which may be nil.
func getLargeBuffer() []byte {
	if buffer, ok := largeBuffers.Get().(*[]byte); ok {
		return (*buffer)[:0]
	}
	return nil
}

// recycleBuffer takes ownership of buffer.
func recycleBuffer(buffer []byte) {
	if cap(buffer) > maxRetainedBufferSize && cap(buffer) <= maxPooledBufferSize {
		largeBuffers.Put(&buffer)
	}
}
