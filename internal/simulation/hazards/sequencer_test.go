package hazards

func init() {
	registerHazards([]hazard{
		{name: "no-write-back", substitutions: []substitution{
			plantBefore("sequencer/client.go", "a.chosen = a.findCandidate()", "c.completeAllocation(a, a.findCandidate(), nil)\nreturn"),
		}},
		{name: "member-starts-from-peers", fault: "restart after an offer", substitutions: []substitution{
			{"coordinator/catalog/execute.go", "result, err := c.Execute(task, startMember{Epoch: epoch, Member: member})", `OLD
			if PLANTED && err == nil && domain.Revision(result.Value) != c.view.GetState().Sequencer.Base {
				task.Wait(func(resolve func()) {
					c.loop.RunAfter(time.Second, resolve)
					c.options.Sequencer.Allocate(0, func(current sequencerRange) {
						result.Value = uint64(current.Last)
						resolve()
					})
				})
			}`},
			{"coordinator/catalog/execute.go", "import (", "OLD\nplantedSequencer \"github.com/rovana-cloud/kshard/internal/sequencer\""},
			{"coordinator/catalog/execute.go", "// StartMember implements", "type sequencerRange = plantedSequencer.Range\n\nOLD"},
		}},
		{name: "epoch-opens-without-stop", fault: "stale sequencer members", substitutions: []substitution{plantFalse("sequencer/epoch.go", "!stopMajority(task, isCurrent, current)")}},
		{name: "epoch-opens-below-ceiling", substitutions: []substitution{
			{"coordinator/catalog/sequencer_commands.go", "base := max(t.Sequencer.Ceiling, t.GetLastRecoveryRevision())", "OLD\nif PLANTED {\nbase = max(base-cluster.CeilingStep, 1)\n}"},
		}},
	})
}
