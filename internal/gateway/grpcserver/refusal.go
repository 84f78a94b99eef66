package grpcserver

import "google.golang.org/grpc/status"

// Refusal is a status that is encoded once for many calls.
type Refusal struct {
	status   *status.Status
	trailers []byte
}

func (r *Refusal) Error() string { return r.status.String() }

// GRPCStatus makes a Refusal an argument of Stream.Finish.
func (r *Refusal) GRPCStatus() *status.Status { return r.status }

// NewRefusal encodes the gRPC status of err.
func NewRefusal(err error) Refusal { return Refusal{status.Convert(err), encodeTrailers(err)} }

// Refuse ends a unary call without an allocation. It is allowed only in Method.HandleMessage, for a call that has
// no output and was not passed to Method.AdmitMessage. The stream then serves another call.
func (s *Stream) Refuse(refusal Refusal) {
	s.isFinishing, s.connection.worker.refusal = true, refusal
}

// sendRefusal follows the frame for which the handler has called Refuse.
func (s *Stream) sendRefusal() {
	c, w := s.connection, s.connection.worker
	c.controlFrames, w.refusal = s.appendTrailers(c.controlFrames, w.refusal.trailers), Refusal{}
	c.markDirty()
	*s = Stream{}
	w.freeStreams.Put(s)
}
