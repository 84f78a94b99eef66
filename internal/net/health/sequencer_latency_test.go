package health

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/simulation/world"
)

// waitingSequencer has an allocation of constant age.
type waitingSequencer time.Duration

func (waitingSequencer) Advance(domain.Revision, func()) {}

func (s waitingSequencer) GetWaitTime() time.Duration { return time.Duration(s) }

func TestSilentMemberDoesNotShortenTheExpectedAllocation(t *testing.T) {
	const roundTrip = 440 * time.Millisecond
	w, view := world.New(1), cluster.NewView()
	t.Cleanup(w.Close)
	view.Publish(&cluster.State{Version: 1, Sequencer: cluster.Sequencer{Members: []cluster.SequencerMember{{Node: 1}, {Node: 2}, {Node: 3}}}})
	loop := w.StartNode(4).Loop
	isSuspect := func(waitTime time.Duration) bool {
		return (&Monitor{Prober: &Prober{loop: loop, view: view}, sequencer: waitingSequencer(waitTime)}).isSuspect()
	}
	loop.GetPeer(1).Direct = eventloop.Path{Silence: time.Minute}
	loop.GetPeer(3).Direct = eventloop.Path{RoundTrip: roundTrip}
	require.False(t, isSuspect(3*roundTrip))
	require.True(t, isSuspect(5*roundTrip))
	loop.GetPeer(2).Direct = eventloop.Path{Silence: roundTrip}
	require.True(t, isSuspect(3*roundTrip), "a majority is silent")
}
