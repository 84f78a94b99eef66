package simulation

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/eventloop"
)

func TestConcurrentForeignDisksCloseTheirFiles(t *testing.T) {
	selected := drawScenario(1)
	selected.injectorCount = 2
	result := runScenario(Options{Seed: 1}, selected, func(s *simulation, task *eventloop.Task) {
		// Gateways are no target nodes, so at least two injections draw the same machine.
		task.RunParallel(len(s.machines), func(task *eventloop.Task, _ int) { injectForeignDisks(s, task) })
		s.runWorkload(task)
	})
	requireNoViolations(t, result)
	require.Positive(t, result.Counts["foreign nodes halted"])
}
