package continuous

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/admin"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/tools/archive"
	"github.com/rovana-cloud/kshard/internal/tools/backup"
	"github.com/rovana-cloud/kshard/internal/tools/encryption"
	"github.com/rovana-cloud/kshard/internal/tools/export"
	"github.com/rovana-cloud/kshard/internal/tools/paging"
)

const (
	checkInterval = 10 * time.Minute
	// A base is due once the changes since the last one are changeRatio times its size, and at least minChangeBytes.
	// That bounds the work of a restore.
	changeRatio, minChangeBytes = 2, 1 << 30
	// maxBaseRetryDelay limits the delay that doubles with each failure in a row.
	maxBaseRetryDelay = time.Minute
	// maxStopFailureCount is the number of failed bases or checks at which a stop fails.
	maxStopFailureCount = 3
	// minStallTimeout is the time without a segment after which the maintainer prunes. It doubles with each repetition.
	minStallTimeout = 3 * time.Second
)

// maintainer keeps the archive restorable and bounded.
type maintainer struct {
	*session
	// checkTime is that of the last check of the chain, which had checkedKey. hasCheckedForStop is set if it followed the stop.
	checkTime         time.Time
	checkedKey        *encryption.Key
	hasCheckedForStop bool
}

// run returns nil once the changes through the stop revision are restorable.
func (m *maintainer) run(ctx context.Context) error {
	for delay, stallTimeout, stopFailureCount := retryDelay, minStallTimeout, 0; ; {
		select {
		case <-m.progress.published:
			stallTimeout = minStallTimeout
		case <-time.After(stallTimeout):
			m.pruneArchive(ctx)
			stallTimeout = min(2*stallTimeout, checkInterval)
			continue
		case <-ctx.Done():
			return context.Cause(ctx)
		}
		stopRevision := m.sampler.getStopRevision()
		switch err := m.maintainArchive(ctx, stopRevision > 0); {
		case err == nil && stopRevision > 0 && m.verifier.point.Revision >= stopRevision:
			return nil
		case err == nil || errors.Is(err, admin.ErrRevisionRefused):
			delay = retryDelay
		case stopRevision > 0 && stopFailureCount+1 == maxStopFailureCount:
			return err
		case ctx.Err() == nil:
			if stopRevision > 0 {
				delay, stopFailureCount = retryDelay, stopFailureCount+1
			}
			m.ReportMessage("warning: %v; retrying in %v", err, delay)
			m.pruneArchive(ctx)
			// The next segment paces the attempts of a stop.
			select {
			case <-time.After(delay):
			case <-m.stopContext.Done():
			case <-ctx.Done():
			}
			delay = min(2*delay, maxBaseRetryDelay)
		}
	}
}

func (m *maintainer) maintainArchive(ctx context.Context, isStopping bool) error {
	// A stop does not wait for work that its result does not need.
	optionalContext, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(m.stopContext, cancel)()
	needsCheck := m.progress.takeCheckRequest() || time.Since(m.checkTime) >= checkInterval || m.Archive.Key.GetCurrent() != m.checkedKey || isStopping != m.hasCheckedForStop
	if needsCheck {
		if err := m.checkChain(ctx, isStopping); err != nil {
			return err
		}
	}
	last, addedByteCount, needsBase := m.startBase(isStopping)
	if needsBase {
		baseContext := optionalContext
		if m.verifier.base.Sequence == 0 {
			baseContext = ctx
		}
		if err := m.takeBase(baseContext, last, addedByteCount); err != nil && baseContext.Err() == nil {
			return fmt.Errorf("take a base at revision %d: %w", last.Through, err)
		}
	}
	if err := m.verifier.verifySegments(ctx, m.progress); err != nil {
		return fmt.Errorf("read the segments back: %w", err)
	}
	if isStopping || (!needsBase && !needsCheck) {
		return nil
	}
	if m.pruneArchive(optionalContext); needsCheck {
		if _, err := m.Archive.CheckHistory(optionalContext, last); err != nil && optionalContext.Err() == nil {
			m.ReportMessage("warning: check the objects within --retention: %v", err)
		}
	}
	return nil
}

