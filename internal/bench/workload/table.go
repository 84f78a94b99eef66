package workload

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/rovana-cloud/kshard/internal/bench/checker"
	"github.com/rovana-cloud/kshard/internal/bench/metrics"
)

// maxHealthyLagMS is the p99 lag above which the table shows a warning.
const maxHealthyLagMS = 5

// String formats the report, without its timeline, for a terminal.
func (r *Report) String() string {
	var text strings.Builder
	addLine := func(format string, arguments ...any) { text.WriteString(fmt.Sprintf(format, arguments...) + "\n") }
	addLine("%.1f s measured, %d objects, %d connections\n", r.MeasuredSeconds, r.ObjectCount, r.ConnectionCount)
	addLine("%-17s %10s %10s %7s %9s %9s %9s %9s", "operation", "count", "per second", "errors", "p50 ms", "p99 ms", "p99.9 ms", "max ms")
	for _, name := range operationNames {
		if row, exists := r.Operations[name]; exists {
			addLine("%-17s %10d %10.1f %7d %9.2f %9.2f %9.2f %9.2f", name, row.Count, row.Rate, row.ErrorCount, row.P50, row.P99, row.P999, row.Max)
		}
	}
	addLine("\nrequests:  %d conflicts, %d writes with unknown outcome, %d read retries", r.ConflictCount, r.UnknownWriteCount, r.ReadRetryCount)
	watches := r.Watches
	addLine("watches:   %d open, %.0f deliveries/s, %d stream errors, %d canceled, %d expired, %d relists",
		watches.Count, watches.DeliveryRate, watches.StreamErrorCount, watches.CanceledCount, watches.ExpiredCount, watches.RelistCount)
	addRecovery := func(label string, latency metrics.Latency) {
		if latency.Count > 0 {
			addLine("%-10s %d watches caught up: p50 %.0f ms, p99 %.0f ms, max %.0f ms", label, latency.Count, latency.P50, latency.P99, latency.Max)
		}
	}
	addRecovery("restart:", watches.RestartCatchUp)
	addRecovery("storm:", watches.StormRecovery)
	if watches.ExpiredRecovery.Count > 0 {
		addRecovery("resumed:", watches.ResumedRecovery)
		addRecovery("expired:", watches.ExpiredRecovery)
	}
	for _, list := range r.FullLists[:min(3, len(r.FullLists))] {
		addLine("full list: %d objects in %d pages, %.2f s; first page %.1f ms, last page %.1f ms",
			list.ObjectCount, list.PageCount, list.Seconds, list.FirstPageMS, list.LastPageMS)
	}
	addLine("generator: %.2f cores, scheduling lag p99 %.2f ms, max %.2f ms; socket lag p99 %.2f ms, max %.2f ms",
		r.GeneratorCores, r.SchedulingLag.P99, r.SchedulingLag.Max, r.SocketLag.P99, r.SocketLag.Max)
	if max(r.SchedulingLag.P99, r.SocketLag.P99) > maxHealthyLagMS {
		addLine("           the generator is short of CPU, and the latencies include its lag")
	}
	if len(r.ServerCoresByPID) > 0 {
		addLine("server:    %.2f cores in %d processes", r.ServerCores, len(r.ServerCoresByPID))
	}
	for _, message := range slices.Sorted(maps.Keys(r.Errors)) {
		addLine("error:     %d x %s", r.Errors[message], message)
	}
	if r.SLOMet {
		addLine("SLO:       met")
	} else {
		addLine("SLO:       missed: %s", strings.Join(r.SLOMisses, "; "))
	}
	if r.HistoryDirectory != "" {
		addLine("history:   %s", r.HistoryDirectory)
	}
	return text.String() + FormatResult(r.Check)
}

// FormatResult formats the outcome of a check for a terminal.
func FormatResult(result *checker.Result) string {
	text := fmt.Sprintf("check:     %d violations in %d records and %d range claims (%d claims skipped)\n",
		result.ViolationCount, result.RecordCount, result.ClaimCount, result.SkippedClaimCount)
	if result.MissingProcessCount > 0 {
		text += fmt.Sprintf("           range claims need the summaries of %d more processes: run `kshard-bench check`\n", result.MissingProcessCount)
	}
	for _, violation := range result.Violations {
		text += fmt.Sprintf("VIOLATION  %s: %s\n", violation.Rule, violation.Message)
	}
	return text
}
