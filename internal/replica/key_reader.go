package replica

import (
	"errors"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/storage/mvcc"
)

// missBatchSize bounds the cache misses that one background job reads, one after the other.
const missBatchSize = 16

// maxMissBytes bounds the values that all jobs of a node have read and not yet delivered. Further
// misses fail, and the client retries them.
const maxMissBytes = 16 << 20

// keyReader reads single keys of one replica. Its caller has just checked that the replica owns the
// key and has applied the key's changes through the revision.
type keyReader struct {
	replica       *replica
	misses        []cacheMiss
	triggerMisses func()
}

type cacheMiss struct {
	key      string
	revision domain.Revision
	// releaseCount is the count under which ownership was checked, which may be before the job begins.
	releaseCount uint64
	done         func(version domain.KeyValue, isValid bool)
	// The background job sets the remaining fields.
	version domain.KeyValue
	isRead  bool
}

func newKeyReader(r *replica) *keyReader {
	k := &keyReader{replica: r}
	k.triggerMisses = r.loop.NewTrigger(k.readMisses)
	return k
}

// readKey passes the key at revision to done: at once if it is cached, and otherwise after a background job
// that it shares with other keys.
func (k *keyReader) readKey(key string, revision domain.Revision, done func(version domain.KeyValue, isValid bool)) {
	if version, isCached := k.readCachedKey(key, revision); isCached {
		done(version, true)
	} else {
		k.readStoredKey(key, revision, done)
	}
}

func (k *keyReader) readCachedKey(key string, revision domain.Revision) (version domain.KeyValue, isCached bool) {
	r := k.replica
	version, isCached = r.store.GetCached(key, revision)
	return version, isCached && r.applier.releaseCount.Load() == r.state.ReleaseCount && r.applier.verifier.verifyVersion(&version)
}

func (k *keyReader) readStoredKey(key string, revision domain.Revision, done func(version domain.KeyValue, isValid bool)) {
	r := k.replica
	k.misses = append(k.misses, cacheMiss{key: key, revision: revision, releaseCount: r.state.ReleaseCount, done: done})
	if len(k.misses) == missBatchSize {
		k.readMisses()
	} else {
		k.triggerMisses()
	}
}

// prefetchKey loads the latest version of key into the cache. It changes no result.
func (k *keyReader) prefetchKey(key string) {
	if _, isCached := k.replica.store.GetCached(key, cluster.MaxRevision); !isCached {
		k.readStoredKey(key, cluster.MaxRevision, func(domain.KeyValue, bool) {})
	}
}

func (k *keyReader) readMisses() {
	r, misses, heldBytes := k.replica, k.misses, &k.replica.service.missBytes
	k.misses = nil
	deliver := func(isValid bool) {
		for _, miss := range misses {
			heldBytes.Add(-int64(len(miss.version.Value)))
			miss.done(miss.version, isValid && miss.isRead && miss.releaseCount == r.state.ReleaseCount)
		}
	}
	if len(misses) == 0 || r.isClosed {
		deliver(false)
		return
	}
	r.readInBackground(func() error {
		for index := 0; index < len(misses) && heldBytes.Load() <= maxMissBytes; index++ {
			miss := &misses[index]
			version, err := r.store.Get(miss.key, miss.revision)
			if err == nil {
				miss.version, miss.isRead = version, r.applier.verifier.verifyVersion(&version)
				heldBytes.Add(int64(len(version.Value)))
			} else if !errors.Is(err, mvcc.ErrCompacted) {
				return err
			}
		}
		return nil
	}, deliver)
}
