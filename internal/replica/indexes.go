package replica

import (
	"slices"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/storage/mvcc"
	"github.com/rovana-cloud/kshard/internal/storage/objectindex"
)

const (
	// A step of a backfill or a purge covers up to indexStepKeyCount keys, and no more than fit in a page.
	indexStepKeyCount = 1024
	// purgedEntryBytes is the size at which an entry counts toward a page.
	purgedEntryBytes = 64
	// indexDelayFactor times the duration of a step passes before the next one, unless the node is idle.
	indexDelayFactor = 3
)

// setIndexesCommand makes the shard's indexes those of one version of the catalog.
type setIndexesCommand struct{ objectindex.Definitions }

func (*setIndexesCommand) getKind() uint8 { return kindSetIndexes }

func (m *setIndexesCommand) apply(_ *applier, writer *mvcc.Writer, _ *applyResult) error {
	return writer.SetIndexes(&m.Definitions)
}

type backfillCommand struct{ objectindex.BackfillStep }

func (*backfillCommand) getKind() uint8 { return kindBackfill }

func (m *backfillCommand) apply(_ *applier, writer *mvcc.Writer, _ *applyResult) error {
	return writer.BackfillIndex(&m.BackfillStep)
}

// purgeIndexCommand is one step of the removal of a cleared span from an index.
type purgeIndexCommand struct{ Limit int }

// Code implements codec.Coder.
func (m *purgeIndexCommand) Code(c *codec.Codec) {
	c.RequireVersion(codec.Version6, true)
	codec.CodeInt(c, &m.Limit)
}

func (*purgeIndexCommand) getKind() uint8 { return kindPurgeIndex }

func (m *purgeIndexCommand) apply(_ *applier, writer *mvcc.Writer, _ *applyResult) error {
	return writer.PurgeIndexes(m.Limit)
}

// runIndexer proposes one entry at a time until the indexes follow the catalog, are complete and are purged. All
// progress is in the log, so the next leader continues it.
func (l *leader) runIndexer(task *eventloop.Task) {
	for {
		startTime := l.loop.GetTime()
		step := l.createIndexStep(task)
		// The seal of an ingest needs a log without unapplied entries.
		isApplied := step != nil && !l.isIngesting() && eventloop.Await(task, func(resolve func(bool)) {
			if !l.proposals.propose(step, func(result *applyResult) { resolve(result != nil) }) {
				resolve(false)
			}
		})
		if !isApplied {
			task.Sleep(tickInterval)
		} else if l.service.requests.isBusy() {
			task.Sleep(min(indexDelayFactor*(l.loop.GetTime()-startTime), time.Second))
		}
	}
}

// createIndexStep returns nil if there is no work, or none that is possible now.
func (l *leader) createIndexStep(task *eventloop.Task) command {
	catalog, stored := l.service.view.GetState(), l.store.GetIndexState()
	// A node that has just started has an empty catalog, which is in no recent format version.
	if l.isIngesting() || catalog.GetFormatVersion() < codec.Version6 || !l.loop.IsVersionActive(codec.Version6) {
		return nil
	}
	definitions := objectindex.Definitions{ClusterID: catalog.ClusterID, CatalogVersion: catalog.Version, Indexes: catalog.ListIndexes()}
	if stored.NeedsDefinitions(&definitions) {
		return &setIndexesCommand{definitions}
	}
	if l.group.ShouldDelayBackgroundWork() {
		return nil
	}
	// A backfill leaves the disk's reserve to the writes that a nearly full shard still accepts.
	if position := slices.IndexFunc(stored.Indexes, func(index objectindex.Index) bool { return !index.IsComplete() }); position >= 0 && !l.group.IsNearFull() {
		if step := l.readBackfillStep(task, &stored.Indexes[position]); step != nil {
			return &backfillCommand{*step}
		}
	}
	if stored.NeedsPurge() {
		return &purgeIndexCommand{Limit: int(min(indexStepKeyCount, l.clampPageBytes(0)/purgedEntryBytes+1))}
	}
	return nil
}

// readBackfillStep returns nil if the read fails, or if a value awaits a repair that is possible.
func (l *leader) readBackfillStep(task *eventloop.Task, index *objectindex.Index) *objectindex.BackfillStep {
	request := &wire.ScanRequest{Span: index.GetBackfillSpan(), Revision: cluster.MaxRevision, Limit: indexStepKeyCount, MaxBytes: l.clampPageBytes(0)}
	var step *objectindex.BackfillStep
	canSkipValues, hasAlteredValue := l.loop.IsVersionActive(codec.Version7), false
	verifyOrSkipValue := func(version *domain.KeyValue) bool {
		if l.applier.verifier.verifyVersion(version) {
			return true
		}
		version.Value, hasAlteredValue = nil, true
		return canSkipValues && l.applier.verifier.repairer.IsRecordLost(mvcc.EncodeRecordKey(version))
	}
	isValid := eventloop.Await(task, func(resolve func(bool)) {
		l.readInBackground(func() error {
			page, err := l.store.Scan(request)
			if err == nil && wire.VerifyVersions(page, verifyOrSkipValue) {
				step = index.NewBackfillStep(page)
				step.HasAlteredValue = hasAlteredValue
			}
			return err
		}, resolve)
	})
	if !isValid || l.group.IsDisputed() {
		return nil
	}
	return step
}

// describeIndexes runs in the background.
func (r *replica) describeIndexes() (described []wire.IndexUsage, err error) {
	for _, index := range r.store.GetIndexState().Indexes {
		usage := wire.IndexUsage{Definition: index.Definition, IsComplete: index.IsComplete()}
		if !usage.IsComplete {
			remaining, err := r.store.Scan(&wire.ScanRequest{Span: index.GetBackfillSpan(), Revision: cluster.MaxRevision, WithCount: true})
			if err != nil {
				return nil, err
			}
			usage.RemainingKeyCount = remaining.Count
		}
		described = append(described, usage)
	}
	return described, nil
}
