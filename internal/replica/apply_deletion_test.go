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

func TestHiddenIntervalsAreMergedAboveTheirSizeLimit(t *testing.T) {
	const intervalCount = 300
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
	require.Less(t, len(codec.Append(nil, &s)), maxHiddenBytes+2*keyspace.MaxKeyBytes)
	for index := range domain.Revision(intervalCount) {
		require.True(t, s.isHidden(10*index+1, getSpan(index).Overlaps))
		if index > intervalCount-100 {
			require.False(t, s.isHidden(10*index, getSpan(index).Overlaps) || s.isHidden(10*index+2, getSpan(index).Overlaps))
		}
	}
	require.True(t, s.discardIntervals(10*(intervalCount-1)+1))
	require.Len(t, s.Hidden, 1)
}
