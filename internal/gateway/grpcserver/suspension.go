package grpcserver

import (
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// suspensionGracePeriod is how long the open calls of a suspended server may take to finish.
const suspensionGracePeriod = 200 * time.Millisecond

var errSuspended = status.Error(codes.Unavailable, "the server cannot serve calls: reconnect to another endpoint")

// SetSuspended with true moves all clients to their other endpoints: the server sends GOAWAY, ends
// the open calls with Unavailable, and closes new connections until the next call with false. A gRPC
// client balances over every endpoint that it can connect to, so refusing only calls would not move it.
func (s *Server) SetSuspended(isSuspended bool) {
	s.isSuspended.Store(isSuspended)
	if isSuspended {
		for _, w := range s.workers {
			w.post(w.shedConnections)
		}
	}
}

func (w *worker) shedConnections() {
	for _, c := range w.connections {
		c.startDraining()
	}
	time.AfterFunc(suspensionGracePeriod, func() { w.post(w.failDrainingCalls) })
}

func (w *worker) failDrainingCalls() {
	for _, c := range w.connections {
		if c.phase == phaseAnnounced {
			c.stopAcceptingStreams()
		}
		if c.phase == phaseDraining {
			for stream := range c.streams.visitStreams {
				stream.fail(errSuspended)
			}
		}
	}
}
