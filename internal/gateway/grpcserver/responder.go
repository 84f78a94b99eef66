package grpcserver

// Recycler is a handler's state for one call, which it can use again for another.
type Recycler interface {
	// Recycle runs on the worker, at most once, when the server no longer refers to the call's response.
	Recycle()
}

// Responder ends a call from another goroutine, without reading the stream's memory, which is in the cache
// of the worker's core.
type Responder struct {
	worker *worker
	stream *Stream
}

// GetResponder belongs to the worker.
func (s *Stream) GetResponder() Responder { return Responder{s.connection.worker, s} }

// Finish is Stream.Finish. If Stream.Recycler is set, it must be the handler's last use of both the stream
// and the recycler: they may serve another client before Finish returns.
func (r Responder) Finish(message Message, err error) {
	r.worker.enqueue(r.stream, outputItem{message: message, isLast: true, isFromResponder: true, err: err})
}

// tryRecycle requires that s is leaving connection.readyStreams. Only a call that Responder.Finish has ended
// is reused. One that ended earlier, for example by a cancellation, or that has been passed to
// Method.AdmitMessage, is left to the garbage collector, so a late answer always finds a closed stream.
func (s *Stream) tryRecycle() {
	if !s.isClosed || !s.hasResponded || s.Recycler == nil || s.inputState != inputUnannounced {
		return
	}
	w := s.connection.worker
	s.Recycler.Recycle()
	*s = Stream{}
	w.freeStreams.Put(s)
}
