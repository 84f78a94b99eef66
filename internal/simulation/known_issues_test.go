package simulation

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/knownissue"
	"github.com/rovana-cloud/kshard/internal/gateway/ingest"
)

// expectLossyFailure passes the result of body to knownissue.ExpectFailure.
func expectLossyFailure(t *testing.T, seed int, symptom string, body func(*lossyWorkload, *eventloop.Task) error) {
	var violation error
	t.Cleanup(func() { knownissue.ExpectFailure(t, violation, symptom) }) // The seed runs in a parallel subtest.
	runLossySeedSequence(t, seed, 1, 1, func(w *lossyWorkload, task *eventloop.Task) { violation = body(w, task) })
}

func TestFillFinishesInFormatVersion3(t *testing.T) {
	expectLossyFailure(t, 2, "kshard finish-upgrade", func(w *lossyWorkload, task *eventloop.Task) error {
		assert.Equal(t, codec.Version3, w.getState().GetFormatVersion())
		fill, _ := w.startFill(task)
		_, violation := w.sendDataCall(task, w.drawProcess(cluster.RoleGateway), fill)
		w.requireDataCall(task, ingest.Request{Operation: ingest.FinishFill, Shard: fill.Shard})
		return violation
	})
}
