package eventloop_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/simulation/world"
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
	results := map[domain.NodeID][]error{}
	client.Run(func() {
		for _, node := range []domain.NodeID{2, 3, 4} {
			client.Loop.Call(node, &wire.LeaderRequest{}, time.Second, func(_ wire.Message, err error) { results[node] = append(results[node], err) })
		}
	})
	w.RunFor(time.Minute)
	require.Equal(t, map[domain.NodeID][]error{2: {nil}, 3: {eventloop.ErrTimeout}, 4: {eventloop.ErrDisconnected}}, results)
}

func TestEachCallTimesOutAtItsOwnDeadline(t *testing.T) {
	const callCount = 500
	w := world.New(1)
	defer w.Close()
	client, timeoutCount := w.StartNode(1), 0
	w.StartNode(2) // has no handler
	for range callCount {
		timeout := w.DrawDuration(0, time.Second)
		client.Run(func() {
			deadline := client.Loop.GetTime() + timeout
			client.Loop.Call(2, &wire.LeaderRequest{}, timeout, func(_ wire.Message, err error) {
				require.ErrorIs(t, err, eventloop.ErrTimeout)
				require.GreaterOrEqual(t, client.Loop.GetTime(), deadline)
				require.LessOrEqual(t, client.Loop.GetTime(), deadline+2*time.Millisecond)
				timeoutCount++
			})
		})
		w.RunFor(w.DrawDuration(0, 10*time.Millisecond))
	}
	w.RunFor(2 * time.Second)
	require.Equal(t, callCount, timeoutCount)
}

func TestLateReplyDoesNotAnswerTheNextCall(t *testing.T) {
	w := world.New(1)
	defer w.Close()
	client, server := w.StartNode(1), w.StartNode(2)
	eventloop.Handle(server.Loop, func(caller eventloop.Caller, request *wire.LeaderRequest) {
		server.Loop.RunAfter(time.Second, func() {
			server.Loop.Reply(caller, &wire.Refusal{Header: wire.Header{Term: uint64(request.Shard)}})
		})
	})
	var answer wire.Message
	client.Run(func() {
		client.Loop.Call(2, &wire.LeaderRequest{Target: wire.Target{Shard: 1}}, time.Second/2, func(wire.Message, error) {
			client.Loop.Call(2, &wire.LeaderRequest{Target: wire.Target{Shard: 2}}, time.Minute, func(reply wire.Message, _ error) { answer = reply })
		})
	})
	w.RunFor(time.Minute)
	require.Equal(t, &wire.Refusal{Header: wire.Header{Term: 2}}, answer)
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
