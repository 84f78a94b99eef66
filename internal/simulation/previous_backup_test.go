package simulation

import (
	"testing"

	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/gateway/ingest"
)

// `kshard backup` of v0.4.0 reads only at the revision of its first Describe.
func TestKnownIssueRangeDeletionFailsABackupOfThePreviousRelease(t *testing.T) {
	expectLossyFailure(t, 1, "inside a DeleteRange", func(w *lossyWorkload, task *eventloop.Task) error {
		d := startDeletionTest(w, task)
		undo, p := d.startDeletion(wire.DeletionCommit), d.getGateway(1).process
		described := w.requireDataCall(task, ingest.Request{Operation: ingest.Describe})
		undo()
		d.waitUntil(task, "the deletion to finish", func() bool { return !d.getState().IsDeletingSpan(deletedSpan, described.Revision) })
		_, violation := w.sendDataCall(task, p, ingest.Request{Operation: ingest.ReadPage, Span: lateSpan, Revision: described.Revision})
		return violation
	})
}
