package sequencer

import (
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/failpoint"
)

// A read of the sequencer can tell whether a replica's copy of a key is current.
//
// An allocation declares the keys that it may change. Its floor, the base, is at or above every
// revision that their shards have closed. A member raises the bound of each key to the base in the step
// that makes its offer. A read that ends at R takes, among the replies whose counter is at least R, the
// M-th lowest bound B.
//
// Take a write to the key at a revision r <= R. K members made it an offer that starts at or below r, and M
// members reported a bound of at most B with a counter of at least R. One member did both, and made its
// offer first, because a later offer would start above R. The write's base is therefore at most B. A shard's
// closed revision moves from at most the base directly to the end of the round, so a replica that has
// closed a revision above B has the write.

// KeyHash stands for a key in declarations and reads. A collision only raises a bound.
type KeyHash uint32

// HashKey is part of the wire format.
func HashKey(key string) KeyHash { return KeyHash(xxhash.Sum64String(key)) }

// Code implements codec.Coder.
func (h *KeyHash) Code(c *codec.Codec) { codec.CodeInt(c, h) }

// ReadBounds reads the current revision as Allocate(0) does, and a bound for each of keys. A replica that
// has closed a revision above the bound has every change of the key through the current revision.
//
// The call uses no relay and waits for no tick. The calls of one batch of events share a request.
func (c *Client) ReadBounds(keys []KeyHash, done func(current domain.Revision, bounds []domain.Revision)) {
	c.boundReads = append(c.boundReads, boundRead{keys: keys, done: done})
	c.triggerBoundRead()
}

// boundRead is one call of ReadBounds or ReadShardBounds. It has either keys or types.
type boundRead struct {
	keys  []KeyHash
	types []ShardType
	done  func(current domain.Revision, bounds []domain.Revision)
}

// maxBoundReadCount bounds the requests that a client has open, and repeats, while the members are slow. Further calls share a later one.
const maxBoundReadCount = 4

func (c *Client) startBoundRead() {
	if len(c.boundReads) == 0 || c.boundReadCount >= maxBoundReadCount {
		return
	}
	for _, earlier := range c.active {
		c.shortenHedgeDelay(earlier)
	}
	c.boundReadCount++
	a, reads := &allocation{floor: c.knownRevision}, c.boundReads
	c.boundReads = nil
	for _, read := range reads {
		a.readKeys, a.readTypes = append(a.readKeys, read.keys...), append(a.readTypes, read.types...)
	}
	a.waiters = []waiter{{done: func(result Range) {
		c.boundReadCount--
		c.triggerBoundRead()
		bounds := a.selectBounds(result.Last)
		c.advanceToBound(result.Last, min(slices.Max(bounds), slices.Max(a.counters[:])))
		keyBounds, typeBounds := bounds[:len(a.readKeys)], bounds[len(a.readKeys):]
		for _, read := range reads {
			if len(read.types) > 0 {
				read.done(result.Last, typeBounds[:len(read.types)])
			} else {
				read.done(result.Last, keyBounds[:len(read.keys)])
			}
			keyBounds, typeBounds = keyBounds[len(read.keys):], typeBounds[len(read.types):]
		}
	}}}
	c.startAllocation(a)
}

// RaiseAllBounds calls done once every later read gets bounds of at least bound. It is for changes that
// allocate no revision. Like Advance, it waits for the catalog's ceiling to reach bound.
func (c *Client) RaiseAllBounds(bound domain.Revision, done func()) {
	c.startAllocation(&allocation{minBound: bound, waiters: []waiter{{done: func(Range) { done() }}}})
}

// AllocateBarrier allocates one revision as for a write to all keys. No read at or above it is answered by a
// replica that lacks an entry which was committed before the call. The caller holds fences under a timeout, so
// neither step waits for the shared allocation or for a relay, which would add up to two round trips.
func (c *Client) AllocateBarrier(done func(domain.Revision)) {
	raiseBounds := func(current Range) {
		if failpoint.IsEnabled("range-deletion-raises-no-bound") {
			current.Last = 0
		}
		barrier := waiter{count: 1, done: func(result Range) { done(result.Last) }}
		c.startAllocation(&allocation{floor: current.Last, minBound: current.Last, count: 1, waiters: []waiter{barrier}})
	}
	c.startAllocation(&allocation{floor: c.knownRevision, waiters: []waiter{{done: raiseBounds}}})
}

// advanceToBound moves the store past the first counter of a restarted member. That is the member's bound
// of all keys, and until then no replica can close a revision above it.
func (c *Client) advanceToBound(current, bound domain.Revision) {
	if bound > current && !c.isAdvancing {
		c.isAdvancing = true
		c.Advance(bound, func() { c.isAdvancing = false })
	}
}

func (a *allocation) recordBounds(index int, reply *allocateReply) {
	if len(reply.Bounds) == len(a.readKeys)+len(a.readTypes) && reply.Counter > a.bounds[index].counter {
		if failpoint.IsEnabled("bound-of-earlier-reply") && a.bounds[index].counter > 0 {
			reply.Bounds = a.bounds[index].values
		}
		a.bounds[index] = reportedBounds{counter: reply.Counter, values: reply.Bounds}
	}
}

// selectBounds returns the bound of each read key and type. Without a majority of reports that is current itself,
// which is always true.
func (a *allocation) selectBounds(current domain.Revision) []domain.Revision {
	majority, bounds := getMajority(a.memberCount), make([]domain.Revision, len(a.readKeys)+len(a.readTypes))
	candidates := make([]domain.Revision, 0, cluster.MaxSequencerMembers)
	for keyIndex := range bounds {
		candidates = candidates[:0]
		for _, reported := range a.bounds[:a.memberCount] {
			if reported.counter >= current || (failpoint.IsEnabled("bound-of-lower-counter") && reported.counter > 0) {
				candidates = append(candidates, reported.values[keyIndex])
			}
		}
		bounds[keyIndex] = current
		if len(candidates) >= majority {
			slices.Sort(candidates)
			bounds[keyIndex] = candidates[majority-1]
		}
	}
	return bounds
}
