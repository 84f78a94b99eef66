package grpcserver

import (
	"slices"

	"github.com/rovana-cloud/kshard/internal/net/poller"
)

// maxEagerCount bounds the connections of a worker that bypass its tick, because each of their requests wakes it.
const maxEagerCount = 16

// eagerSet holds the connections that a paced worker serves as soon as their sockets are ready.
type eagerSet struct {
	poller      *poller.Poller
	connections []*connection
}

// ExpectPages makes the worker serve the stream's connection at once, until the second sweep from now. A client
// sends the pages of a list one at a time, and to any of its servers, so each would otherwise wait for a tick.
func (s *Stream) ExpectPages() {
	c, set := s.connection, &s.connection.worker.eager
	if c.eagerSweepCount == 0 {
		if c.phase == phaseClosed || len(c.backlog) > 0 || len(set.connections) >= maxEagerCount || set.poller.Add(c.descriptor) != nil {
			return
		}
		set.connections = append(set.connections, c)
	}
	c.eagerSweepCount = 2
}

func (s *eagerSet) removeConnection(c *connection) {
	if index := slices.Index(s.connections, c); index >= 0 {
		s.connections, c.eagerSweepCount = slices.Delete(s.connections, index, index+1), 0
		s.poller.Remove(c.descriptor)
	}
}

func (s *eagerSet) expireConnections() {
	for _, c := range slices.Clone(s.connections) {
		if c.eagerSweepCount--; c.eagerSweepCount == 0 {
			s.removeConnection(c)
		}
	}
}
