package node

import (
	"errors"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/net/progress"
)

// returnDelay is how long a gateway that still fails stays withdrawn once no other is known to be better.
// It keeps a lost answer or a short failure of the others from bringing clients back.
const returnDelay = 1500 * time.Millisecond

var errWithdrawn = errors.New("the gateway is cut off from the coordinators or from a shard, and has sent its clients to other gateways")

// Withdrawal says whether a gateway must send its clients to other gateways.
type Withdrawal struct {
	isWithdrawn bool
	// returnTime is the end of returnDelay.
	returnTime time.Duration
	listeners  []func(isWithdrawn bool)
}

// IsWithdrawn reports whether the gateway must have no clients.
func (w *Withdrawal) IsWithdrawn() bool { return w.isWithdrawn }

// AddListener calls listener after every change of IsWithdrawn.
func (w *Withdrawal) AddListener(listener func(isWithdrawn bool)) {
	w.listeners = append(w.listeners, listener)
}

func (w *Withdrawal) applyVerdict(loop *eventloop.Loop, verdict progress.Verdict) {
	if verdict.ShouldGiveUp() {
		w.returnTime = loop.GetTime() + returnDelay
	}
	isWithdrawn := verdict.HasFailure && loop.GetTime() < w.returnTime
	if isWithdrawn == w.isWithdrawn {
		return
	}
	w.isWithdrawn = isWithdrawn
	if w.isWithdrawn {
		loop.Logger.Warn("gateway is cut off and sheds its clients", "better_gateways", verdict.BetterPeers, "is_isolated", verdict.IsIsolated)
	} else {
		loop.Logger.Info("gateway accepts clients again")
	}
	for _, listener := range w.listeners {
		listener(w.isWithdrawn)
	}
}
