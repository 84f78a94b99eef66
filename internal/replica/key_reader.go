package replica

import (
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/storage/mvcc"
)

const (
	// missBatchSize bounds the cache misses that one background job reads, one after the other.
	missBatchSize = 16
	// maxMissJobCount bounds a node's running jobs. While the cache loads, a core ends twenty times as many misses by
	// loading as by reading them, so the bound is lower.
	maxMissJobCount, maxColdMissJobCount = 16, 3
	// A miss fails, and its client retries it, beyond maxQueuedMissCount waiting misses of a node, or beyond maxMissBytes
	// of values that its jobs have read and not yet delivered.
	maxQueuedMissCount = 32768
	maxMissBytes       = 16 << 20
	// A miss also fails if no job has taken it within maxMissQueueTime. That is less than a gateway waits for a replica
	// read, so an overloaded node reads no keys that have been requested elsewhere since. See journal/retry-storm.md.
	maxMissQueueTime = 50 * time.Millisecond
)

// missQueue shares a node's background jobs among the replicas that have cache misses.
type missQueue struct {
	// waiting has each reader with misses once, in the order of their turns.
	waiting               []*keyReader
	queuedCount, jobCount int
	heldBytes             atomic.Int64
	isWarm                func() bool
	triggerJobs           func()
}

func (q *missQueue) startJobs() {
	maxJobCount := maxMissJobCount
	if !q.isWarm() {
		maxJobCount = maxColdMissJobCount
	}
	for len(q.waiting) > 0 && q.jobCount < maxJobCount {
		k := q.waiting[0]
		count := min(len(k.misses), missBatchSize)
		misses := k.misses[:count]
		q.waiting[0], q.queuedCount = nil, q.queuedCount-count
		if q.waiting, k.misses = q.waiting[1:], k.misses[count:]; len(k.misses) > 0 {
			q.waiting = append(q.waiting, k)
		}
		if k.replica.isClosed {
			k.deliverMisses(misses, false)
			continue
		}
		q.jobCount++
		k.replica.readInBackground(func() error { return k.readMisses(misses) }, func(isValid bool) {
			q.jobCount--
			k.deliverMisses(misses, isValid)
			q.startJobs()
		})
	}
	q.expireMisses()
}

// expireMisses fails the misses that have waited for maxMissQueueTime.
func (q *missQueue) expireMisses() {
	var expired []cacheMiss
	q.waiting = slices.DeleteFunc(q.waiting, func(k *keyReader) bool {
		now, count := k.replica.loop.GetTime(), 0
		for count < len(k.misses) && now-k.misses[count].queueTime >= maxMissQueueTime {
			count++
		}
		expired = append(expired, k.misses[:count]...)
		clear(k.misses[:count])
		k.misses = k.misses[count:]
		return len(k.misses) == 0
	})
	q.queuedCount -= len(expired)
	for index := range expired {
		expired[index].done(domain.KeyValue{}, wire.ReplicaReadBusy)
	}
}

// keyReader reads single keys of one replica. Its caller has just checked that the replica owns the
// key and has applied the key's changes through the revision.
type keyReader struct {
	replica *replica
	queue   *missQueue
	misses  []cacheMiss
}

type cacheMiss struct {
	key      string
	revision domain.Revision
	// releaseCount is the count under which ownership was checked, which may be before the job begins.
	releaseCount uint64
	queueTime    time.Duration
	done         func(domain.KeyValue, wire.ReplicaReadOutcome)
	// The background job sets the remaining fields.
	version domain.KeyValue
	isRead  bool
}

func newKeyReader(r *replica) *keyReader { return &keyReader{replica: r, queue: &r.service.misses} }

// readKey passes the key at revision to done: at once if it is cached, and otherwise after a background job
// that it shares with other keys. A cached value above maxValueBytes is invalid.
func (k *keyReader) readKey(key string, revision domain.Revision, maxValueBytes int, done func(version domain.KeyValue, isValid bool)) {
	if version, isCached := k.readCachedKey(key, revision, maxValueBytes); isCached {
		done(version, len(version.Value) <= maxValueBytes)
	} else {
		k.readStoredKey(key, revision, func(version domain.KeyValue, outcome wire.ReplicaReadOutcome) {
			done(version, outcome == wire.ReplicaReadOK)
		})
	}
}

// readCachedKey does not verify a value above maxValueBytes, which the caller must not send. Its refusal is then cheap.
func (k *keyReader) readCachedKey(key string, revision domain.Revision, maxValueBytes int) (version domain.KeyValue, isCached bool) {
	r := k.replica
	version, isCached = r.store.GetCached(key, revision)
	return version, isCached && r.applier.releaseCount.Load() == r.state.ReleaseCount &&
		(len(version.Value) > maxValueBytes || r.applier.verifier.verifyVersion(&version))
}

func (k *keyReader) readStoredKey(key string, revision domain.Revision, done func(domain.KeyValue, wire.ReplicaReadOutcome)) {
	q := k.queue
	if q.queuedCount >= maxQueuedMissCount {
		done(domain.KeyValue{}, wire.ReplicaReadBusy)
		return
	}
	if q.queuedCount++; len(k.misses) == 0 {
		q.waiting = append(q.waiting, k)
	}
	k.misses = append(k.misses, cacheMiss{key: key, revision: revision, releaseCount: k.replica.state.ReleaseCount, queueTime: k.replica.loop.GetTime(), done: done})
	q.triggerJobs()
}

// prefetchKey loads the latest version of key into the cache. It changes no result.
func (k *keyReader) prefetchKey(key string) {
	if k.replica.store.IsResident() {
		return
	}
	if _, isCached := k.replica.store.GetCached(key, cluster.MaxRevision); !isCached {
		k.readStoredKey(key, cluster.MaxRevision, func(domain.KeyValue, wire.ReplicaReadOutcome) {})
	}
}

// readMisses runs in the background.
func (k *keyReader) readMisses(misses []cacheMiss) error {
	for index := 0; index < len(misses) && k.queue.heldBytes.Load() <= maxMissBytes; index++ {
		miss := &misses[index]
		version, err := k.replica.store.Get(miss.key, miss.revision)
		if err == nil {
			miss.version, miss.isRead = version, k.replica.applier.verifier.verifyVersion(&version)
			k.queue.heldBytes.Add(int64(len(version.Value)))
		} else if !errors.Is(err, mvcc.ErrCompacted) {
			return err
		}
	}
	return nil
}

func (k *keyReader) deliverMisses(misses []cacheMiss, isValid bool) {
	for _, miss := range misses {
		k.queue.heldBytes.Add(-int64(len(miss.version.Value)))
		if isValid && miss.isRead && miss.releaseCount == k.replica.state.ReleaseCount {
			miss.done(miss.version, wire.ReplicaReadOK)
		} else {
			miss.done(domain.KeyValue{}, wire.ReplicaReadRefused)
		}
	}
	clear(misses)
}
