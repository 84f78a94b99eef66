package replica

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/base/wire"
)

func TestLongBoundsHideNoOtherKeys(t *testing.T) {
	getSpan := func(index domain.Revision) keyspace.Span {
		return keyspace.NewPrefixSpan(fmt.Sprintf("/registry/%s/%04000d/", []string{"configmaps", "secrets"}[index%2], index))
	}
	var s deletionState
	for index := range domain.Revision(maxHiddenCount) {
		s.addIntervals(wire.HiddenInterval{Span: getSpan(index), After: 10 * index, End: 10*index + 2})
	}
	require.Less(t, len(codec.Append(nil, &s)), maxHiddenBytes+maxHiddenCount*(intervalOverhead+2*maxBoundBytes))
	for index := range domain.Revision(maxHiddenCount) {
		span := getSpan(index)
		require.True(t, s.isHidden(10*index+1, func(hidden keyspace.Span) bool { return hidden.ContainsSpan(span) }))
		require.False(t, s.isHidden(10*index+1, keyspace.NewPrefixSpan("/registry/pods/").Overlaps))
		require.False(t, s.isHidden(10*index+2, getSpan(index).Overlaps))
	}
}

func TestHiddenIntervalsAreMergedAboveTheirSizeLimit(t *testing.T) {
	const intervalCount = maxHiddenCount + 300
	getSpan := func(index domain.Revision) keyspace.Span {
		return keyspace.NewPrefixSpan(fmt.Sprintf("%01000d/", index*7%intervalCount))
	}
	var s deletionState
	for index := range domain.Revision(intervalCount) {
		interval := wire.HiddenInterval{Span: getSpan(index), After: 10 * index, End: 10*index + 2}
		s.addIntervals(interval)
		length := len(s.Hidden)
		s.addIntervals(interval)
		require.Len(t, s.Hidden, length)
	}
	require.Len(t, s.Hidden, maxHiddenCount)
	require.Less(t, len(codec.Append(nil, &s)), maxHiddenBytes+maxHiddenCount*(intervalOverhead+2*maxBoundBytes))
	for index := range domain.Revision(intervalCount) {
		require.True(t, s.isHidden(10*index+1, getSpan(index).Overlaps))
		if index > intervalCount-100 {
			require.False(t, s.isHidden(10*index, getSpan(index).Overlaps) || s.isHidden(10*index+2, getSpan(index).Overlaps))
		}
	}
	require.True(t, s.discardIntervals(10*(intervalCount-1)+1))
	require.Len(t, s.Hidden, 1)
}

// An expiry can get its revision before the commit, and enter the log after it. The fence has counted its key.
func TestCommittedFenceAdmitsOnlyDeletesAboveItsRevision(t *testing.T) {
	var s state
	s.addSpan(ownedSpan{})
	s.deletions.Active = activeDeletion{ID: 1, Span: keyspace.NewPrefixSpan("a/"), Revision: 10, IsCommitted: true}
	canDelete := func(key string, revision domain.Revision) bool {
		return s.canApplyWrite(&orderedWrite{Write: *newInternalDelete(domain.KeyValue{Key: key}, nil).write, Revision: revision})
	}
	require.False(t, canDelete("a/key", 9))
	require.True(t, canDelete("a/key", 11))
	require.True(t, canDelete("b/key", 9))
}
