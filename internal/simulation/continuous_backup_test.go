package simulation

import (
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/rovana-cloud/kshard/internal/base/admin"
	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/gateway/ingest"
)

// runBackupSeeds skips the seeds whose cluster stays in an earlier format.
func runBackupSeeds(t *testing.T, body func(*lossyWorkload, *eventloop.Task)) {
	runLossySeeds(t, 8, func(w *lossyWorkload, task *eventloop.Task) {
		if w.getState().GetFormatVersion() >= codec.Version6 {
			body(w, task)
		}
	})
}

func (w *lossyWorkload) readRevision(task *eventloop.Task) domain.Revision {
	return w.requireDataCall(task, ingest.Request{Operation: ingest.ReadRevision}).Revision
}

// readAllChanges reads span in small pages, and returns them as one reply. Like the backup, it splits a span that has several owners.
func (w *lossyWorkload) readAllChanges(task *eventloop.Task, span keyspace.Span, after, through domain.Revision) (all ingest.Reply) {
	for after < through && !all.HasGap {
		page := w.requireDataCall(task, ingest.Request{Operation: ingest.ReadChanges, Span: span, After: after, Revision: through, MaxBytes: 1000})
		parts := []ingest.Reply{page}
		if page.NextKey != "" {
			parts = append(parts, w.readAllChanges(task, keyspace.Span{Start: page.NextKey, End: span.End}, after, through))
			span.End = page.NextKey
		}
		for _, part := range parts {
			all.KeyValues, all.Hidden, all.HasGap = append(all.KeyValues, part.KeyValues...), append(all.Hidden, part.Hidden...), all.HasGap || part.HasGap
		}
		after = page.Revision
	}
	return all
}

// Clients write, keys move and nodes crash between and during the reads.
func TestBaseAndChangesGiveTheLaterState(t *testing.T) {
	runBackupSeeds(t, func(w *lossyWorkload, task *eventloop.Task) {
		w.waitUntil(task, "a longer retention", func() bool {
			request := admin.SettingsRequest{MinRetention: new(time.Hour), MaxHistoryAge: new(time.Hour)}
			return w.callController(task, w.listMachines(cluster.RoleGateway)[0].process, admin.MethodSettings, request, new(any)) == nil
		})
		allSpans, state := []keyspace.Span{{}}, map[string]domain.KeyValue{}
		after := w.readRevision(task)
		changes := w.readObjects(task, ingest.Request{Operation: ingest.ReadPage, Revision: after}, allSpans)
		for range 4 {
			w.isMoving = true
			task.Sleep(time.Second)
			w.crashAtRandomSteps(task, w.machines)
			through := w.readRevision(task)
			w.crashAtRandomSteps(task, w.machines)
			for _, change := range append(changes, w.readAllChanges(task, keyspace.Span{}, after, through).KeyValues...) {
				if previous := state[change.Key]; change.IsLive() && change.ModRevision > after && change.Version != previous.Version+1 {
					w.failTask(task, ruleRecovery, "version %d of key %q follows version %d", change.Version, change.Key, previous.Version)
				}
				state[change.Key] = change
			}
			maps.DeleteFunc(state, func(_ string, version domain.KeyValue) bool { return !version.IsLive() })
			expected := slices.SortedFunc(maps.Values(state), func(a, b domain.KeyValue) int { return strings.Compare(a.Key, b.Key) })
			w.checkObjects(task, ingest.Request{Operation: ingest.ReadPage, Revision: through}, allSpans, expected)
			after, changes = through, nil
		}
	})
}

func TestChangesHaveAGapAtARecovery(t *testing.T) {
	runBackupSeeds(t, func(w *lossyWorkload, task *eventloop.Task) {
		after := w.readRevision(task)
		fill, spans := w.startFill(task)
		w.requireDataCall(task, ingest.Request{Operation: ingest.FinishFill, Shard: fill.Shard})
		if !w.readAllChanges(task, spans[0], after, w.readRevision(task)).HasGap {
			w.failTask(task, ruleRecovery, "the changes of %v after revision %d span its recovery", spans[0], after)
		}
	})
}

