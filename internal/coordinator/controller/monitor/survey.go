package monitor

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/coordinator/controller/balancer"
	"github.com/rovana-cloud/kshard/internal/sequencer"
)

// The usage reports describe blocks of thousands of keys, which ignore type and namespace
// boundaries. The functions in this file scan the shards when an operator needs more precision.

const (
	surveyTimeout  = time.Second
	measureTimeout = 6 * time.Second
	// minBlocksPerPart is how many blocks a part must have for their bounds to be precise enough.
	minBlocksPerPart = 10
)

// KeySurveyor scans the keys of the shards, and owns the last count of each type.
type KeySurveyor struct {
	Observer
	survey typeSurvey
}

// scanRoutes calls scan in parallel for the part of span on each shard, with a current revision.
// It reports whether all calls returned true within timeout.
func (k *KeySurveyor) scanRoutes(task *eventloop.Task, span keyspace.Span, timeout time.Duration, scan func(*eventloop.Task, wire.ScanRequest) bool) bool {
	isComplete := true
	return eventloop.RunInParallel(task, k.View.GetState().Routing.Partition(span), timeout, func(task *eventloop.Task, route keyspace.Route) {
		if k.Groups.ObserveShard(route.Shard).IsUnreachable {
			isComplete = false
			return
		}
		if !scan(task, k.newKeyScan(task, route.Span)) {
			isComplete = false
		}
	}) && isComplete
}

// newKeyScan returns a request, without a limit, for the keys of span at a current revision.
func (k *KeySurveyor) newKeyScan(task *eventloop.Task, span keyspace.Span) wire.ScanRequest {
	current := eventloop.Await(task, func(resolve func(sequencer.Range)) { k.Sequencer.Allocate(0, resolve) })
	return wire.ScanRequest{Span: span, Revision: current.Last, MaxBytes: wire.MaxPageBytes, KeysOnly: true}
}

// IsKnownEmpty reports whether every shard of span answers that it has no key there.
func (k *KeySurveyor) IsKnownEmpty(task *eventloop.Task, span keyspace.Span) bool {
	return k.scanRoutes(task, span, surveyTimeout, func(task *eventloop.Task, request wire.ScanRequest) bool {
		request.Limit = 1
		reply, _ := k.Shards.Scan(task, request)
		return reply.Status == wire.StatusOK && len(reply.KeyValues) == 0
	})
}

// MeasureSpan returns the current distribution of stored bytes in span, fine enough to divide it
// into partCount parts. It lists the keys of a small span, and gives each its block's mean size.
func (k *KeySurveyor) MeasureSpan(task *eventloop.Task, span keyspace.Span, partCount int) (balancer.Profile, error) {
	state := k.View.GetState()
	var blocks []wire.Block
	eventloop.RunInParallel(task, balancer.ListOwners(state.Routing, span), usageTimeout, k.Groups.refreshUsage)
	for _, route := range state.Routing.Partition(span) {
		observation := k.Groups.ObserveShard(route.Shard)
		if !observation.HasLeader() || !observation.HasUsage {
			return balancer.Profile{}, fmt.Errorf("shard %d, which owns %v, does not report its size; see `kshard status`", route.Shard, route.Span)
		}
		blocks = append(blocks, ClipBlocks(observation.Usage.Blocks, route.Span)...)
	}
	var points []balancer.Point
	if len(blocks) >= minBlocksPerPart*partCount {
		points = convertBlocks(blocks)
	} else if !k.scanRoutes(task, span, measureTimeout, func(task *eventloop.Task, request wire.ScanRequest) bool {
		return k.visitKeys(task, request, func(key string) {
			points = append(points, balancer.Point{Key: key, Load: balancer.Load{balancer.StoredBytes: GetMeanSize(ClipBlocks(blocks, keyspace.NewKeySpan(key)))}})
		})
	}) {
		return balancer.Profile{}, fmt.Errorf("could not list the keys of %v within %v; retry, or use --at", span, measureTimeout)
	}
	var profile balancer.Profile
	task.RunInBackground(func() { profile = balancer.NewProfile(points) })
	return profile, nil
}

// visitKeys passes every key of the request's span to visit, and reports whether it got them all.
func (k *KeySurveyor) visitKeys(task *eventloop.Task, request wire.ScanRequest, visit func(key string)) bool {
	const pageKeyCount = 2000
	request.Limit = pageKeyCount
	for {
		reply, scanned := k.Shards.Scan(task, request)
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

// ClipBlocks returns the blocks that overlap span. The first one starts no earlier than span.
func ClipBlocks(blocks []wire.Block, span keyspace.Span) []wire.Block {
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

// GetMeanSize returns the bytes per key of blocks, or 1 if they are empty.
func GetMeanSize(blocks []wire.Block) float64 {
	var byteCount, keyCount int64
	for _, block := range blocks {
		byteCount, keyCount = byteCount+block.ByteCount, keyCount+block.KeyCount
	}
	return max(float64(byteCount)/float64(max(keyCount, 1)), 1)
}
