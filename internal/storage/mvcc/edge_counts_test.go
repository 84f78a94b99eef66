package mvcc

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/base/wire"
)

func TestCachedCountIsNotUsedAfterItsLaterChangesAreDiscarded(t *testing.T) {
	s := openTestStore(t, 0)
	for index := range 3 {
		revision := domain.Revision(10 * (index + 1))
		s.writeValue(formatLoadedKey(index), revision-1, []byte{1})
		s.discardAll(revision, 100, 0)
		reply, err := s.Scan(&wire.ScanRequest{Span: keyspace.NewPrefixSpan("/r/pods/"), Revision: revision, WithCount: true})
		require.NoError(t, err)
		require.EqualValues(t, index+1, reply.Count)
	}
}

func TestCountOfTheLatestStateIsNotCached(t *testing.T) {
	s := openTestStore(t, 0)
	for index, revision := range []domain.Revision{cluster.MaxRevision, 2} {
		s.writeValue(formatLoadedKey(index), domain.Revision(index+1), []byte{1})
		reply, err := s.Scan(&wire.ScanRequest{Span: keyspace.NewPrefixSpan("/r/pods/"), Revision: revision, WithCount: true})
		require.NoError(t, err)
		require.EqualValues(t, index+1, reply.Count)
	}
}
