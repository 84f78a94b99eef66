package workload

import (
	"math"
	"sync"
	"time"

	"github.com/rovana-cloud/kshard/internal/bench/etcdconn"
)

const maxWritesPerLease = 1000

// lease is an etcd lease whose keys live for at least the TTL from attachTime.
type lease struct {
	id         int64
	attachTime time.Duration
}

// leaseManager reuses a lease as kube-apiserver does: for 5% of the TTL, at most a minute
// and 1,000 writes. The granted TTL is longer by the reuse period.
type leaseManager struct {
	session *session
	client  *etcdconn.Client
	ttl     time.Duration

	mutex      sync.Mutex
	id         int64
	reuseUntil time.Duration
	writeCount int
	waiters    []func(lease, error)
}

// acquireLease calls use with a lease, at once or after a grant. use must not block.
func (m *leaseManager) acquireLease(use func(lease, error)) {
	m.mutex.Lock()
	now := m.session.getTime()
	if now < m.reuseUntil && m.writeCount < maxWritesPerLease {
		m.writeCount++
		current := lease{m.id, now}
		m.mutex.Unlock()
		use(current, nil)
		return
	}
	defer m.mutex.Unlock()
	if m.waiters = append(m.waiters, use); len(m.waiters) > 1 {
		return
	}
	reuse := min(time.Minute, m.ttl/20)
	m.client.Start(etcdconn.Call{
		Method: etcdconn.MethodLeaseGrant, Request: etcdconn.EncodeLeaseGrant(int64(math.Ceil((m.ttl + reuse).Seconds()))),
		Deadline: time.Now().Add(m.session.config.RequestTimeout),
		OnDone:   func(response []byte, err error) { m.finishGrant(now+reuse, response, err) },
	})
}

func (m *leaseManager) finishGrant(reuseUntil time.Duration, response []byte, err error) {
	granted := lease{attachTime: min(reuseUntil, m.session.getTime())}
	if err == nil {
		granted.id, err = etcdconn.DecodeLeaseID(response)
	}
	m.mutex.Lock()
	waiters := m.waiters
	m.waiters = nil
	if err == nil {
		m.id, m.reuseUntil, m.writeCount = granted.id, reuseUntil, len(waiters)
	}
	m.mutex.Unlock()
	for _, use := range waiters {
		use(granted, err)
	}
}

// waitForLease is the blocking form of acquireLease.
func (m *leaseManager) waitForLease() (result lease, err error) {
	done := make(chan struct{})
	m.acquireLease(func(granted lease, grantErr error) {
		result, err = granted, grantErr
		close(done)
	})
	<-done
	return result, err
}
