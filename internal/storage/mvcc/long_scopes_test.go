package mvcc

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/base/wire"
)

func TestLongNamespacesEndASegmentAlikeAfterARestart(t *testing.T) {
	const changeCount = 400
	prefix := fmt.Sprintf("/r/pods/%04000d/", 0)
	running, restarted := newTestStore(t, 0, nil), newTestStore(t, 0, nil)
	for _, s := range []*testStore{running, restarted} {
		defer s.closeDatabase()
		s.addsKeyChecksums = true
		for revision := range domain.Revision(changeCount) {
			s.writeValue(prefix+"a", revision+1, []byte("value"))
			require.Less(t, len(s.segment.scopes.data), maxSegmentScopeBytes)
			if s == restarted && revision%90 == 0 {
				s.reopenDatabase()
			}
		}
		eventCount := 0
		for after := domain.Revision(0); after < changeCount; {
			reply, err := s.ReadChanges(&wire.ChangesRequest{Span: keyspace.NewPrefixSpan(prefix), After: after, MaxBytes: 1 << 20}, changeCount)
			require.NoError(t, err)
			require.Greater(t, reply.Through, after)
			after, eventCount = reply.Through, eventCount+len(reply.Events)
		}
		require.Equal(t, changeCount, eventCount)
	}
	require.Equal(t, running.dumpRecords(keyRange{}), restarted.dumpRecords(keyRange{}))
}

func TestCachedWatermarksOfLongTypesAreBounded(t *testing.T) {
	const typeCount, typeBytes, stepCount = 4000, 4000, 100
	s := newTestStore(t, 0, nil)
	defer s.closeDatabase()
	for revision := range domain.Revision(typeCount) {
		s.writeValue(fmt.Sprintf("/r/%0*d/a", typeBytes, revision), revision+1, []byte("value"))
	}
	for !s.discardStep(typeCount+1, stepCount, 0) {
		require.LessOrEqual(t, len(s.raisedWatermarks), maxRaisedWatermarkBytes/typeBytes+stepCount)
	}
}