func TestChangesMarkTheRevisionsInsideARangeDeletion(t *testing.T) {
	runBackupSeeds(t, func(w *lossyWorkload, task *eventloop.Task) {
		d := startDeletionTest(w, task)
		after := w.readRevision(task)
		undo := d.startDeletion(wire.DeletionCommit)
		previous, partial := d.getState().Deletions[0].Revision, w.readRevision(task)
		// The late shard has the fence, but not the decision.
		request := ingest.Request{Operation: ingest.ReadChanges, Span: lateSpan, After: after, Revision: partial}
		if _, err := w.sendDataCall(task, d.getGateway(1).process, request); status.Code(err) != codes.Unavailable {
			w.failTask(task, ruleRecovery, "a read of changes behind an undecided fence returned the error %v", err)
		}
		undo()
		d.moveSpan(lateSpan, d.earlyShard)
		current := w.readRevision(task)
		hidden := w.readAllChanges(task, keyspace.Span{}, after, current).Hidden
		for _, revision := range []domain.Revision{previous, partial, current} {
			if slices.ContainsFunc(hidden, func(interval wire.HiddenInterval) bool { return interval.After < revision && revision < interval.End }) != (revision == partial) {
				w.failTask(task, ruleRecovery, "the hidden intervals are %v for revision %d; only %d is inside the deletion", hidden, revision, partial)
			}
		}
	})
}

// A follower that was paused during a promotion must not get the permission to store later changes.
func TestPromotionFixesTheLimitOfAStandby(t *testing.T) {
	runBackupSeeds(t, func(w *lossyWorkload, task *eventloop.Task) {
		id := ingest.NewID(0, w.random.Uint32())
		w.deleteAllKeys(task)
		w.requireDataCall(task, ingest.Request{Operation: ingest.Begin, ID: id})
		var actual cluster.Standby
		for _, proposal := range []cluster.Standby{{Limit: cluster.ArchivePosition{Sequence: 5}}, {IsPromoting: true}, {Limit: cluster.ArchivePosition{Sequence: 6}}} {
			w.crashAtRandomSteps(task, w.machines)
			proposal.IngestID = id
			actual = *w.requireDataCall(task, ingest.Request{Operation: ingest.AdvanceStandby, Standby: &proposal}).Standby
		}
		if !actual.IsPromoting || actual.Limit.Sequence != 5 {
			w.failTask(task, ruleRecovery, "the standby is %+v, expected a promotion at segment 5", actual)
		}
		w.requireDataCall(task, ingest.Request{Operation: ingest.Finish, ID: id, Revision: restoreFloor, HistoryFloor: -1})
		w.requireRefusal(task, ingest.Request{Operation: ingest.AdvanceStandby, Standby: &actual}, "has been promoted")
	})
}

func TestSplitOfABaseFollowsTheRequestedKeyCount(t *testing.T) {
	runBackupSeeds(t, func(w *lossyWorkload, task *eventloop.Task) {
		revision := w.readRevision(task)
		for _, route := range w.getState().Routing {
			objects := w.readObjects(task, ingest.Request{Operation: ingest.ReadPage, Revision: revision}, []keyspace.Span{route.Span})
			expected := ""
			if len(objects) > 1 {
				expected = objects[1].Key
			}
			actual := w.requireDataCall(task, ingest.Request{Operation: ingest.FindSplit, Span: route.Span, Revision: revision, KeyCount: 1}).NextKey
			if actual != expected {
				w.failTask(task, ruleRecovery, "span %v splits at %q, expected %q", route.Span, actual, expected)
			}
		}
		w.requireRefusal(task, ingest.Request{Operation: ingest.FindSplit, Revision: revision}, "is not positive")
		w.requireRefusal(task, ingest.Request{Operation: ingest.ReportBackup}, "has no report")
	})
}

func TestReportOfABaseReachesTheCatalog(t *testing.T) {
	runBackupSeeds(t, func(w *lossyWorkload, task *eventloop.Task) {
		report := cluster.ContinuousBackup{ArchiveID: 1, HeldRevision: w.readRevision(task)}
		w.crashAtRandomSteps(task, w.machines)
		w.requireDataCall(task, ingest.Request{Operation: ingest.ReportBackup, Backup: &report})
		w.waitUntil(task, "the catalog to have the hold", func() bool {
			backups := w.getState().ContinuousBackups
			return len(backups) == 1 && backups[0].HeldRevision == report.HeldRevision
		})
	})
}
