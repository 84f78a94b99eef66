package simulation

import (
	"testing"

	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/knownissue"
)

// expectLossyFailure passes the result of body to knownissue.ExpectFailure.
func expectLossyFailure(t *testing.T, seed int, symptom string, body func(*lossyWorkload, *eventloop.Task) error) {
	var violation error
	t.Cleanup(func() { knownissue.ExpectFailure(t, violation, symptom) }) // The seed runs in a parallel subtest.
	runLossySeedSequence(t, seed, 1, 1, func(w *lossyWorkload, task *eventloop.Task) { violation = body(w, task) })
}
