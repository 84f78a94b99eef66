package workload

import (
	"time"

	"github.com/rovana-cloud/kshard/internal/bench/metrics"
)

// watchRecovery is the state of one watch's recovery from a disruption. Times are on the session's clock.
type watchRecovery struct {
	// histogram receives the duration of the recovery.
	histogram *metrics.Histogram
	// listedAt and list describe the last complete list, and createdAt the last created response.
	disruptedAt, listedAt, createdAt time.Duration
	list                             ListResult
	isExpired                        bool
}

// RecoveryReport describes one watch's recovery from a restart or a storm. The fields that end in Second are
// offsets from Report.StartTime.
type RecoveryReport struct {
	Type string `json:"type"`
	// Scope is "type", "namespace" or "object".
	Scope string `json:"scope"`
	// IsExpired is true if the store answered the watch with "compacted".
	IsExpired   bool    `json:"expired"`
	StartSecond float64 `json:"start_second"`
	// List is the last complete list, which ended at ListedSecond. A resumed watch has neither.
	List         ListResult `json:"list,omitzero"`
	ListedSecond float64    `json:"listed_second,omitempty"`
	// The replay lasts from CreatedSecond to CurrentSecond.
	CreatedSecond float64 `json:"created_second"`
	CurrentSecond float64 `json:"current_second"`
}

func (s *statistics) recordRecovery(bounds keyRange, recovery *watchRecovery, now time.Duration) {
	getSecond := func(instant time.Duration) float64 {
		return (instant - time.Duration(s.timelineStart.Load())).Seconds()
	}
	report := RecoveryReport{
		Type: bounds.Type.Name, Scope: "type", IsExpired: recovery.isExpired, List: recovery.list,
		StartSecond: getSecond(recovery.disruptedAt), CreatedSecond: getSecond(recovery.createdAt), CurrentSecond: getSecond(now),
	}
	if bounds.end == nil {
		report.Scope = "object"
	} else if bounds.Namespace != "" {
		report.Scope = "namespace"
	}
	if recovery.listedAt != 0 {
		report.ListedSecond = getSecond(recovery.listedAt)
	}
	duration := now - recovery.disruptedAt
	recovery.histogram.Record(duration)
	if recovery.isExpired {
		s.expiredRecovery.Record(duration)
	} else if recovery.listedAt == 0 {
		s.resumedRecovery.Record(duration)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.recoveries = append(s.recoveries, report)
}