func (m *maintainer) checkChain(ctx context.Context, isStopping bool) (err error) {
	m.checkTime = time.Time{}
	if m.checkedKey, err = m.Archive.Key.Reload(); err != nil {
		m.ReportMessage("warning: --encryption-key: %v; using the keys that the file had before", err)
	}
	written, err := m.verifier.checkChain(ctx, m.progress)
	if err != nil {
		return fmt.Errorf("check the backup: %w", err)
	} else if written {
		export.RecordBackup(ctx, m.cluster, m.verifier.base.Time, m.ReportMessage)
	}
	m.checkTime, m.hasCheckedForStop = time.Now(), isStopping
	return nil
}

// startBase reports whether a base at last is due and possible, and then holds its history.
func (m *maintainer) startBase(isStopping bool) (last archive.Header, addedByteCount int64, needsBase bool) {
	p, base := m.progress, m.verifier.base
	p.update(func() {
		last, addedByteCount = p.last, p.addedByteCount
		isDue := base.Sequence < last.StartSequence ||
			(!isStopping && (time.Since(base.Time) >= m.BaseInterval || addedByteCount >= max(changeRatio*p.baseByteCount, minChangeBytes)))
		// A base needs the time of its revision, for its TTLs.
		isPossible := last.IsRestorable() && last.GetLastMark().Revision == last.Through && last.Sequence > max(base.Sequence, m.verifier.rejectedSequence)
		if needsBase = isDue && isPossible; needsBase {
			p.runningRevision = last.Through
		}
	})
	return last, addedByteCount, needsBase
}

// takeBase asks the archive for the result, since an upload may succeed without a reply.
func (m *maintainer) takeBase(ctx context.Context, last archive.Header, addedByteCount int64) error {
	defer m.progress.update(func() { m.progress.runningRevision = 0 })
	if _, err := m.verifier.getArchive().ReadSegment(ctx, last.Sequence); errors.Is(err, encryption.ErrKeyMismatch) {
		return nil // The segment precedes a rotation. A later one gets the base.
	}
	m.verifier.uploads[last.Sequence] = baseUpload{time.Now(), addedByteCount}
	writeErr := m.writeBase(ctx, last)
	err := m.checkChain(ctx, m.hasCheckedForStop)
	if m.verifier.base.Sequence == last.Sequence {
		return nil
	}
	m.progress.requestCheck() // The server may still complete the upload.
	return cmp.Or(writeErr, err, errors.New("a restore could not use it"))
}

// pruneArchive also follows each kind of failed write, since the location may be full. Its own failure holds up nothing.
func (o *Options) pruneArchive(ctx context.Context) {
	if err := o.Archive.Prune(ctx, time.Now().Add(-o.Retention)); err != nil && ctx.Err() == nil {
		o.ReportMessage("warning: delete the objects outside --retention: %v", err)
	}
}

func (m *maintainer) writeBase(ctx context.Context, last archive.Header) error {
	c, err := m.Connect(ctx)
	if err != nil {
		return err
	}
	defer c.Close()
	manifest := backup.Manifest{
		ClusterID: last.ClusterID, KeyPrefix: c.State.KeyPrefix, Revision: last.Through, Ceiling: last.Ceiling, StartTime: last.GetLastMark().Time, Indexes: last.Indexes,
	}
	var newest archive.ChangeID
	defer m.progress.update(func() { m.progress.baseVersion, m.progress.baseStartSequence = newest, last.StartSequence })
	pages := export.ReadSnapshot(ctx, c, manifest, manifest.StartTime, m.MaxBaseByteRate)
	return m.Archive.WriteBase(ctx, last.Sequence, manifest, paging.ObservePages(pages, func(page []domain.KeyValue) {
		newest = identifyNewestVersion(page, newest)
	}))
}
