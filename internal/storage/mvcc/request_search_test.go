package mvcc

import (
	"math/rand/v2"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/domain"
)

const searchedKey = "/registry/pods/a/shared"

// findRequestRevision returns the revision at which the request with number wrote searchedKey, or zero.
func findRequestRevision(t *testing.T, w *Writer, number, since domain.Revision) domain.Revision {
	event, isFound, err := w.FindRequest(searchedKey, domain.RequestID{Session: 1, Number: uint64(number)}, since, func(domain.KeyValue, int) bool { return false })
	require.NoError(t, err)
	require.Equal(t, event.Current.ModRevision != 0, isFound)
	return event.Current.ModRevision
}

func TestRetriesOfOneBatchReadEachVersionOnce(t *testing.T) {
	// The versions exceed the block cache.
	const versionCount, valueSize, retryCount = 200, 128 << 10, 20
	s := newTestStore(t, 0, nil)
	defer s.closeDatabase()
	for revision := range domain.Revision(versionCount) {
		s.writeValue(searchedKey, revision+1, make([]byte, valueSize))
	}
	require.NoError(t, s.db.Flush())
	var readCount atomic.Int64
	s.fs = errorfs.Wrap(s.fs, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileReadAt {
			readCount.Add(1)
		}
		return nil
	}))
	s.reopenDatabase()
	s.runWriter(func(w *Writer) error {
		for index := range domain.Revision(retryCount) {
			require.Zero(t, findRequestRevision(t, w, versionCount+1+index, 0))
		}
		return nil
	})
	require.Less(t, readCount.Load(), int64(versionCount*retryCount/4))
}

func TestRequestSearchIsIndependentOfEarlierSearches(t *testing.T) {
	const storedCount, versionCount = 20, 24
	random := rand.New(rand.NewPCG(1, 1))
	for range 30 {
		s := newTestStore(t, 0, nil)
		for revision := range domain.Revision(storedCount) {
			s.writeValue(searchedKey, revision+1, []byte("value"))
		}
		s.runWriter(func(w *Writer) error {
			for revision := domain.Revision(storedCount + 1); revision <= versionCount; revision++ {
				require.NoError(t, appendValue(w, searchedKey, revision, []byte("value"), 0))
			}
			for range 30 {
				number, since := domain.Revision(1+random.IntN(versionCount+5)), domain.Revision(random.IntN(versionCount+1))
				expected := number
				if number <= since || number > versionCount {
					expected = 0
				}
				require.Equal(t, expected, findRequestRevision(t, w, number, since), "since %d", since)
			}
			return nil
		})
		s.closeDatabase()
	}
}
