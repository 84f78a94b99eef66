package continuous

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/admin"
	"github.com/rovana-cloud/kshard/internal/base/backoff"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/tools/archive"
	"github.com/rovana-cloud/kshard/internal/tools/backup"
	"github.com/rovana-cloud/kshard/internal/tools/export"
)

const (
	checkInterval = 10 * time.Minute
	// A base is due once the changes since the last one are changeRatio times its size, and at least minChangeBytes.
	// That bounds the work of a restore.
	changeRatio, minChangeBytes = 2, 1 << 30
	// maxBaseRetryDelay limits the delay that doubles with each failure in a row.
	maxBaseRetryDelay = time.Minute
	// minStallTimeout is the time without a segment after which the maintainer prunes. It doubles with each repetition.
	minStallTimeout = 3 * time.Second
)

// maintainer keeps the archive restorable and bounded.
type maintainer struct {
	Options
	progress  *progress
	checkTime time.Time
}

// run returns only when ctx ends.
func (m *maintainer) run(ctx context.Context) error {
	for delay, stallTimeout := retryDelay, minStallTimeout; ; {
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
		if err := m.maintainArchive(ctx); err == nil || errors.Is(err, admin.ErrRevisionRefused) {
			delay = retryDelay
		} else if ctx.Err() == nil {
			m.ReportMessage("warning: %v; retrying in %v", err, delay)
			m.pruneArchive(ctx)
			_ = backoff.Sleep(ctx, delay) // The loop checks ctx.
			delay = min(2*delay, maxBaseRetryDelay)
		}
	}
}

func (m *maintainer) maintainArchive(ctx context.Context) error {
	p := m.progress
	var last archive.Header
	var needsCheck, needsBase bool
	p.update(func() {
		last, needsCheck, p.isCheckRequested = p.last, p.isCheckRequested || time.Since(m.checkTime) >= checkInterval, false
	})
	if needsCheck {
		m.checkTime = time.Time{}
		if err := m.checkChain(ctx, last); err != nil {
			return fmt.Errorf("check the backup: %w", err)
		}
		m.checkTime = time.Now()
	}
	var addedByteCount int64
	p.update(func() {
		last, addedByteCount = p.last, p.addedByteCount
		isDue := p.base.Sequence == 0 || time.Since(p.base.Time) >= m.BaseInterval || addedByteCount >= max(changeRatio*p.baseByteCount, minChangeBytes)
		// A base needs the time of its revision, for its TTLs.
		if needsBase = isDue && last.IsRestorable() && last.GetLastMark().Revision == last.Through; needsBase {
			p.runningRevision = last.Through
		}
	})
	if needsBase {
		byteCount, err := m.writeBase(ctx, last)
		p.update(func() { p.runningRevision = 0 })
		if err != nil {
			return fmt.Errorf("take a base at revision %d: %w", last.Through, err)
		}
		p.update(func() { p.baseByteCount, p.addedByteCount = byteCount, p.addedByteCount-addedByteCount })
		p.setBase(archive.Base{Sequence: last.Sequence, Mark: last.GetLastMark()})
	}
	if needsBase || needsCheck {
		m.pruneArchive(ctx)
	}
	return nil
}

// pruneArchive also follows each kind of failed write, since the location may be full. Its own failure holds up nothing.
func (o *Options) pruneArchive(ctx context.Context) {
	if err := o.Archive.Prune(ctx, time.Now().Add(-o.Retention)); err != nil && ctx.Err() == nil {
		o.ReportMessage("warning: delete the objects outside --retention: %v", err)
	}
}

// checkChain finds the base from which the archive has all segments through last. It reads no more than their names.
func (m *maintainer) checkChain(ctx context.Context, last archive.Header) error {
	bases, err := m.Archive.ListBases(ctx)
	if err != nil {
		return err
	}
	bases = slices.DeleteFunc(bases, func(base archive.Base) bool {
		return base.Sequence < last.StartSequence || base.Sequence > last.Sequence
	})
	if len(bases) == 0 {
		m.progress.setBase(archive.Base{})
		return nil
	}
	base := bases[len(bases)-1]
	sequences, err := m.Archive.ListSegments(ctx, base.Sequence)
	if err == nil {
		_, err = m.Archive.CheckBase(ctx, base)
	}
	if err != nil && !archive.IsDamage(err) {
		return err
	}
	if count, _ := slices.BinarySearch(sequences, last.Sequence+1); err == nil && uint64(count) != last.Sequence-base.Sequence {
		err = fmt.Errorf("segments after revision %d are missing", base.Revision)
	}
	if err != nil {
		m.ReportMessage("warning: %v; taking a new base", err)
		base = archive.Base{}
	}
	m.progress.setBase(base)
	return nil
}

func (m *maintainer) writeBase(ctx context.Context, last archive.Header) (byteCount int64, err error) {
	c, err := m.Connect(ctx)
	if err != nil {
		return 0, err
	}
	defer c.Close()
	manifest := backup.Manifest{
		ClusterID: last.ClusterID, KeyPrefix: c.State.KeyPrefix, Revision: last.Through, Ceiling: last.Ceiling, StartTime: last.GetLastMark().Time, Indexes: last.Indexes,
	}
	objectCount, startTime := 0, time.Now()
	err = m.Archive.WriteBase(ctx, last.Sequence, manifest, func(yield func([]domain.KeyValue, error) bool) {
		for page, err := range export.ReadSnapshot(ctx, c, manifest, manifest.StartTime, m.MaxBaseByteRate) {
			if objectCount, byteCount = objectCount+len(page), byteCount+int64(archive.CountBytes(page)); !yield(page, err) {
				return
			}
		}
	})
	if err == nil {
		m.ReportMessage("saved a base of %d objects at revision %d in %.1f s", objectCount, manifest.Revision, time.Since(startTime).Seconds())
		export.RecordBackup(ctx, c, manifest.StartTime, m.ReportMessage)
	}
	return byteCount, err
}
