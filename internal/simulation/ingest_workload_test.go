package simulation

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/wire"
)

// runWithIsolatedGateway runs body while one gateway reaches no other node.
func runWithIsolatedGateway(t *testing.T, body func(*ingestWorkload, *eventloop.Task)) {
	t.Helper()
	selected := drawScenario(1)
	selected.gatewayCount, selected.isBalancerEnabled, selected.lateStorageNodeCount = 2, false, 0
	requireNoViolations(t, runScenario(Options{Seed: 1}, selected, func(s *simulation, task *eventloop.Task) {
		isolated := s.listMachines(cluster.RoleGateway)[0]
		undo := s.network.partitionMachines([]*machine{isolated}, excludeMachines(s.machines, isolated))
		body(&ingestWorkload{simulation: s, isolatedGateway: isolated.ID}, task)
		undo()
		s.isStopping = true
	}))
}

func TestIngestWriterRetriesOnAnotherGateway(t *testing.T) {
	maxRequestCount := 0
	runWithIsolatedGateway(t, func(w *ingestWorkload, task *eventloop.Task) {
		for range 30 {
			maxRequestCount = max(maxRequestCount, w.writeUntilAnswered(task, wire.Write{Key: keys[0], Mutation: wire.MutationDelete}))
		}
	})
	require.Equal(t, 2, maxRequestCount)
}

func TestIngestWriterDeletesLatePut(t *testing.T) {
	runWithIsolatedGateway(t, func(w *ingestWorkload, task *eventloop.Task) {
		var lastPut *wire.Write
		w.network.triggers = append(w.network.triggers, new(trigger(func(_, _ domain.NodeID, message wire.Message) bool {
			if request, ok := message.(*wire.WriteRequest); ok && request.Mutation == wire.MutationPut {
				lastPut = new(request.Write)
			}
			return false
		})))
		// The first unanswered put starts a task.
		for keyCount := 0; keyCount < 20 && w.taskCount == 0; keyCount++ {
			w.createAndDeleteKey(task)
		}
		task.Sleep(maxWriteDelay)
		w.writeUntilAnswered(task, *lastPut)
		w.waitUntil(task, "the key to be deleted again", func() bool { return w.clients.versions[lastPut.Key].ModRevision == 0 })
		w.isStopping = true
		w.waitUntil(task, "the deletes to end", func() bool { return w.taskCount == 0 })
		w.resetHistory()
	})
}
