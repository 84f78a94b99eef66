package controller

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/rovana-cloud/kshard/internal/controller/balancer"
	"github.com/rovana-cloud/kshard/internal/eventloop"
	"github.com/rovana-cloud/kshard/internal/keyspace"
	"github.com/rovana-cloud/kshard/internal/sequencer"
	"github.com/rovana-cloud/kshard/internal/wire"
)

// The usage reports describe blocks of thousands of keys, which ignore type and namespace
// boundaries. The functions in this file scan the shards when an operator needs more precision.

const (
	surveyTimeout = time.Second
	// surveyLifetime bounds the scans that repeated status calls cause.
	surveyLifetime = 2 * time.Second
	surveyInterval = time.Minute
	measureTimeout = 6 * time.Second
	// minBlocksPerPart is how many blocks a part must have for their bounds to be precise enough.
	minBlocksPerPart = 10
)

// scanRoutes calls scan in parallel for the part of span on each shard, with a current revision.
// It reports whether all calls returned true within timeout.
func (c *controller) scanRoutes(task *eventloop.Task, span keyspace.Span, timeout time.Duration, scan func(*eventloop.Task, wire.ScanRequest) bool) bool {
	isComplete := true
	return runInParallel(task, c.View.GetState().Routing.Partition(span), timeout, func(task *eventloop.Task, route keyspace.Route) {
		if c.observeShard(route.Shard).isUnreachable {
			isComplete = false
			return
		}
		current := eventloop.Await(task, func(resolve func(sequencer.Range)) { c.Sequencer.Allocate(0, resolve) })
		if !scan(task, wire.ScanRequest{Span: route.Span, Revision: current.Last, MaxBytes: wire.MaxPageBytes, KeysOnly: true}) {
			isComplete = false
		}
	}) && isComplete
}

// isKnownEmpty reports whether every shard of span answers that it has no key there.
func (c *controller) isKnownEmpty(task *eventloop.Task, span keyspace.Span) bool {
	return c.scanRoutes(task, span, surveyTimeout, func(task *eventloop.Task, request wire.ScanRequest) bool {
		request.Limit = 1
		reply, _ := c.Shards.Scan(task, request)
		return reply.Status == wire.StatusOK && len(reply.KeyValues) == 0
	})
}

// measureSpan returns the current distribution of stored bytes in span, fine enough to divide it
// into partCount parts. It lists the keys of a small span, and gives each its block's mean size.
func (c *controller) measureSpan(task *eventloop.Task, span keyspace.Span, partCount int) (balancer.Profile, error) {
	state := c.View.GetState()
	var blocks []wire.Block
	runInParallel(task, balancer.ListOwners(state.Routing, span), usageTimeout, c.refreshUsage)
	for _, route := range state.Routing.Partition(span) {
		observation := c.observeShard(route.Shard)
		if !observation.hasLeader() || !observation.hasUsage {
			return balancer.Profile{}, fmt.Errorf("shard %d, which owns %v, does not report its size; see `kshard status`", route.Shard, route.Span)
		}
		blocks = append(blocks, clipBlocks(observation.usage.Blocks, route.Span)...)
	}
	var points []balancer.Point
	if len(blocks) >= minBlocksPerPart*partCount {
		points = convertBlocks(blocks)
	} else if !c.scanRoutes(task, span, measureTimeout, func(task *eventloop.Task, request wire.ScanRequest) bool {
		return c.visitKeys(task, request, func(key string) {
			points = append(points, balancer.Point{Key: key, Load: balancer.Load{balancer.StoredBytes: getMeanSize(clipBlocks(blocks, keyspace.NewKeySpan(key)))}})
		})
	}) {
		return balancer.Profile{}, fmt.Errorf("could not list the keys of %v within %v; retry, or use --at", span, measureTimeout)
	}
	var profile balancer.Profile
	task.RunInBackground(func() { profile = balancer.NewProfile(points) })
	return profile, nil
}

// visitKeys passes every key of the request's span to visit, and reports whether it got them all.
func (c *controller) visitKeys(task *eventloop.Task, request wire.ScanRequest, visit func(key string)) bool {
	const pageKeyCount = 2000
	for request.Limit = pageKeyCount; ; request.IsContinuation = true {
		reply, scanned := c.Shards.Scan(task, request)
		if reply.Status != wire.StatusOK {
			return false
		}
		for _, keyValue := range reply.KeyValues {
			visit(keyValue.Key)
			request.Span.Start = keyValue.Key + "\x00"
		}
		if !reply.HasMore {
			if request.Span.Start = scanned.End; scanned.End == request.Span.End {
				return true
			}
		}
	}
}

