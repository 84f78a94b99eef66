package main

import (
	"fmt"
	"os"
	"slices"
	"sort"
	"strings"
	"time"
)

// Outage is an interval without a liveness promise for Gateway, or for all gateways if that is 0.
// With eventsOutage as Gateway, it covers only the requests that include Events.
type Outage struct {
	StartTime, EndTime float64
	Gateway            int
}

const eventsOutage = -1

var (
	processStartTime = time.Now()
	faultEndTime     float64
	outages          []Outage
	compactions      []Timing // Acknowledged Compact calls.
)

func getTime() float64 { return time.Since(processStartTime).Seconds() }

func addRoundTrips(duration time.Duration, count float64) time.Duration {
	return duration + time.Duration(count**roundTrip*1e9)
}

// getStallLimit returns the seconds that LV1 allows.
func getStallLimit() float64 { return 10 + 20**roundTrip }

func getEndpoint(gateway int) string { return fmt.Sprintf("10.9.0.%d:2379", 100+gateway) }

func requireNoError(err error, operation string) {
	if err != nil {
		fmt.Println(operation, "failed:", err)
		os.Exit(2)
	}
}

// loadOutages reads the lines "START END GATEWAY" that the fault injector has written, in Unix seconds.
func loadOutages() {
	content, _ := os.ReadFile("outages.txt")
	offset := float64(processStartTime.UnixNano()) / 1e9
	for line := range strings.Lines(string(content)) {
		var outage Outage
		_, err := fmt.Sscan(line, &outage.StartTime, &outage.EndTime, &outage.Gateway)
		requireNoError(err, "parse outages.txt")
		outages = append(outages, Outage{outage.StartTime - offset, outage.EndTime - offset, outage.Gateway})
	}
}

// getUnexcusedDuration returns the longest part of [startTime, endTime] without an Outage for gateway and span.
func getUnexcusedDuration(startTime, endTime float64, gateway int, span Span) (longest float64) {
	partStartTime := startTime
	for now := startTime; now < endTime; now += 0.05 {
		if slices.ContainsFunc(outages, func(o Outage) bool {
			return o.StartTime <= now && now <= o.EndTime && (o.Gateway == 0 || o.Gateway == gateway ||
				o.Gateway == eventsOutage && span.overlapsSpan(getPrefixSpan("/registry/events/")))
		}) {
			partStartTime = now
		}
		longest = max(longest, now-partStartTime)
	}
	return longest
}

// getAcknowledgedCompaction returns the highest revision of the Compact calls that returned before startTime.
// It returns 0 in a run with faults before format version 5, where a gateway may learn of a compaction late.
func (c *Checker) getAcknowledgedCompaction(startTime float64) (revision int64) {
	c.runLocked(func() {
		for _, compaction := range compactions {
			if !*hasRetention && (!*hasFaults || !*hasOldFormat) && compaction.EndTime < startTime {
				revision = max(revision, compaction.Revision)
			}
		}
	})
	return revision
}

// getCompactionBound returns the highest compaction revision that the Compact calls and -checked-retention allow now.
func getCompactionBound() int64 {
	bound, minTime := compactRevision.Load(), getTime()-checkedRetention.Seconds()
	checker.runLocked(func() {
		recent := checker.timings[sort.Search(len(checker.timings), func(i int) bool { return checker.timings[i].EndTime >= minTime }):]
		if index := slices.IndexFunc(recent, func(timing Timing) bool { return timing.StartTime >= minTime }); index >= 0 {
			bound = min(bound, recent[index].Revision)
		}
	})
	return bound
}

func (c *Checker) checkCompactedRead(r *Read) {
	if revision := c.getAcknowledgedCompaction(r.StartTime); r.SnapshotRevision < revision {
		c.reportViolation("AP7-compacted-read", "%v %+v was served at revision %d after Compact(%d)", r.Span, r.Timing, r.SnapshotRevision, revision)
	}
}

func (c *Checker) checkCompactedDelivery(d *Delivery) {
	if revision := c.getAcknowledgedCompaction(d.Watch.CreationTime); d.Events[0].Current.Mod < revision {
		c.reportViolation("P3-compacted-watch", "%+v got %v after Compact(%d)", *d.Watch, d.Events[0].Current, revision)
	}
}

// checkExpiryDelay checks that version, which was written at writeTime and still present at presentTime, expired in time.
func (c *Checker) checkExpiryDelay(version Version, writeTime, ttl, presentTime float64) {
	delay, limit := getUnexcusedDuration(writeTime, presentTime, 0, Span{Start: version.Key})-ttl, 3.0
	if *hasFaults {
		limit = 5 + getStallLimit()
	}
	c.counts["max expiry delay ms"] = max(c.counts["max expiry delay ms"], int(delay*1000))
	if delay > limit {
		c.reportViolation("LE4-late-expiry", "%v was due at %.1f and present at %.1f", version, writeTime+ttl, presentTime)
	}
}
