package migration

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/domain"
)

// errCutoverDelayed starts the message of each condition that postpones the cut-over.
var errCutoverDelayed = errors.New("waiting")

const quotaAdvice = "etcd has the alarm NOSPACE, under which a running API server cannot be detected; " +
	"free space and run `etcdctl alarm disarm`, or stop every API server and run the import with --quiet-period 0"

// sourceVersion changes whenever a comparison of the target with the source becomes outdated.
type sourceVersion struct {
	writeRevision   domain.Revision
	watchGeneration int64
}

func (i *importer) getSourceVersion() sourceVersion {
	return sourceVersion{i.lastWrite.ModRevision, i.source.watchGeneration.Load()}
}

// waitForCutover follows the source until the target provably equals it, and no client can write to it.
func (i *importer) waitForCutover(ctx context.Context) error {
	for noticeTime := (time.Time{}); ; {
		if err := i.followSource(ctx); err != nil {
			return err
		}
		if !i.IsCutoverRequested() {
			if i.fence != fenceAbsent {
				return errors.New("--cutover-file was removed during the cut-over")
			}
			if len(i.leasedKeys) > 0 {
				// A shard's clock stands still during an election, so the cut-over reads the stored deadlines again.
				i.leasedKeys, i.compared.writeRevision = nil, -1
			}
			continue
		}
		err := i.checkCutover(ctx)
		if !errors.Is(err, errCutoverDelayed) {
			return err
		}
		if time.Since(noticeTime) >= max(i.QuietPeriod, time.Second) {
			noticeTime = time.Now()
			i.reporter.ReportMessage("%v", err)
		}
	}
}

// followSource stores one batch of changes. It compares all objects again after an interruption of the watch.
func (i *importer) followSource(ctx context.Context) error {
	previous := i.revision
	if err := i.storeChanges(ctx); err != nil {
		return err
	}
	if i.revision > previous {
		i.reporter.ReportProgress(fmt.Sprintf("following, at revision %d", i.revision), i.followed)
	}
	if availability := i.monitor.getAvailability(); availability.isAvailable() && i.getSourceVersion().watchGeneration != i.compared.watchGeneration {
		i.reporter.ReportMessage("the watch of etcd was interrupted; verifying the copy again")
		if _, err := i.compareWithSource(ctx, false, func() bool { return false }); err != nil {
			return err
		}
	}
	return i.limitHistory(ctx)
}

// checkCutover returns nil if the cluster may open at i.revision, and errCutoverDelayed if a later call may succeed.
func (i *importer) checkCutover(ctx context.Context) error {
	// The comparison starts early in the quiet period, so that it adds to the outage only if it takes longer.
	const comparisonDelayDivisor = 5
	if err := i.checkQuietPeriod(i.QuietPeriod / comparisonDelayDivisor); err != nil {
		return err
	}
	if initial := i.getSourceVersion(); initial != i.compared {
		// Within one history, equal revisions imply equal values.
		if _, err := i.compareWithSource(ctx, true, func() bool { return i.getSourceVersion() != initial }); err != nil {
			return err
		}
		if err := i.correctDeadlines(ctx); err != nil {
			return err
		}
	}
	if err := i.checkQuietPeriod(i.QuietPeriod); err != nil {
		return err
	}
	if err := i.correctDeadlines(ctx); err != nil {
		return err
	}
	// The correction may have waited for a shard, and missed an outage or an election of etcd.
	if err := i.checkQuietPeriod(i.QuietPeriod); err != nil {
		return err
	}
	// Silence may also mean that the watch lags, and a running API server must not be fenced for that.
	if err := i.checkComparison(ctx); err != nil {
		return err
	}
	if err := i.activateFence(ctx); err != nil {
		return err
	}
	if err := i.checkComparison(ctx); err != nil {
		return err
	}
	if err := i.verifyFence(ctx); err != nil {
		return err
	}
	return i.checkLastCorrection()
}

// checkComparison catches up, and returns errCutoverDelayed if a client has written since the last comparison.
func (i *importer) checkComparison(ctx context.Context) error {
	err := i.catchUp(ctx)
	if err == nil && i.getSourceVersion() != i.compared {
		return i.newActiveWriterError()
	}
	return err
}

// checkQuietPeriod returns nil if clients could write to the source for period, and have not. It only spares
// a running API server the fence: no write depends on it.
func (i *importer) checkQuietPeriod(period time.Duration) error {
	if i.fence == fenceActive { // It may have provoked the NOSPACE alarm.
		period = 0
	}
	switch availability := i.monitor.getAvailability(); {
	case !availability.isAvailable():
		return fmt.Errorf("%w until etcd accepts writes, without which a running API server cannot be detected: %w",
			errCutoverDelayed, cmp.Or(i.monitor.getProbeErrors(), context.DeadlineExceeded))
	case period > 0 && availability.exceedsQuota:
		return fmt.Errorf("%w until etcd accepts writes: %s", errCutoverDelayed, quotaAdvice)
	case availability.probeTime.Sub(i.writeTime) < period:
		return i.newActiveWriterError()
	case period > 0 && availability.probeTime.Sub(availability.writableTime) < period:
		return fmt.Errorf("%w for %v after an outage of etcd, in which a running API server could not write",
			errCutoverDelayed, time.Until(availability.writableTime.Add(i.QuietPeriod)).Round(time.Second))
	}
	return nil
}

func (i *importer) newActiveWriterError() error {
	err := fmt.Errorf("%w until etcd has had no write for %v", errCutoverDelayed, i.QuietPeriod)
	if i.lastWrite.Key == "" {
		return err
	}
	return fmt.Errorf("%w; stop every API server (last write: key %q, revision %d)", err, i.lastWrite.Key, i.lastWrite.ModRevision)
}
