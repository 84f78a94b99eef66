package frontend

import (
	"slices"

	"github.com/rovana-cloud/kshard/internal/base/cpucache"
)

// action is work that a worker posts to the loop.
type action struct {
	starter interface{ start() }
	// call, unless it is nil, is the memory that starter uses first.
	call *call
}

type startFunction func()

func (f startFunction) start() { f() }

// executeActions overlaps the cache misses of each group of actions.
func executeActions(actions []action) {
	const groupSize = 8
	for group := range slices.Chunk(actions, groupSize) {
		for _, next := range group {
			if next.call != nil {
				cpucache.PrefetchObject(next.call)
			}
		}
		for _, next := range group {
			if next.call != nil {
				cpucache.PrefetchString(next.call.origin.key)
			}
		}
		for _, next := range group {
			next.starter.start()
		}
	}
}
