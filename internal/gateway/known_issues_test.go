package gateway

import (
	"fmt"
	"testing"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/base/knownissue"
)

func TestKnownIssuePageTakesOneRoundTripForEachPart(t *testing.T) {
	const partCount, maxRoundTripCount, roundTrip = 400, 20, time.Millisecond
	s := newSyntheticStore(t, Options{}, newIncompressibleValue())
	s.updateState(func(state *cluster.State) {
		for index := range partCount {
			state.Routing = state.Routing.Assign(keyspace.Span{Start: s.keyValues[index].Key, End: podsSpan.End}, domain.ShardID(1+index%8))
		}
	})
	var violation error
	if duration := s.measureList(ListRequest{Span: podsSpan, Limit: 500}); duration >= partCount*roundTrip {
		violation = fmt.Errorf("a page of %d parts took %d round trips, expected about %d", partCount, duration/roundTrip, maxRoundTripCount)
	}
	knownissue.ExpectFailure(t, violation, "round trips")
}
