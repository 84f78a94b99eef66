package simulation

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/gateway"
)

func TestGatewayThatMissedACompactionServesNoCompactedRevision(t *testing.T) {
	runLossySeedSequence(t, 1, 1, 1, func(w *lossyWorkload, task *eventloop.Task) {
		gateways, revision := w.listMachines(cluster.RoleGateway), w.floor
		w.waitForWrites(task)
		w.isPaused = true
		healthy, stale, compactRevision := gateways[0].process, gateways[1].process, w.floor
		// A shard refuses the list itself once it has applied the compaction.
		defer w.freezeViews(append(w.listMachines(cluster.RoleStorage), gateways[1]))()
		assert.NoError(t, w.runProcessTask(task, healthy, func(task *eventloop.Task) error { return healthy.Catalog.Compact(task, compactRevision) }))
		w.waitUntil(task, "the compaction", func() bool { return healthy.View.GetState().CompactRevision >= compactRevision })
		w.awaitCallback(task, convergenceTimeout, func(done func()) {
			w.runOnProcess(stale, func() {
				var list *gateway.List
				list = stale.Gateway.StartList(gateway.ListRequest{Span: keyspace.NewKeySpan(keys[0]), Revision: revision}, func(_ *gateway.Chunk, err error) {
					assert.ErrorIs(t, err, gateway.ErrCompacted)
					stale.Loop.Defer(func() { list.Close() })
					done()
				})
			})
		})
	})
}
