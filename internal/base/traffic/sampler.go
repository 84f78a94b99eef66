// Package traffic estimates which clients, types, namespaces and keys cause a gateway's load.
//
// It uses priority sampling. Each record gets the priority cost/u, with u uniform in (0, 1], and a window
// keeps the sampleCapacity highest. With T the highest priority that was dropped, a kept record stands for
// max(1, T/cost) records, which makes every sum over records unbiased. The memory is constant, a rare large
// list is always kept, and the figures are exact while nothing has been dropped.
//
// A Sampler owns the samples and belongs to its gateway's event loop. Any goroutine may read a Snapshot.
package traffic

import (
	"container/heap"
	"math/rand/v2"
	"slices"
	"strings"
	"time"
)

const (
	sampleCapacity = 4096
	// A snapshot covers the current window and the one before it.
	windowDuration = 15 * time.Second
	// maxKeyBytes bounds the memory of a sample. Longer keys are counted under their start.
	maxKeyBytes = 384
	// The fixed work of a point request, a list and a watch event, as the number of bytes that take about as long to serve.
	pointCost, listCost, eventCost = 4 << 10, 64 << 10, 256
)

// Counts is an amount of traffic, or a rate per second.
type Counts struct {
	Reads  float64 `json:"reads"`
	Writes float64 `json:"writes"`
	// Lists counts each page of a list.
	Lists  float64 `json:"lists"`
	Events float64 `json:"events"`
	// Bytes is the uncompressed size of requests, and of the objects in responses.
	Bytes float64 `json:"bytes"`
}

// GetCost combines the counts into the figure that orders rows.
func (c *Counts) GetCost() float64 {
	return pointCost*(c.Reads+c.Writes) + listCost*c.Lists + eventCost*c.Events + c.Bytes
}

func (c *Counts) addScaled(other Counts, factor float64) {
	c.Reads += factor * other.Reads
	c.Writes += factor * other.Writes
	c.Lists += factor * other.Lists
	c.Events += factor * other.Events
	c.Bytes += factor * other.Bytes
}

type record struct {
	client, key string
	counts      Counts
}

// sample has its priority outside the record, so that heap operations touch few cache lines.
type sample struct {
	priority float64
	*record
}

// sampleHeap has the lowest priority first.
type sampleHeap []sample

func (h sampleHeap) Len() int           { return len(h) }
func (h sampleHeap) Less(i, j int) bool { return h[i].priority < h[j].priority }
func (h sampleHeap) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (h *sampleHeap) Push(value any)    { *h = append(*h, value.(sample)) }

func (h *sampleHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}

type window struct {
	samples sampleHeap
	// threshold is at least the priority of every dropped record. No kept sample has a lower one.
	threshold float64
	startTime time.Duration
}

// Sampler holds the recent traffic of one gateway. It is not safe for concurrent use.
type Sampler struct {
	random            *rand.Rand
	previous, current window
}

// NewSampler returns a Sampler whose first window starts at now.
func NewSampler(random *rand.Rand, now time.Duration) *Sampler {
	return &Sampler{random: random, previous: window{startTime: now}, current: window{startTime: now}}
}

func (s *Sampler) rotateWindows(now time.Duration) {
	age := now - s.current.startTime
	if age < windowDuration {
		return
	}
	s.previous, s.current = s.current, window{startTime: now - age%windowDuration}
	if age >= 2*windowDuration {
		s.previous = window{startTime: s.current.startTime - windowDuration}
	}
	// Under steady load, a record below this threshold would only be kept and then replaced.
	if len(s.previous.samples) == sampleCapacity {
		s.current.threshold = s.previous.threshold / 4
	}
}

// RecordTraffic attributes counts to client and key. It allocates only for a record that it keeps.
func (s *Sampler) RecordTraffic(now time.Duration, client, key string, counts Counts) {
	s.rotateWindows(now)
	w, priority := &s.current, counts.GetCost()/(1-s.random.Float64())
	if priority <= w.threshold {
		return
	}
	isFull := len(w.samples) == sampleCapacity
	if isFull {
		w.threshold = min(priority, w.samples[0].priority)
		if priority == w.threshold {
			return
		}
	}
	kept := sample{priority, &record{client, strings.Clone(key[:min(len(key), maxKeyBytes)]), counts}}
	if isFull {
		w.samples[0] = kept
		heap.Fix(&w.samples, 0)
	} else {
		heap.Push(&w.samples, kept)
	}
}

// Snapshot is an immutable copy of a Sampler's windows.
type Snapshot struct {
	windows  [2]window
	duration time.Duration
}

// TakeSnapshot copies only pointers, so that the aggregation can run on another goroutine.
func (s *Sampler) TakeSnapshot(now time.Duration) *Snapshot {
	s.rotateWindows(now)
	snapshot := &Snapshot{windows: [2]window{s.previous, s.current}, duration: max(now-s.previous.startTime, time.Millisecond)}
	for index := range snapshot.windows {
		snapshot.windows[index].samples = slices.Clone(snapshot.windows[index].samples)
	}
	return snapshot
}
