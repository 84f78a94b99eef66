package replica

import (
	"errors"
	"fmt"
	"testing"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/base/knownissue"
	"github.com/rovana-cloud/kshard/internal/base/wire"
)

// A continuous backup that reads the intervals only after their merge cannot restore the states between them.
func TestKnownIssueMergedIntervalsHideAStateBetweenDeletions(t *testing.T) {
	var s deletionState
	for index := range domain.Revision(maxHiddenCount + 300) {
		s.addIntervals(wire.HiddenInterval{Span: keyspace.NewPrefixSpan(fmt.Sprintf("%01000d/", index)), After: 10 * index, End: 10*index + 2})
	}
	var violation error
	if s.isHidden(5, keyspace.Span{}.Overlaps) {
		violation = errors.New("revision 5 is hidden, but inside no deletion")
	}
	knownissue.ExpectFailure(t, violation, "inside no deletion")
}
