package workload

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rovana-cloud/kshard/internal/bench/dataset"
	"github.com/rovana-cloud/kshard/internal/bench/metrics"
)

type operation int

const (
	operationRead operation = iota
	operationWrite
	operationWatch
	operationList
	operationCount
	operationRelist
	operationFullList
	operationPage
	operationChurn
	operationCompact
	operationClientv3Read
	operationClientv3Write
	operationLimit
)

// clientv3Operations maps a point operation to the one that also counts its successes through clientv3.
var clientv3Operations = [...]operation{operationRead: operationClientv3Read, operationWrite: operationClientv3Write}

// The keys of Report.Operations.
const (
	Read           = "read"
	Write          = "write"
	WriteToWatcher = "write_to_watcher"
	List           = "list"
	Count          = "count"
	Relist         = "relist"
	FullList       = "full_list"
	FullListPage   = "full_list_page"
	NamespaceChurn = "namespace_churn"
	Compact        = "compact"
	Clientv3Read   = "clientv3_read"
	Clientv3Write  = "clientv3_write"
)

var operationNames = [operationLimit]string{
	Read, Write, WriteToWatcher, List, Count, Relist, FullList, FullListPage, NamespaceChurn, Compact, Clientv3Read, Clientv3Write,
}

const maxDistinctErrors = 50

type timelineCell struct {
	errorCount, maxLatency, maxErrorLatency atomic.Int64
}

// statistics collects measurements. Times are offsets from the session's epoch.
type statistics struct {
	// loadStart is written before the drivers start, and only they read it.
	loadStart time.Duration
	// An operation is measured if its intended send time is in [windowStart, windowEnd).
	timelineStart, windowStart, windowEnd atomic.Int64

	// successes is indexed by group. Flushing it completes latencies.
	successes   [][operationLimit]*metrics.Timeline
	latencies   [operationLimit]metrics.Histogram
	errorCounts [operationLimit]atomic.Int64
	onLatency   func(operation string, intendedOffset, latency time.Duration)
	onError     func(message string)

	schedulingLag, socketLag, restartRecovery, stormRecovery metrics.Histogram
	resumedRecovery, expiredRecovery                         metrics.Histogram

	conflictCount, deliveryCount, unknownCount, retryCount     atomic.Int64
	streamErrorCount, expiredCount, canceledCount, relistCount atomic.Int64

	groupNames []string
	typeGroups []int
	// timeline is indexed by second of completion, then by group.
	timeline [][][operationLimit]timelineCell

	mutex      sync.Mutex
	errors     map[string]int64
	recoveries []RecoveryReport
}

func newStatistics(config *Config, data *dataset.Dataset) *statistics {
	s := &statistics{groupNames: append([]string{"other"}, config.TimelineTypes...), errors: map[string]int64{}, onLatency: config.OnLatency, onError: config.OnError}
	for _, resource := range data.Types {
		s.typeGroups = append(s.typeGroups, slices.Index(config.TimelineTypes, resource.Name)+1)
	}
	s.successes = make([][operationLimit]*metrics.Timeline, len(s.groupNames))
	for group := range s.successes {
		for kind := range operationLimit {
			s.successes[group][kind] = metrics.NewTimeline(&s.latencies[kind])
		}
	}
	for range (config.Warmup+config.Duration+config.RequestTimeout)/time.Second + 1 {
		s.timeline = append(s.timeline, make([][operationLimit]timelineCell, len(s.groupNames)))
	}
	return s
}

func (s *statistics) startWindow(config *Config, now time.Duration) {
	s.loadStart = now
	s.timelineStart.Store(int64(now))
	s.windowStart.Store(int64(now + config.Warmup))
	s.windowEnd.Store(int64(now + config.Warmup + config.Duration))
}

func (s *statistics) isMeasured(instant time.Duration) bool {
	return int64(instant) >= s.windowStart.Load() && int64(instant) < s.windowEnd.Load()
}

func (s *statistics) recordOperation(kind operation, resource *dataset.Type, intended, now time.Duration, err error) {
	second := min(max(0, int((now-time.Duration(s.timelineStart.Load()))/time.Second)), len(s.timeline)-1)
	group, isMeasured := s.typeGroups[resource.Index], s.isMeasured(intended)
	cell := &s.timeline[second][group][kind]
	metrics.StoreMax(&cell.maxLatency, int64(now-intended))
	if err == nil {
		s.successes[group][kind].Record(second, now-intended, isMeasured)
	} else {
		cell.errorCount.Add(1)
		metrics.StoreMax(&cell.maxErrorLatency, int64(now-intended))
		s.recordError(operationNames[kind], err)
	}
	switch {
	case !isMeasured:
	case err == nil:
		if s.onLatency != nil {
			s.onLatency(operationNames[kind], intended-time.Duration(s.windowStart.Load()), now-intended)
		}
	default:
		s.errorCounts[kind].Add(1)
	}
}

func (s *statistics) recordError(source string, err error) {
	message := source + ": " + err.Error()
	if s.onError != nil {
		s.onError(message)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.errors[message] == 0 && len(s.errors) >= maxDistinctErrors {
		message = source + ": other errors"
	}
	s.errors[message]++
}
