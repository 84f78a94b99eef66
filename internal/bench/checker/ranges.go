package checker

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/rovana-cloud/kshard/internal/bench/dataset"
	"github.com/rovana-cloud/kshard/internal/bench/history"
)

// totals aggregates the slots of a range at one revision. Sums wrap around.
type totals struct {
	liveCount, liveChecksum   uint32 // objects that certainly exist
	eventCount, eventChecksum uint32 // certain events so far
	unknownCount              uint32 // slots whose state is undetermined
	unknownStarts             uint32 // times that a slot became undetermined so far
}

// addScaled adds factor times other. A factor of minusOne subtracts.
func (t *totals) addScaled(other *totals, factor uint32) {
	t.liveCount += factor * other.liveCount
	t.liveChecksum += factor * other.liveChecksum
	t.eventCount += factor * other.eventCount
	t.eventChecksum += factor * other.eventChecksum
	t.unknownCount += factor * other.unknownCount
	t.unknownStarts += factor * other.unknownStarts
}

const (
	minusOne     = ^uint32(0)
	unknownState = -1
)

// rangeModel is the state of one type, as a Fenwick tree over its slots.
type rangeModel struct {
	start uint32
	tree  []totals
	// states holds each slot's mod_revision, 0 if absent, or unknownState.
	states []int64
}

func getStateTotals(slot uint32, state int64) totals {
	switch state {
	case 0:
		return totals{}
	case unknownState:
		return totals{unknownCount: 1}
	}
	return totals{liveCount: 1, liveChecksum: history.HashVersion(slot, state, false)}
}

func (m *rangeModel) applyChange(change change) {
	state := int64(0)
	switch change.kind {
	case changeUnknown:
		state = unknownState
	case changeInitial, changePut:
		state = change.revision
	}
	offset := int(change.slot - m.start)
	delta, previous := getStateTotals(change.slot, state), getStateTotals(change.slot, m.states[offset])
	delta.unknownStarts = delta.unknownCount
	delta.addScaled(&previous, minusOne)
	if change.kind >= changePut {
		delta.eventCount, delta.eventChecksum = 1, history.HashVersion(change.slot, change.revision, change.kind != changePut)
	}
	m.states[offset] = state
	for index := offset + 1; index < len(m.tree); index += index & -index {
		m.tree[index].addScaled(&delta, 1)
	}
}

func (m *rangeModel) sumRange(start, end uint32) (sum totals) {
	for index := int(end - m.start); index > 0; index &= index - 1 {
		sum.addScaled(&m.tree[index], 1)
	}
	for index := int(start - m.start); index > 0; index &= index - 1 {
		sum.addScaled(&m.tree[index], minusOne)
	}
	return sum
}

// checkClaims replays the sorted changes of one type and checks each list, count and
// watch claim when the replay reaches its revision.
func checkClaims(collector *Collector, resource *dataset.Type, changes []change, claims []history.Claim) {
	if len(claims) == 0 {
		return
	}
	type query struct {
		revision     int64
		claimIndex   int
		isWatchStart bool
	}
	var queries []query
	for index, claim := range claims {
		if claim.Kind == history.WatchClaim {
			queries = append(queries, query{claim.From, index, true})
		}
		queries = append(queries, query{claim.Revision, index, false})
	}
	slices.SortStableFunc(queries, func(a, b query) int { return cmp.Compare(a.revision, b.revision) })

	model := rangeModel{start: resource.Start, tree: make([]totals, resource.CountSlots()+1), states: make([]int64, resource.CountSlots())}
	watchStarts := map[int]totals{}
	for _, query := range queries {
		for len(changes) > 0 && changes[0].revision <= query.revision {
			model.applyChange(changes[0])
			changes = changes[1:]
		}
		claim := &claims[query.claimIndex]
		sum := model.sumRange(claim.Start, claim.End)
		switch {
		case query.isWatchStart:
			watchStarts[query.claimIndex] = sum
		case claim.Kind == history.WatchClaim:
			checkWatchClaim(collector, resource, claim, watchStarts[query.claimIndex], sum)
			delete(watchStarts, query.claimIndex)
		default:
			checkListClaim(collector, resource, claim, sum)
		}
	}
}

func checkWatchClaim(collector *Collector, resource *dataset.Type, claim *history.Claim, first, last totals) {
	last.addScaled(&first, minusOne)
	expected := int64(last.eventCount)
	allowsMore := first.unknownCount > 0 || last.unknownStarts > 0
	if (claim.Count == expected && claim.Checksum == last.eventChecksum) || (claim.Count > expected && allowsMore) {
		return
	}
	collector.Report(RuleWatchEvents, "a watch of %s delivered %d events in revisions (%d, %d], which differ from the %d that occurred",
		formatRange(resource, claim), claim.Count, claim.From, claim.Revision, expected)
}

func checkListClaim(collector *Collector, resource *dataset.Type, claim *history.Claim, sum totals) {
	if claim.Revision < claim.Floor {
		collector.Report(RuleRealTimeOrder, "a list of %s sent after revision %d has revision %d", formatRange(resource, claim), claim.Floor, claim.Revision)
	}
	expected, rule := int64(sum.liveCount), RuleWrongCount
	isValid := claim.Count >= expected && claim.Count <= expected+int64(sum.unknownCount)
	if claim.Kind == history.ListClaim {
		rule, isValid = RuleWrongList, isValid && (claim.Count > expected || claim.Checksum == sum.liveChecksum)
	}
	if !isValid {
		collector.Report(rule, "%s at revision %d returned %d objects, which differ from the %d that existed (%d more undetermined)",
			formatRange(resource, claim), claim.Revision, claim.Count, expected, sum.unknownCount)
	}
}

func formatRange(resource *dataset.Type, claim *history.Claim) string {
	if claim.Start == claim.End {
		return "an empty range of " + resource.Prefix
	}
	return fmt.Sprintf("%s to %s", resource.AppendKey(nil, claim.Start), resource.AppendKey(nil, claim.End-1))
}
