package frontend

import (
	"errors"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
)

const (
	// leaseQueueTimeout bounds the wait for the catalog commands of other calls.
	leaseQueueTimeout = 10 * time.Second
	// leaseRefreshInterval limits the catalog commands that unknown lease IDs cause.
	leaseRefreshInterval = 100 * time.Millisecond
	// A reservation has one serial number, and one more for each grantsPerSpareSerial earlier grants of its
	// counter. The number of catalog commands is therefore logarithmic in that of the grants.
	grantsPerSpareSerial = 2
)

var errLeaseQueueTimeout = errors.New("kshard: the catalog has not answered a request for lease IDs")

// serialRange holds the unused serial numbers of one counter of cluster.Leases.
type serialRange struct{ next, end, grantCount int64 }

// leaseSerials issues and verifies the serial numbers of lease IDs, with one catalog command at a time.
// It belongs to the loop, and its View must have a state.
type leaseSerials struct {
	loop          *eventloop.Loop
	view          *cluster.View
	reserveLeases func(task *eventloop.Task, seconds, count int64) (int64, error)

	ranges          map[int64]serialRange
	untrackedSerial uint32

	isExecuting bool
	finished    eventloop.Signal
	// startedCount numbers the commands, and lastSuccessNumber is that of the last one without an error.
	startedCount, lastSuccessNumber uint64
	nextRefreshTime                 time.Duration
}

func newLeaseSerials(dependencies Dependencies) *leaseSerials {
	return &leaseSerials{
		loop: dependencies.Loop, view: dependencies.View, reserveLeases: dependencies.ReserveLeases,
		ranges: map[int64]serialRange{}, untrackedSerial: dependencies.Loop.Random.Uint32(),
	}
}

func (s *leaseSerials) getLeases() cluster.Leases { return s.view.GetState().Leases }

// allocateSerial returns the serial number for a grant.
func (s *leaseSerials) allocateSerial(task *eventloop.Task, seconds int64) (uint32, error) {
	for deadline := s.loop.GetTime() + leaseQueueTimeout; s.view.GetState().CountsLeases(); {
		counter := s.getLeases().GetCounter(seconds)
		unused := s.ranges[counter]
		if unused.next < unused.end {
			s.ranges[counter] = serialRange{next: unused.next + 1, end: unused.end, grantCount: unused.grantCount + 1}
			return uint32(unused.next), nil
		}
		if err := s.reserveOrWait(task, seconds, 1+unused.grantCount/grantsPerSpareSerial, deadline); err != nil {
			return 0, err
		}
	}
	s.untrackedSerial++
	return s.untrackedSerial, nil
}

// verifySerial refuses a lease only on a catalog state from after the call, since another gateway may have granted it.
func (s *leaseSerials) verifySerial(task *eventloop.Task, seconds, serial int64) error {
	deadline, earlierCount := s.loop.GetTime()+leaseQueueTimeout, s.startedCount
	for !s.getLeases().MayBeGranted(seconds, serial) {
		if s.lastSuccessNumber > earlierCount {
			return rpctypes.ErrGRPCLeaseNotFound
		}
		if delay := s.nextRefreshTime - s.loop.GetTime(); delay > 0 {
			task.Sleep(delay)
		} else if err := s.reserveOrWait(task, seconds, 0, deadline); err != nil {
			return err
		}
	}
	return nil
}

// reserveOrWait reserves count serial numbers. If a command is running, it only waits for that one.
func (s *leaseSerials) reserveOrWait(task *eventloop.Task, seconds, count int64, deadline time.Duration) error {
	timeout := deadline - s.loop.GetTime()
	if timeout <= 0 {
		return errLeaseQueueTimeout
	}
	if s.isExecuting {
		s.finished.Wait(task, timeout)
		return nil
	}
	s.isExecuting = true
	s.startedCount++
	first, err := s.reserveLeases(task, seconds, count)
	s.isExecuting = false
	defer s.finished.Broadcast()
	if err != nil {
		return err
	}
	s.lastSuccessNumber = s.startedCount
	if count == 0 {
		s.nextRefreshTime = s.loop.GetTime() + leaseRefreshInterval
		return nil
	}
	counter := s.getLeases().GetCounter(seconds)
	s.ranges[counter] = serialRange{next: first, end: first + count, grantCount: s.ranges[counter].grantCount}
	return nil
}
