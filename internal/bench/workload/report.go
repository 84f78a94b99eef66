package workload

import (
	"errors"
	"fmt"
	"maps"
	"time"

	"github.com/rovana-cloud/kshard/internal/bench/checker"
	"github.com/rovana-cloud/kshard/internal/bench/metrics"
)

// sloLimits holds the p99 limits in milliseconds.
var sloLimits = map[operation]float64{operationRead: 25, operationWrite: 50, operationWatch: 50}

// Errors that Report.Verify wraps.
var (
	ErrViolation  = errors.New("the history violates a promise")
	ErrIncomplete = errors.New("the check is incomplete")
)

// Report is the outcome of a run in one process. Unless a field says otherwise, it covers
// the operations whose intended send time was in the measured window.
type Report struct {
	// StartTime is when the load started, and the origin of Timeline.
	StartTime       time.Time `json:"start_time"`
	WarmupSeconds   float64   `json:"warmup_seconds"`
	MeasuredSeconds float64   `json:"measured_seconds"`
	ObjectCount     int64     `json:"objects"`
	ConnectionCount int       `json:"connections"`
	// Operations has an entry for each of Read, Write, WriteToWatcher and so on that occurred.
	Operations map[string]OperationReport `json:"operations"`
	// ConflictCount is the number of writes that were answered with a failed compare.
	ConflictCount int64 `json:"conflicts"`
	// UnknownWriteCount, ReadRetryCount and Errors cover the whole run.
	UnknownWriteCount int64            `json:"unknown_writes"`
	ReadRetryCount    int64            `json:"read_retries"`
	Errors            map[string]int64 `json:"errors"`
	Watches           WatchReport      `json:"watches"`
	FullLists         []ListResult     `json:"full_lists,omitempty"`
	Timeline          []TimelineEntry  `json:"timeline"`

	// SLOMet is true if no operation failed and each p99 is within its limit.
	SLOMet    bool     `json:"slo_met"`
	SLOMisses []string `json:"slo_misses,omitempty"`

	// GeneratorCores and ServerCores are CPU seconds per second of the measured window.
	GeneratorCores   float64         `json:"generator_cores"`
	ServerCores      float64         `json:"server_cores"`
	ServerCoresByPID map[int]float64 `json:"server_cores_by_pid,omitempty"`
	// SchedulingLag is the delay from the intended to the actual start of open-loop requests.
	SchedulingLag metrics.Latency `json:"scheduling_lag"`
	// SocketLag bounds the further time that a request waited for its write, or a response for its read.
	SocketLag metrics.Latency `json:"socket_lag"`

	Check        *checker.Result `json:"check"`
	CheckSeconds float64         `json:"check_seconds"`
	// Incomplete lists the final steps that failed, whose promises are therefore unchecked.
	Incomplete []string `json:"incomplete,omitempty"`
	// HistoryDirectory is empty if the history was deleted.
	HistoryDirectory string `json:"history_directory,omitempty"`
}

// OperationReport describes one kind of operation. Latency and Rate cover those that succeeded.
type OperationReport struct {
	metrics.Latency
	Rate       float64 `json:"per_second"`
	ErrorCount int64   `json:"errors"`
}

// WatchReport describes the watches. Only DeliveryRate is limited to the measured window.
type WatchReport struct {
	Count            int     `json:"count"`
	DeliveryRate     float64 `json:"deliveries_per_second"`
	StreamErrorCount int64   `json:"stream_errors"`
	CanceledCount    int64   `json:"canceled"`
	ExpiredCount     int64   `json:"expired"`
	RelistCount      int64   `json:"relists"`
	// RestartCatchUp is timed from the end of the downtime, and StormRecovery from the
	// start of the storm, until each watch reached the revision current at its resumption.
	RestartCatchUp metrics.Latency `json:"restart_catch_up"`
	StormRecovery  metrics.Latency `json:"storm_recovery"`
	// ResumedRecovery covers those of both that needed no list, and ExpiredRecovery those that the store
	// answered with "compacted". A rolling restart times each watch from the return of its API server.
	ResumedRecovery metrics.Latency `json:"resumed_recovery"`
	ExpiredRecovery metrics.Latency `json:"expired_recovery"`
	// Recoveries is in the order of completion.
	Recoveries []RecoveryReport `json:"recoveries,omitempty"`
}