// clipBlocks returns the blocks that overlap span. The first one starts no earlier than span.
func clipBlocks(blocks []wire.Block, span keyspace.Span) []wire.Block {
	compareStart := func(block wire.Block, key string) int { return cmp.Compare(block.Start, key) }
	low, isExact := slices.BinarySearchFunc(blocks, span.Start, compareStart)
	if !isExact {
		low = max(low-1, 0)
	}
	high := len(blocks)
	if span.End != "" {
		high, _ = slices.BinarySearchFunc(blocks, span.End, compareStart)
	}
	clipped := slices.Clone(blocks[low:max(low, high)])
	if len(clipped) > 0 {
		clipped[0].Start = max(clipped[0].Start, span.Start)
	}
	return clipped
}

// getMeanSize returns the bytes per key of blocks, or 1 if they are empty.
func getMeanSize(blocks []wire.Block) float64 {
	var byteCount, keyCount int64
	for _, block := range blocks {
		byteCount, keyCount = byteCount+block.ByteCount, keyCount+block.KeyCount
	}
	return max(float64(byteCount)/float64(max(keyCount, 1)), 1)
}

// typeCount is the number of keys of one type in one span.
type typeCount struct {
	// span lies inside the type's span, and had one owner when it was counted.
	span     keyspace.Span
	keyCount int64
}

// typeSurvey lists the types that have keys.
type typeSurvey struct {
	lock taskLock
	// counts is sorted. It keeps the earlier results for spans that could not be scanned.
	counts     []typeCount
	expiryTime time.Duration
}

// surveyTypes refreshes c.survey unless that is recent.
func (c *controller) surveyTypes(task *eventloop.Task) {
	c.survey.lock.acquire(task)
	defer c.survey.lock.release()
	if c.loop.GetTime() < c.survey.expiryTime {
		return
	}
	layout := c.View.GetState().GetLayout()
	c.scanRoutes(task, keyspace.NewPrefixSpan(layout.Prefix+"/"), surveyTimeout, func(task *eventloop.Task, request wire.ScanRequest) bool {
		counts, isComplete := c.countTypes(task, layout, request)
		if isComplete {
			c.survey.counts = append(slices.DeleteFunc(c.survey.counts, func(count typeCount) bool { return count.span.Overlaps(request.Span) }), counts...)
		}
		return isComplete
	})
	slices.SortFunc(c.survey.counts, func(a, b typeCount) int { return cmp.Compare(a.span.Start, b.span.Start) })
	c.survey.expiryTime = c.loop.GetTime() + surveyLifetime
}

// repeatSurveys learns the types of each shard before it fails, for status and metrics to name them.
func (c *controller) repeatSurveys(task *eventloop.Task) {
	for {
		task.Sleep(surveyInterval)
		if state := c.View.GetState(); len(state.Routing) > 0 && !state.IsIngesting {
			c.surveyTypes(task)
		}
	}
}

// countTypes finds each type in the request's span by its first key, counts it and skips past it.
func (c *controller) countTypes(task *eventloop.Task, layout keyspace.Layout, request wire.ScanRequest) (counts []typeCount, isComplete bool) {
	for request.Limit = 1; !request.Span.IsEmpty(); {
		first, scanned := c.Shards.Scan(task, request)
		if first.Status != wire.StatusOK || scanned != request.Span {
			return nil, false
		}
		if len(first.KeyValues) == 0 {
			break
		}
		typePrefix := layout.ParseScope(first.KeyValues[0].Key).Type
		if typePrefix == "" {
			request.Span.Start = first.KeyValues[0].Key + "\x00"
			continue
		}
		span := keyspace.NewPrefixSpan(typePrefix).Intersect(request.Span)
		counted, scanned := c.Shards.Scan(task, wire.ScanRequest{Span: span, Revision: request.Revision, WithCount: true})
		if counted.Status != wire.StatusOK || scanned != span {
			return nil, false
		}
		counts, request.Span.Start = append(counts, typeCount{span, counted.Count}), span.End
	}
	return counts, true
}
