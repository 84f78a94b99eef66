package monitor

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/base/wire"
)

const (
	// surveyLifetime bounds the scans that repeated status calls cause.
	surveyLifetime = 2 * time.Second
	surveyInterval = time.Minute
	// maxSurveyWait is how long a status call waits for shards that keep answering.
	maxSurveyWait = 3 * time.Second
	// Clients choose the names of types. The counts of one route, and of all, hold at most maxNamedBytes, of
	// which each takes typeCountOverhead besides its name. The remaining keys count as OtherTypeName.
	maxNamedBytes, typeCountOverhead = 1 << 20, 64
	// MaxTypePrefixBytes is above the prefix of any type of Kubernetes.
	MaxTypePrefixBytes = 1024
	// OtherTypeName stands for all types whose TypeCount has IsOther.
	OtherTypeName = "(other)"
)

// TypeCount is the number of keys of one type in one span.
type TypeCount struct {
	// Span lies inside the type's span, and had one owner when it was counted.
	Span     keyspace.Span
	KeyCount int64
	// IsOther marks the sum of the types in span that have no count of their own.
	IsOther bool
}

func (c TypeCount) getSize() int { return len(c.Span.Start) + typeCountOverhead }

// limitCounts replaces the counts of whole that exceed maxBytes or MaxTypePrefixBytes by their sum, which comes first.
func limitCounts(counts []TypeCount, maxBytes int, whole keyspace.Span) []TypeCount {
	limited := []TypeCount{{Span: whole, IsOther: true}}
	for _, count := range counts {
		if count.IsOther || count.getSize() > min(maxBytes, MaxTypePrefixBytes) {
			limited[0].KeyCount += count.KeyCount
		} else {
			limited, maxBytes = append(limited, count), maxBytes-count.getSize()
		}
	}
	return slices.DeleteFunc(limited, func(count TypeCount) bool { return count.KeyCount == 0 })
}

// typeSurvey lists the types that have keys. Each route is counted by a task that outlives the status call
// that started it, so any number of types is counted eventually.
type typeSurvey struct {
	// counts is sorted. It keeps the earlier results for spans that could not be scanned.
	counts []TypeCount
	// routes holds those that are being counted, and those whose counts are current.
	routes map[keyspace.Route]*routeSurvey
	// progress is broadcast after each answer of a shard.
	progress eventloop.Signal
}

type routeSurvey struct {
	// expiryTime is zero while the route is being counted.
	expiryTime time.Duration
}

func (s *routeSurvey) isRunning() bool { return s != nil && s.expiryTime == 0 }

// GetTypeCounts returns the result of the last survey.
func (k *KeySurveyor) GetTypeCounts() []TypeCount { return k.survey.counts }

// SurveyTypes refreshes k.survey unless that is recent. It returns the routes without current counts.
func (k *KeySurveyor) SurveyTypes(task *eventloop.Task) []keyspace.Route {
	s, state, startTime := &k.survey, k.View.GetState(), k.Loop.GetTime()
	if s.routes == nil {
		s.routes = map[keyspace.Route]*routeSurvey{}
	}
	maps.DeleteFunc(s.routes, func(_ keyspace.Route, known *routeSurvey) bool {
		return !known.isRunning() && known.expiryTime <= startTime
	})
	routes := state.Routing.Partition(keyspace.NewPrefixSpan(state.GetLayout().Prefix + "/"))
	for _, route := range routes {
		if s.routes[route] == nil && !k.Groups.ObserveShard(route.Shard).IsUnreachable {
			s.routes[route] = &routeSurvey{}
			k.Loop.StartTask(func(task *eventloop.Task) { k.surveyRoute(task, route) })
		}
	}
	// Another call may replace an entry during the wait.
	awaited := maps.Clone(s.routes)
	for slices.ContainsFunc(routes, func(route keyspace.Route) bool {
		return awaited[route].isRunning() && s.routes[route] == awaited[route]
	}) {
		if k.Loop.GetTime()-startTime >= maxSurveyWait || !s.progress.Wait(task, surveyTimeout) {
			break
		}
	}
	return slices.DeleteFunc(routes, func(route keyspace.Route) bool { return awaited[route] != nil && !awaited[route].isRunning() })
}

func (k *KeySurveyor) surveyRoute(task *eventloop.Task, route keyspace.Route) {
	s := &k.survey
	defer s.progress.Broadcast()
	counts, isComplete := k.countTypes(task, k.newKeyScan(task, route.Span))
	if !isComplete {
		delete(s.routes, route)
		return
	}
	s.counts = slices.DeleteFunc(s.counts, func(count TypeCount) bool { return count.Span.Overlaps(route.Span) })
	remainingBytes := maxNamedBytes
	for _, count := range s.counts {
		remainingBytes -= count.getSize()
	}
	// A route inside one type always names it.
	s.counts = append(s.counts, limitCounts(counts, max(remainingBytes, MaxTypePrefixBytes), route.Span)...)
	slices.SortFunc(s.counts, func(a, b TypeCount) int { return cmp.Compare(a.Span.Start, b.Span.Start) })
	s.routes[route].expiryTime = k.Loop.GetTime() + surveyLifetime
}

// RepeatSurveys learns the types of each shard before it fails, for status and metrics to name them.
func (k *KeySurveyor) RepeatSurveys(task *eventloop.Task) {
	for {
		task.Sleep(surveyInterval)
		if state := k.View.GetState(); len(state.Routing) > 0 && !state.IsIngesting {
			k.SurveyTypes(task)
		}
	}
}

// countTypes reads the keys of the request's span in pages. It counts the rest of the type in which a page
// ends without reading it.
func (k *KeySurveyor) countTypes(task *eventloop.Task, request wire.ScanRequest) (counts []TypeCount, isComplete bool) {
	const pageKeyCount = 500
	layout, whole := k.View.GetState().GetLayout(), request.Span
	for request.Limit = pageKeyCount; !request.Span.IsEmpty(); k.survey.progress.Broadcast() {
		page, scanned := k.Shards.Scan(task, request)
		if page.Status != wire.StatusOK || scanned != request.Span {
			return nil, false
		}
		for _, keyValue := range page.KeyValues {
			counts = addKeyToCounts(counts, keyValue.Key, layout, whole)
		}
		if !page.HasMore {
			break
		}
		request.Span.Start = page.GetNextKey()
		if last := len(counts) - 1; last >= 0 && !counts[last].IsOther && counts[last].Span.ContainsKey(request.Span.Start) {
			rest := counts[last].Span.Intersect(request.Span)
			counted, scanned := k.Shards.Scan(task, wire.ScanRequest{Span: rest, Revision: request.Revision, WithCount: true})
			if counted.Status != wire.StatusOK || scanned != rest {
				return nil, false
			}
			counts[last].KeyCount += counted.Count
			request.Span.Start = rest.End
		}
		counts = limitCounts(counts, maxNamedBytes, whole)
	}
	return counts, true
}

// addKeyToCounts counts key, which is in whole and above all keys counted so far.
func addKeyToCounts(counts []TypeCount, key string, layout keyspace.Layout, whole keyspace.Span) []TypeCount {
	if last := len(counts) - 1; last >= 0 && !counts[last].IsOther && counts[last].Span.ContainsKey(key) {
		counts[last].KeyCount++
	} else if prefix := layout.ParseScope(key).Type; prefix != "" {
		counts = append(counts, TypeCount{Span: keyspace.NewPrefixSpan(strings.Clone(prefix)).Intersect(whole), KeyCount: 1})
	}
	return counts
}