// TimelineEntry covers the operations of one kind and type group that ended in one second.
// A stall shows as missing entries, then as a large MaxLatencyMS.
type TimelineEntry struct {
	Second       int     `json:"second"`
	Group        string  `json:"group"`
	Operation    string  `json:"operation"`
	SuccessCount int64   `json:"succeeded"`
	ErrorCount   int64   `json:"errors"`
	MaxLatencyMS float64 `json:"max_ms"`
	// MaxErrorLatencyMS is the longest time to a failure.
	MaxErrorLatencyMS float64 `json:"max_error_ms,omitempty"`
	// LatencyCounts has the number of successes for each latency in milliseconds, rounded up.
	LatencyCounts map[int64]int64 `json:"latency_counts,omitempty"`
}

// VerifyResult returns an error that wraps ErrViolation if result holds a violation.
func VerifyResult(result *checker.Result) error {
	if result.ViolationCount == 0 {
		return nil
	}
	return fmt.Errorf("%w: %v; first: %s", ErrViolation, result.ViolationCounts, result.Violations[0].Message)
}

// Verify returns an error that wraps ErrViolation or ErrIncomplete, or nil. It ignores the SLO.
func (r *Report) Verify() error {
	if err := VerifyResult(r.Check); err != nil || len(r.Incomplete) == 0 {
		return err
	}
	return fmt.Errorf("%w: %q", ErrIncomplete, r.Incomplete)
}

func (s *statistics) fillReport(report *Report) {
	for _, timelines := range s.successes {
		for _, timeline := range timelines {
			timeline.Flush()
		}
	}
	seconds := time.Duration(max(0, s.windowEnd.Load()-s.windowStart.Load())).Seconds()
	getRate := func(count int64) float64 { return float64(count) / max(seconds, 1e-9) }
	report.WarmupSeconds = time.Duration(s.windowStart.Load() - s.timelineStart.Load()).Seconds()
	report.MeasuredSeconds, report.Operations = seconds, map[string]OperationReport{}
	for kind := range operationLimit {
		latency, errorCount, name := s.latencies[kind].Summarize(), s.errorCounts[kind].Load(), operationNames[kind]
		if latency.Count+errorCount > 0 {
			report.Operations[name] = OperationReport{latency, getRate(latency.Count), errorCount}
		}
		if limit, hasLimit := sloLimits[kind]; hasLimit && latency.P99 > limit {
			report.SLOMisses = append(report.SLOMisses, fmt.Sprintf("%s p99 is %.1f ms, above %.0f ms", name, latency.P99, limit))
		}
		if errorCount > 0 {
			report.SLOMisses = append(report.SLOMisses, fmt.Sprintf("%d %s operations failed", errorCount, name))
		}
	}
	if len(report.Operations) == 0 {
		report.SLOMisses = append(report.SLOMisses, "no operation was measured")
	}
	report.SLOMisses = append(report.SLOMisses, report.Incomplete...)
	report.SLOMet, report.SchedulingLag = len(report.SLOMisses) == 0, s.schedulingLag.Summarize()
	report.SocketLag = s.socketLag.Summarize()
	report.ConflictCount, report.UnknownWriteCount, report.ReadRetryCount = s.conflictCount.Load(), s.unknownCount.Load(), s.retryCount.Load()
	report.Watches = WatchReport{
		Count: report.Watches.Count, DeliveryRate: getRate(s.deliveryCount.Load()), StreamErrorCount: s.streamErrorCount.Load(),
		CanceledCount: s.canceledCount.Load(), ExpiredCount: s.expiredCount.Load(), RelistCount: s.relistCount.Load(),
		RestartCatchUp: s.restartRecovery.Summarize(), StormRecovery: s.stormRecovery.Summarize(),
		ResumedRecovery: s.resumedRecovery.Summarize(), ExpiredRecovery: s.expiredRecovery.Summarize(),
	}
	report.Timeline = s.getTimeline()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	report.Errors, report.Watches.Recoveries = maps.Clone(s.errors), s.recoveries
}

func (s *statistics) getTimeline() (entries []TimelineEntry) {
	for second, groups := range s.timeline {
		for group := range groups {
			for kind := range operationLimit {
				cell := &groups[group][kind]
				entry := TimelineEntry{second, s.groupNames[group], operationNames[kind], 0, cell.errorCount.Load(),
					metrics.ConvertToMilliseconds(time.Duration(cell.maxLatency.Load())), metrics.ConvertToMilliseconds(time.Duration(cell.maxErrorLatency.Load())),
					s.successes[group][kind].GetCounts(second)}
				for _, count := range entry.LatencyCounts {
					entry.SuccessCount += count
				}
				if entry.SuccessCount+entry.ErrorCount > 0 {
					entries = append(entries, entry)
				}
			}
		}
	}
	return entries
}
