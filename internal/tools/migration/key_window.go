package migration

import (
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
)

// windowGrowth is the factor by which a window widens, and so about the number of pages that it may hold.
const windowGrowth = 4

// keyWindow chooses the upper bound of each page of a scan of etcd. etcd counts all keys of a range
// whatever the limit, so pages without a bound would make the scan quadratic. The width follows the
// density of the keys; it affects only the cost. The zero value is unbounded.
type keyWindow struct {
	// The window reaches step values of the last byte beyond the first prefixLength bytes of its start.
	prefixLength, step int
}

// getEnd returns a key above start, or the empty string for no bound.
func (w *keyWindow) getEnd(start string) string {
	if w.prefixLength == 0 {
		return ""
	}
	end, last := make([]byte, w.prefixLength), w.prefixLength-1
	copy(end, start)
	if int(end[last])+w.step > 0xff {
		return keyspace.NewPrefixSpan(string(end[:last])).End
	}
	end[last] += byte(w.step)
	return string(end)
}

func (w *keyWindow) increaseWidth() {
	w.step *= windowGrowth
	if w.step > 0xff {
		w.prefixLength, w.step = max(w.prefixLength-1, 0), 1
	}
}

// setWidth sets the width to the distance from first to last, which must be greater.
func (w *keyWindow) setWidth(first, last string) {
	index := 0
	for index < len(first) && first[index] == last[index] {
		index++
	}
	w.prefixLength, w.step = index+1, 1
	if index < len(first) {
		w.step = int(last[index] - first[index])
	}
}
