package eventloop_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/eventloop"
	"github.com/rovana-cloud/kshard/internal/simulation/world"
	"github.com/rovana-cloud/kshard/internal/wire"
)

func TestTimersFireInOrderUnlessStopped(t *testing.T) {
	w := world.New(1)
	node := w.StartNode(1)
	var fired []string
	node.Run(func() {
		node.Loop.RunAfter(3*time.Second, func() { fired = append(fired, "last") })
		node.Loop.RunAfter(time.Second, func() { fired = append(fired, "stopped") }).Stop()
		repeating := node.Loop.RunEvery(time.Second, func() { fired = append(fired, "repeat") })
		node.Loop.RunAfter(2500*time.Millisecond, repeating.Stop)
	})
	w.RunFor(time.Minute)
	require.Equal(t, []string{"repeat", "repeat", "last"}, fired)
}

func TestCallEndsExactlyOnce(t *testing.T) {
	w := world.New(1)
	defer w.Close()
	w.DuplicationRate = 1
	client, server := w.StartNode(1), w.StartNode(2)
	w.StartNode(3) // has no handler; node 4 does not exist
	eventloop.Handle(server.Loop, func(caller eventloop.Caller, _ *wire.LeaderRequest) { server.Loop.Reply(caller, &wire.Refusal{}) })
	results := map[wire.NodeID][]error{}
	client.Run(func() {
		for _, node := range []wire.NodeID{2, 3, 4} {
			client.Loop.Call(node, &wire.LeaderRequest{}, time.Second, func(_ wire.Message, err error) { results[node] = append(results[node], err) })
		}
	})
	w.RunFor(time.Minute)
	require.Equal(t, map[wire.NodeID][]error{2: {nil}, 3: {eventloop.ErrTimeout}, 4: {eventloop.ErrDisconnected}}, results)
}

func TestCancelUnwindsSuspendedTask(t *testing.T) {
	w := world.New(1)
	node := w.StartNode(1)
	var signal eventloop.Signal
	var steps []any
	node.Run(func() {
		task := node.Loop.StartTask(func(task *eventloop.Task) {
			defer func() { steps = append(steps, "unwound") }()
			for {
				steps = append(steps, signal.Wait(task, time.Second))
			}
		})
		node.Loop.RunAfter(1500*time.Millisecond, signal.Broadcast)
		node.Loop.RunAfter(2*time.Second, task.Cancel)
	})
	w.RunFor(time.Minute)
	require.Equal(t, []any{false, true, "unwound"}, steps)
}
