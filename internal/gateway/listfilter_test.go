package gateway

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/base/selector"
	"github.com/rovana-cloud/kshard/internal/base/wire"
)

const syntheticBlockKeys, syntheticBlockTime = 100, 10 * time.Millisecond

// newIntervalHint returns a hint that scanMatches takes to match each key whose index is a multiple of interval.
func newIntervalHint(interval int) *selector.Hint {
	return &selector.Hint{Requirements: []selector.Requirement{selector.NewFieldRequirement("interval", fmt.Sprint(interval), false)}}
}

func selectMatches(hint *selector.Hint, keyValues []domain.KeyValue) (matches []domain.KeyValue) {
	var interval, index int
	_, _ = fmt.Sscan(hint.Requirements[0].Values[0], &interval)
	for _, keyValue := range keyValues {
		if _, _ = fmt.Sscanf(keyValue.Key[len(keyValue.Key)-5:], "%5d", &index); index%interval == 0 {
			matches = append(matches, keyValue)
		}
	}
	return matches
}

// scanMatches answers for one block of span, as a shard without an index does.
func (s *syntheticStore) scanMatches(task *eventloop.Task, request wire.ScanRequest, span keyspace.Span) *wire.ScanReply {
	all, reply := s.selectKeyValues(span), &wire.ScanReply{}
	for index := syntheticBlockKeys; index < len(all) && len(reply.SplitKeys) < 16; index += syntheticBlockKeys {
		reply.SplitKeys, reply.ResumeKey = append(reply.SplitKeys, all[index].Key), all[syntheticBlockKeys].Key
	}
	reply.KeyValues = selectMatches(request.Hint, all[:min(len(all), syntheticBlockKeys)])
	if count := min(request.Limit, 1+request.MaxBytes/int64(len(s.keyValues[0].Key)+len(s.keyValues[0].Value))); int64(len(reply.KeyValues)) > count {
		reply.KeyValues, reply.ResumeKey = reply.KeyValues[:count], reply.KeyValues[count].Key
	}
	reply.HasMore = reply.ResumeKey != ""
	s.scanCount++
	s.blockScanCount++
	s.idleTime = max(s.idleTime, s.GetTime()) + s.blockScanInterval
	task.Sleep(s.scanDelay + max(syntheticBlockTime, s.idleTime-s.GetTime()))
	return reply
}

// listAllPages returns the keys of all pages of request.
func (s *syntheticStore) listAllPages(request ListRequest) (keyCount int) {
	for {
		call := s.runList(request)
		require.NoError(s.t, call.err)
		if keyCount += call.keyCount; !call.lastChunk.HasMore {
			return keyCount
		}
		require.EqualValues(s.t, request.Limit, call.keyCount)
		lastKey := selectMatches(request.Hint, s.selectKeyValues(request.Span))[call.keyCount-1].Key
		request.Span.Start, request.Revision = lastKey+"\x00", syntheticRevision
	}
}

func TestFilteredListReturnsAllMatchesWithinItsMemory(t *testing.T) {
	for _, interval := range []int{1, 7, 1000} {
		for _, request := range []ListRequest{{}, {IsStream: true}, {Limit: 500}, {Limit: 3000, IsStream: true}} {
			s := newSyntheticStore(t, Options{ListMemoryBytes: 8 << 20}, make([]byte, 1000))
			request.Span, request.Hint = podsSpan, newIntervalHint(interval)
			require.Len(t, selectMatches(request.Hint, s.keyValues), s.listAllPages(request))
			s.requireIdle()
		}
	}
}

func TestSparseListScansInParallel(t *testing.T) {
	s := newSyntheticStore(t, Options{}, make([]byte, 100))
	duration := s.measureList(ListRequest{Span: podsSpan, Limit: 500, Hint: newIntervalHint(1000)})
	require.Less(t, duration, time.Duration(s.scanCount)*syntheticBlockTime/maxShardFilterScanCount)
}

func TestFilteredPageScansLittleBeyondItsEnd(t *testing.T) {
	for _, interval := range []int{1, 10} {
		s := newSyntheticStore(t, Options{}, make([]byte, 100))
		s.measureList(ListRequest{Span: podsSpan, Revision: syntheticRevision, Limit: 100, Hint: newIntervalHint(interval)})
		require.LessOrEqual(t, s.scanCount, interval*3/2)
	}
}

func TestManyFilteredListsFinishUnderMemoryShortage(t *testing.T) {
	s := newSyntheticStore(t, Options{ListMemoryBytes: 8 << 20}, make([]byte, 1000))
	var calls []*listCall
	for index := range 24 {
		request := ListRequest{Client: ClientID(index % 3), Span: getNamespaceSpan(index % 2), IsStream: index%4 < 2, Hint: newIntervalHint(2)}
		calls = append(calls, s.startList(request, 20*time.Millisecond))
	}
	s.waitForLists(calls...)
	require.False(t, slices.ContainsFunc(calls, func(call *listCall) bool { return call.err != nil || call.keyCount != largeNamespaceKeys/2 }))
	s.requireIdle()
}

func TestFilteredPageNoticesADeletionOnALaterShard(t *testing.T) {
	s := newSyntheticStore(t, Options{}, make([]byte, 100))
	s.deletingShard = 4
	call := s.runList(ListRequest{Span: podsSpan, Revision: syntheticRevision, NeedsWholeDeletions: true, Limit: 10, Hint: newIntervalHint(1)})
	require.ErrorIs(t, call.err, ErrHiddenRevision)
}

func TestHintIsIgnoredBeforeFormatVersion6(t *testing.T) {
	s := newSyntheticStore(t, Options{}, make([]byte, 100))
	s.InitialVersion = codec.Version5
	s.node = s.StartNode(2)
	var keyCount int
	s.node.Run(func() {
		New(s.node.Loop, Dependencies{View: s.view, Shards: s, Revisions: s}, Options{}).StartList(ListRequest{Span: getNamespaceSpan(smallNamespace), Hint: newIntervalHint(1000)}, func(chunk *Chunk, err error) {
			require.NoError(t, err)
			keyCount = len(chunk.KeyValues)
		})
	})
	require.True(t, s.RunUntil(time.Second, func() bool { return keyCount == smallNamespaceKeys }))
}

func TestListThatPrecedesTheCatalogKeepsItsHint(t *testing.T) {
	s := newSyntheticStore(t, Options{}, make([]byte, 100))
	s.InitialVersion = codec.Version5
	s.node = s.StartNode(2)
	view := cluster.NewView()
	s.node.Run(func() { s.gateway = New(s.node.Loop, Dependencies{View: view, Shards: s, Revisions: s}, Options{}) })
	request := ListRequest{Span: getNamespaceSpan(smallNamespace), Hint: newIntervalHint(1000)}
	call := s.startList(request, 0)
	s.RunFor(time.Second)
	s.node.Run(func() {
		s.node.Loop.RaiseActiveVersion(codec.Version6)
		view.Publish(s.view.GetState())
	})
	require.True(t, s.RunUntil(time.Second, func() bool { return call.isDone }))
	require.NoError(t, call.err)
	require.Len(t, selectMatches(request.Hint, s.selectKeyValues(request.Span)), call.keyCount)
}
