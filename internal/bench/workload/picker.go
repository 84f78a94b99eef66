package workload

import (
	"math"
	"math/rand/v2"
	"sort"

	"github.com/rovana-cloud/kshard/internal/bench/dataset"
)

// The shares of the types whose traffic is not proportional to their size.
var (
	writeShares = map[string]float64{dataset.Events: 0.30, dataset.Leases: 0.30}
	readShares  = map[string]float64{dataset.Events: 0.02, dataset.Leases: 0.10}
)

// distribution chooses among the scopes of a run.
type distribution struct {
	scopes     []dataset.Span
	cumulative []float64
}

func newDistribution(data *dataset.Dataset, scopes []dataset.Span, shares map[string]float64) distribution {
	otherShare, otherSlots := 1.0, float64(data.SlotCount)
	for name, share := range shares {
		otherShare -= share
		otherSlots -= float64(data.FindType(name).CountSlots())
	}
	d, total := distribution{scopes: scopes}, 0.0
	for _, scope := range scopes {
		if share, isFixed := shares[scope.Type.Name]; isFixed {
			total += share * float64(scope.CountSlots()) / float64(scope.Type.CountSlots())
		} else {
			total += otherShare * float64(scope.CountSlots()) / otherSlots
		}
		d.cumulative = append(d.cumulative, total)
	}
	for index := range d.cumulative {
		d.cumulative[index] /= total
	}
	return d
}

func (d *distribution) pickIndex(random *rand.Rand) int {
	return sort.SearchFloat64s(d.cumulative, random.Float64())
}

func (d *distribution) getShare(index int) float64 {
	if index == 0 {
		return d.cumulative[0]
	}
	return d.cumulative[index] - d.cumulative[index-1]
}

// pickPopularSlot chooses a namespace in proportion to its size, then a key by a Zipf
// distribution. Leases and events are uniform: each has one periodic or one-time writer.
func pickPopularSlot(random *rand.Rand, scope *dataset.Span) uint32 {
	slot := scope.Start + random.Uint32N(scope.CountSlots())
	if scope.Type.Name == dataset.Leases || scope.Type.Name == dataset.Events {
		return slot
	}
	const largePrime = 2_147_483_647 // scatters the ranks over the namespace
	group := scope.Type.FindGroup(slot)
	rank := uint64(math.Exp(random.Float64() * math.Log(float64(group.CountSlots())+1)))
	return group.Start + uint32(rank*largePrime%uint64(group.CountSlots()))
}

func (r *runner) isOwned(slot uint32) bool {
	return r.config.ProcessCount == 1 || int(dataset.Mix(uint64(slot))%uint64(r.config.ProcessCount)) == r.config.ProcessIndex
}

// pickSlot chooses a key of this process. For a write it prefers the nearest key with no
// write in flight, and among events one that was not preloaded.
func (r *runner) pickSlot(random *rand.Rand, scopes *distribution, isWrite bool) (*dataset.Type, uint32) {
	const preferredCandidates = 32
	for {
		scope := &scopes.scopes[scopes.pickIndex(random)]
		slot, candidateCount := pickPopularSlot(random, scope), uint32(0)
		lastOwned := slot
		for range scope.CountSlots() {
			if r.isOwned(slot) {
				lastOwned, candidateCount = slot, candidateCount+1
				isAvoided := isWrite && (r.writing[slot].Load() || (scope.Type.HasTTL() && scope.Type.IsPreloaded(slot)))
				if !isAvoided || candidateCount == preferredCandidates {
					break
				}
			}
			if slot++; slot == scope.End {
				slot = scope.Start
			}
		}
		if candidateCount > 0 {
			return scope.Type, lastOwned
		}
	}
}

// findFirstOwnedSlot returns the first key of this process, in the order of the scopes.
func (r *runner) findFirstOwnedSlot() (*dataset.Type, uint32) {
	for _, scope := range r.scopes {
		for slot := scope.Start; slot < scope.End; slot++ {
			if r.isOwned(slot) {
				return scope.Type, slot
			}
		}
	}
	return nil, 0
}

// getGroups returns the namespaces of scope.
func getGroups(scope dataset.Span) []dataset.Span {
	if scope.Namespace != "" {
		return []dataset.Span{scope}
	}
	return scope.Type.Groups
}

// pickWatchedGroup chooses a namespace, and returns its share of all writes. The choice is uniform
// within a type, or else in proportion to the writes.
func (r *runner) pickWatchedGroup(random *rand.Rand, isWeighted bool) (group dataset.Span, share float64) {
	source := &r.readScopes
	if isWeighted {
		source = &r.writeScopes
	}
	scopeIndex := source.pickIndex(random)
	scope := r.scopes[scopeIndex]
	if groups := getGroups(scope); isWeighted && len(groups) > 1 {
		group = *scope.Type.FindGroup(scope.Start + random.Uint32N(scope.CountSlots()))
	} else {
		group = groups[random.IntN(len(groups))]
	}
	return group, r.writeScopes.getShare(scopeIndex) * float64(group.CountSlots()) / float64(scope.CountSlots())
}

// planWatches returns this process's watches: up to three for each whole scope, then namespaces
// that add two deliveries per write, and single objects. Most namespaces of a large dataset are
// nearly idle, so busy ones are chosen whenever the deliveries lag behind their proportional part.
func (r *runner) planWatches() (ranges []keyRange) {
	const wideWatchesPerScope, namespaceDeliveries = 3, 2.0
	random, deliveries := rand.New(rand.NewPCG(r.config.Seed, 0)), 0.0
	wideCount := wideWatchesPerScope * len(r.scopes)
	for index := range r.config.WatchCount {
		planned := newPrefixRange(r.scopes[index%len(r.scopes)])
		if !r.config.FanOut && index >= wideCount {
			progress := float64(index+1-wideCount) / float64(r.config.WatchCount-wideCount)
			group, share := r.pickWatchedGroup(random, deliveries < progress*namespaceDeliveries)
			if deliveries+share <= namespaceDeliveries && share < namespaceDeliveries/20 && random.IntN(4) > 0 {
				planned, deliveries = newPrefixRange(group), deliveries+share
			} else {
				planned = newObjectRange(group.Type, group.Start+random.Uint32N(group.CountSlots()))
			}
		}
		if index%r.config.ProcessCount == r.config.ProcessIndex {
			ranges = append(ranges, planned)
		}
	}
	return ranges
}
