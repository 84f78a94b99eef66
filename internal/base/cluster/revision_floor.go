package cluster

import (
	"fmt"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/domain"
)

// A cluster that replaces another must continue above every revision that clients hold. Its data may be older than
// any number of such replacements, so only the wall clock can order them. Let T(t) be ComputeClockRevision(t).
//
// Invariant: no cluster serves a revision above T(now), by the clock that selected its floor.
//
//   - A new cluster starts at revision 1, far below T.
//   - A restore, an import, a catalog recovery and a load into etcd start at the result of SelectFloor, and serve it
//     FloorDelay later. Clients have left the predecessor before the selection, so the floor is above its revisions
//     if the two clocks differ by at most ClockTolerance.
//   - The catalog leader then raises the ceiling no faster than T grows, by its monotonic clock.
//
// Nothing within one cluster depends on this: a wrong clock can only misorder it against another cluster.
const (
	// ClockTolerance is the largest difference between two correct clocks.
	ClockTolerance = 5 * time.Second
	// FloorDelay also covers the first step of the ceiling above the floor, to which a restarted coordinator skips.
	FloorDelay = ClockTolerance + 250*time.Millisecond
	// RevisionInterval is the time in which T grows by one. At 8 revisions for each write, that permits 1.25 million
	// writes per second.
	RevisionInterval = 100 * time.Nanosecond
	// MaxFloor is T in the year 2053. It leaves a cluster ten months at the highest write rate.
	MaxFloor = MaxRevision - 1<<48
)

var revisionEpoch = time.Date(2026, time.January, 1, 0, 0, 0, 0, time.UTC)

// NeedsFloor reports whether s is a recovered catalog that has not served yet. Another cluster may have served since
// its plan was made, so its leader selects the floor again, and the first epoch expires all earlier revisions.
func (s *State) NeedsFloor() bool { return s.Sequencer.Epoch == 0 && s.HistoryFloor > 0 }

// ComputeClockRevision returns the revision that no cluster exceeds until now.
func ComputeClockRevision(now time.Time) domain.Revision {
	return CountRevisions(max(now.Sub(revisionEpoch), 0))
}

// CountRevisions returns the growth of ComputeClockRevision during duration.
func CountRevisions(duration time.Duration) domain.Revision {
	return domain.Revision(duration / RevisionInterval)
}

// ClockReading is the time of another machine.
type ClockReading struct {
	// Source is a noun phrase, such as "the gateway's clock".
	Source string
	Time   time.Time
	// MaxAge bounds the time since the reading. Zero means that the reading may have any age.
	MaxAge time.Duration
}

// CheckClock returns an error if now, which was read later than r, contradicts r.
func (r ClockReading) CheckClock(now time.Time) error {
	if age := now.Sub(r.Time); age < -ClockTolerance || (r.MaxAge > 0 && age > r.MaxAge+ClockTolerance) {
		return fmt.Errorf("this machine's clock shows %s, but %s shows %s", now.UTC().Format(time.RFC3339), r.Source, r.Time.UTC().Format(time.RFC3339))
	}
	return nil
}

// FloorEvidence is what a command knows about the clusters that it replaces.
type FloorEvidence struct {
	// DataRevision is the highest revision or ceiling in the data.
	DataRevision domain.Revision
	// MinRevision, unless zero, is the operator's statement that no client has seen a higher revision.
	// It replaces the checks of the clock.
	MinRevision domain.Revision
	Readings    []ClockReading
}

// CheckClock returns an error if the evidence shows that now cannot order the clusters.
func (e FloorEvidence) CheckClock(now time.Time) error {
	if now.Before(revisionEpoch) {
		return fmt.Errorf("this machine's clock shows %s, which is before the first release of kshard", now.UTC().Format(time.RFC3339))
	}
	for _, reading := range e.Readings {
		if err := reading.CheckClock(now); err != nil {
			return err
		}
	}
	if limit := ComputeClockRevision(now.Add(FloorDelay)); e.DataRevision >= limit {
		return fmt.Errorf("the data has reached revision %d, but this machine's clock (%s) permits only %d; "+
			"the clock is behind, or the data's cluster was started ahead of it", e.DataRevision, now.UTC().Format(time.RFC3339), limit)
	}
	return nil
}

// SelectFloor returns the revision above which a replacing cluster continues. It may serve from FloorDelay after now.
func SelectFloor(evidence FloorEvidence, now time.Time) (domain.Revision, error) {
	// The limit catches a mistyped number, which would use up the range of later restores.
	limit := max(MaxRevision/4, 2*evidence.DataRevision, ComputeClockRevision(now.AddDate(1, 0, 0)))
	if evidence.MinRevision < 0 || evidence.MinRevision > limit {
		return 0, fmt.Errorf("--min-revision is %d, outside the range 0 to %d", evidence.MinRevision, limit)
	}
	if err := evidence.CheckClock(now); err != nil && evidence.MinRevision == 0 {
		return 0, fmt.Errorf("%w\nNew revisions follow the clock. Correct the clocks, or pass a --min-revision that no resourceVersion of any client exceeds: "+
			"if the data's cluster was the last one, %d plus %d for each day that it has run since", err, evidence.DataRevision, CountRevisions(24*time.Hour))
	}
	// A watch resumes at the revision after the last one that its client has seen, and that must be compacted too.
	floor := max(ComputeClockRevision(now.Add(FloorDelay)), min(max(evidence.DataRevision, evidence.MinRevision), MaxRevision)+2)
	if floor > MaxFloor {
		return 0, fmt.Errorf("the cluster would continue at revision %d, above the limit %d; check --min-revision and this machine's clock", floor, MaxFloor)
	}
	return floor, nil
}
