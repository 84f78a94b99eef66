package frontend

import (
	"sync"
	"testing"

	"github.com/rovana-cloud/kshard/internal/base/flowcontrol"
	"github.com/rovana-cloud/kshard/internal/base/knownissue"
)

func TestKnownIssueFloodRefusesOtherUsersOfItsQuota(t *testing.T) {
	const callCount = 1000
	f := startFixture(t, Options{Memory: flowcontrol.NewBudget(callCount * callOverheadBytes)})
	floodResults, otherResult := make(chan error, callCount), make(chan error, 1)
	var group sync.WaitGroup
	for range callCount {
		group.Go(func() { floodResults <- getError(f.client.Get(f.ctx, deadPrefix+"shared/flood")) })
	}
	f.waitUntil(t, func() bool { return len(f.store.heldReads)+len(floodResults) == callCount })
	group.Go(func() { otherResult <- getError(f.client.Get(f.ctx, deadPrefix+"shared/other")) })
	f.waitUntil(t, func() bool { return len(f.store.heldReads)+len(floodResults)+len(otherResult) == callCount+1 })
	f.runOnLoop(f.answerHeldReads)
	group.Wait()
	knownissue.ExpectFailure(t, <-otherResult, "too many requests")
}
