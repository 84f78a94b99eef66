package controller

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/admin"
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
	// which each takes typeCountOverhead besides its name. The remaining keys count as otherTypeName.
	maxNamedBytes, typeCountOverhead = 1 << 20, 64
	// maxTypePrefixBytes is above the prefix of any type of Kubernetes.
	maxTypePrefixBytes = 1024
	otherTypeName      = "(other)"
)

// typeCount is the number of keys of one type in one span.
type typeCount struct {
	// span lies inside the type's span, and had one owner when it was counted.
	span     keyspace.Span
	keyCount int64
	// isOther marks the sum of the types in span that have no count of their own.
	isOther bool
}

func (c typeCount) getSize() int { return len(c.span.Start) + typeCountOverhead }

// limitCounts replaces the counts of whole that exceed maxBytes or maxTypePrefixBytes by their sum, which comes first.
func limitCounts(counts []typeCount, maxBytes int, whole keyspace.Span) []typeCount {
	limited := []typeCount{{span: whole, isOther: true}}
	for _, count := range counts {
		if count.isOther || count.getSize() > min(maxBytes, maxTypePrefixBytes) {
			limited[0].keyCount += count.keyCount
		} else {
			limited, maxBytes = append(limited, count), maxBytes-count.getSize()
		}
	}
	return slices.DeleteFunc(limited, func(count typeCount) bool { return count.keyCount == 0 })
}

// typeSurvey lists the types that have keys. Each route is counted by a task that outlives the status call
// that started it, so any number of types is counted eventually.
type typeSurvey struct {
	// counts is sorted. It keeps the earlier results for spans that could not be scanned.
	counts []typeCount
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

func (k *keySurveyor) getTypeCounts() []typeCount { return k.survey.counts }

// surveyTypes refreshes k.survey unless that is recent. It returns the routes without current counts.
func (k *keySurveyor) surveyTypes(task *eventloop.Task) []keyspace.Route {
	s, state, startTime := &k.survey, k.View.GetState(), k.loop.GetTime()
	if s.routes == nil {
		s.routes = map[keyspace.Route]*routeSurvey{}
	}
	maps.DeleteFunc(s.routes, func(_ keyspace.Route, known *routeSurvey) bool {
		return !known.isRunning() && known.expiryTime <= startTime
	})
	routes := state.Routing.Partition(keyspace.NewPrefixSpan(state.GetLayout().Prefix + "/"))
	for _, route := range routes {
		if s.routes[route] == nil && !k.groups.observeShard(route.Shard).isUnreachable {
			s.routes[route] = &routeSurvey{}
			k.loop.StartTask(func(task *eventloop.Task) { k.surveyRoute(task, route) })
		}
	}
	// Another call may replace an entry during the wait.
	awaited := maps.Clone(s.routes)
	for slices.ContainsFunc(routes, func(route keyspace.Route) bool {
		return awaited[route].isRunning() && s.routes[route] == awaited[route]
	}) {
		if k.loop.GetTime()-startTime >= maxSurveyWait || !s.progress.Wait(task, surveyTimeout) {
			break
		}
	}
	return slices.DeleteFunc(routes, func(route keyspace.Route) bool { return awaited[route] != nil && !awaited[route].isRunning() })
}

func (k *keySurveyor) surveyRoute(task *eventloop.Task, route keyspace.Route) {
	s := &k.survey
	defer s.progress.Broadcast()
	counts, isComplete := k.countTypes(task, k.newKeyScan(task, route.Span))
	if !isComplete {
		delete(s.routes, route)
		return
	}
	s.counts = slices.DeleteFunc(s.counts, func(count typeCount) bool { return count.span.Overlaps(route.Span) })
	remainingBytes := maxNamedBytes
	for _, count := range s.counts {
		remainingBytes -= count.getSize()
	}
	// A route inside one type always names it.
	s.counts = append(s.counts, limitCounts(counts, max(remainingBytes, maxTypePrefixBytes), route.Span)...)
	slices.SortFunc(s.counts, func(a, b typeCount) int { return cmp.Compare(a.span.Start, b.span.Start) })
	s.routes[route].expiryTime = k.loop.GetTime() + surveyLifetime
}

// repeatSurveys learns the types of each shard before it fails, for status and metrics to name them.
func (k *keySurveyor) repeatSurveys(task *eventloop.Task) {
	for {
		task.Sleep(surveyInterval)
		if state := k.View.GetState(); len(state.Routing) > 0 && !state.IsIngesting {
			k.surveyTypes(task)
		}
	}
}

// countTypes reads the keys of the request's span in pages. It counts the rest of the type in which a page
// ends without reading it.
func (k *keySurveyor) countTypes(task *eventloop.Task, request wire.ScanRequest) (counts []typeCount, isComplete bool) {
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
		if last := len(counts) - 1; last >= 0 && !counts[last].isOther && counts[last].span.ContainsKey(request.Span.Start) {
			rest := counts[last].span.Intersect(request.Span)
			counted, scanned := k.Shards.Scan(task, wire.ScanRequest{Span: rest, Revision: request.Revision, WithCount: true})
			if counted.Status != wire.StatusOK || scanned != rest {
				return nil, false
			}
			counts[last].keyCount += counted.Count
			request.Span.Start = rest.End
		}
		counts = limitCounts(counts, maxNamedBytes, whole)
	}
	return counts, true
}

// addKeyToCounts counts key, which is in whole and above all keys counted so far.
func addKeyToCounts(counts []typeCount, key string, layout keyspace.Layout, whole keyspace.Span) []typeCount {
	if last := len(counts) - 1; last >= 0 && !counts[last].isOther && counts[last].span.ContainsKey(key) {
		counts[last].keyCount++
	} else if prefix := layout.ParseScope(key).Type; prefix != "" {
		counts = append(counts, typeCount{span: keyspace.NewPrefixSpan(strings.Clone(prefix)).Intersect(whole), keyCount: 1})
	}
	return counts
}

// markUncounted marks the parts of status that depend on the key counts of routes.
func markUncounted(status *admin.Status, routes []keyspace.Route) {
	status.UncountedSpans = routes
	for index := range status.Types {
		span := keyspace.NewPrefixSpan(status.Types[index].Prefix)
		status.Types[index].IsKeyCountStale = slices.ContainsFunc(routes, func(route keyspace.Route) bool { return route.Overlaps(span) })
	}
}
