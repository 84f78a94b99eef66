package backup

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/tools/archive"
	"github.com/rovana-cloud/kshard/internal/tools/clusterclient/clustertest"
	"github.com/rovana-cloud/kshard/internal/tools/encryption"
	"github.com/rovana-cloud/kshard/internal/tools/objectstore"
	"github.com/rovana-cloud/kshard/internal/tools/paging"
	"github.com/rovana-cloud/kshard/test/harness"
)

// change is an event of a watch. A tombstone has only ModRevision.
type change struct {
	key string
	version
}

// acknowledgement is a write that returned at time.
type acknowledgement struct {
	key      string
	revision int64
	time     time.Time
}

// history records a cluster through the etcd API, which shares no code with the backup's reads in the gateway.
type history struct {
	mutex            sync.Mutex
	changes          []change
	acknowledgements []acknowledgement
	err              error
}

// recordHistory watches all keys of an empty cluster.
func recordHistory(t *testing.T, c testCluster) *history {
	h, responses := &history{}, c.client.Watch(t.Context(), "\x00", clientv3.WithFromKey(), clientv3.WithCreatedNotify())
	require.True(t, (<-responses).Created)
	go func() {
		for response := range responses {
			h.mutex.Lock()
			for _, event := range response.Events {
				h.changes = append(h.changes, change{string(event.Kv.Key), newVersion(event.Kv)})
			}
			if response.Err() != nil {
				h.err = response.Err()
			}
			h.mutex.Unlock()
		}
	}()
	return h
}

// startLoad creates, updates and deletes keys under prefixes, some with a TTL, until the returned function is called.
func (h *history) startLoad(t *testing.T, c testCluster, prefixes ...string) (stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	var writers sync.WaitGroup
	for index, prefix := range prefixes {
		writers.Go(func() {
			for random := rand.New(rand.NewPCG(uint64(index), 1)); ctx.Err() == nil; time.Sleep(2 * time.Millisecond) {
				key := fmt.Sprintf("%sns-%d/object-%d", prefix, random.IntN(10), random.IntN(30))
				operation := clientv3.OpPut(key, strings.Repeat(fmt.Sprint(random.Int()), 20))
				if choice := random.IntN(50); choice < 10 {
					operation = clientv3.OpDelete(key)
				} else if choice == 10 {
					if lease, err := c.client.Grant(ctx, 3600); err == nil {
						operation = clientv3.OpPut(key, "expiring", clientv3.WithLease(lease.ID))
					}
				}
				if response, err := c.client.Do(ctx, operation); err == nil && operation.IsPut() {
					h.mutex.Lock()
					h.acknowledgements = append(h.acknowledgements, acknowledgement{key, response.Put().Header.Revision, time.Now()})
					h.mutex.Unlock()
				}
			}
		})
	}
	stop = func() {
		cancel()
		writers.Wait()
	}
	t.Cleanup(stop)
	return stop
}

// waitForEvents returns the revision of a new write once the watch has delivered it.
func (h *history) waitForEvents(t *testing.T, c testCluster) int64 {
	t.Helper()
	revision := c.putValue(t, "marker", "")
	harness.WaitUntil(t, "the watch has the marker", func() error {
		h.mutex.Lock()
		defer h.mutex.Unlock()
		require.NoError(t, h.err)
		if len(h.changes) == 0 || h.changes[len(h.changes)-1].ModRevision < revision {
			return fmt.Errorf("it has %d events", len(h.changes))
		}
		return nil
	})
	return revision
}

// getState returns the recorded state at revision, which has each write that was acknowledged with a revision through it.
func (h *history) getState(t *testing.T, revision int64) map[string]version {
	t.Helper()
	h.mutex.Lock()
	defer h.mutex.Unlock()
	require.GreaterOrEqual(t, h.changes[len(h.changes)-1].ModRevision, revision)
	state, keys := map[string]version{}, map[int64]string{}
	for _, change := range h.changes {
		if change.ModRevision > revision {
			break
		}
		if keys[change.ModRevision], state[change.key] = change.key, change.version; change.Version == 0 {
			delete(state, change.key)
		}
	}
	for _, write := range h.acknowledgements {
		if write.revision <= revision && keys[write.revision] != write.key {
			require.Fail(t, "the watch lacks an acknowledged write", "%+v", write)
		}
	}
	return state
}

// findAcknowledgement returns the first recorded write that isSelected, or the last one.
func (h *history) findAcknowledgement(isSelected func(acknowledgement) bool) (found acknowledgement) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for _, found = range h.acknowledgements {
		if isSelected(found) {
			break
		}
	}
	return found
}

func openArchive(t *testing.T, location, keyFlag string) (opened archive.Archive) {
	t.Helper()
	var err error
	opened.Store, err = objectstore.Open(location)
	require.NoError(t, err)
	if path, hasKey := strings.CutPrefix(keyFlag, "--encryption-key="); hasKey {
		opened.Key, err = encryption.LoadKey(path)
		require.NoError(t, err)
	}
	return opened
}

// assembleState returns what a restore to target would store, without the cost of a cluster.
func assembleState(t *testing.T, source archive.Archive, target archive.Target) (state map[string]version, ttls map[string]time.Duration, revision int64) {
	t.Helper()
	file, point, err := archive.Assembler{Archive: source, Target: target, Reporter: clustertest.SilentReporter{}}.AssembleFile(t.Context())
	require.NoError(t, err)
	defer file.Close()
	state, ttls = map[string]version{}, map[string]time.Duration{}
	for page, err := range file.ReadPages(paging.DecodedValues) {
		require.NoError(t, err)
		for _, object := range page {
			ttls[object.Key], state[object.Key] = object.Deadline, newVersion(&mvccpb.KeyValue{
				Value: object.Value, CreateRevision: int64(object.CreateRevision), ModRevision: int64(object.ModRevision), Version: object.Version, Lease: object.Lease,
			})
		}
	}
	return state, ttls, int64(point.Revision)
}

// waitForArchive returns once a segment has reached revision.
func waitForArchive(t *testing.T, source archive.Archive, revision int64) {
	t.Helper()
	harness.WaitUntil(t, "the archive has the revision", func() error {
		_, head, err := source.FindHead(t.Context())
		if err == nil && (head == nil || head.Through < domain.Revision(revision)) {
			return fmt.Errorf("it ends before revision %d", revision)
		}
		return err
	})
}
