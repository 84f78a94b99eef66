package migration

import (
	"cmp"
	"context"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/domain"
)

// apiServerRetention is the history that kube-apiserver keeps by default.
const apiServerRetention = 5 * time.Minute

// revisionSample states that the import had reached revision at time.
type revisionSample struct {
	time     time.Time
	revision domain.Revision
}

// limitHistory discards the history that the cluster would not retain if the API servers used it. The copy must be complete.
func (i *importer) limitHistory(ctx context.Context) error {
	settings := i.targetState.Settings
	retention := max(settings.MinRetention, min(cmp.Or(settings.MaxHistoryAge, apiServerRetention), apiServerRetention))
	isDue := len(i.samples) == 0 || time.Since(i.samples[len(i.samples)-1].time) >= max(retention/10, time.Second)
	if !isDue {
		return nil
	}
	var floor domain.Revision
	for ; len(i.samples) > 0 && time.Since(i.samples[0].time) >= retention; i.samples = i.samples[1:] {
		floor = i.samples[0].revision
	}
	i.samples = append(i.samples, revisionSample{time.Now(), i.revision})
	// Finish keeps history only if its floor is above the compaction revision.
	if floor-1 <= i.discardedRevision {
		return nil
	}
	if err := i.refreshTargetState(ctx); err != nil || i.targetState.Settings != settings {
		return err
	}
	i.historyFloor, i.discardedRevision = max(i.historyFloor, floor), floor-1
	return i.ingest.DiscardHistory(ctx, i.discardedRevision)
}
