//go:build !race

package hazards

// substitution replaces the only occurrence of old in a file under internal/. In replacement, OLD
// stands for old, and PLANTED for a condition that holds while the hazard is active.
type substitution struct{ path, old, replacement string }

type hazard struct {
	name          string
	substitutions []substitution
}

// plantTrue makes the condition old true while the hazard is active.
func plantTrue(path, old string) substitution { return substitution{path, old, "(PLANTED || OLD)"} }

// plantFalse makes the condition old false while the hazard is active.
func plantFalse(path, old string) substitution { return substitution{path, old, "(!PLANTED && OLD)"} }

// plantBefore runs statement before the statement old while the hazard is active.
func plantBefore(path, old, statement string) substitution {
	return substitution{path, old, "if PLANTED {\n" + statement + "\n}\nOLD"}
}

// revealingFaults names the fault to inject for each hazard that few seeds of the usual mix reveal.
var revealingFaults = map[string]string{
	"confirmation-ignores-term":         "deposed leader",
	"no-confirmation":                   "deposed leader",
	"attestation-ignores-term":          "deposed leader",
	"attestation-of-restarted-member":   "deposed leader and restarted members",
	"re-proposed-revision":              "leader transfers",
	"member-starts-from-peers":          "restart after an offer",
	"epoch-opens-without-stop":          "stale sequencer members",
	"attempt-of-another-ownership":      "stale routing",
	"scan-above-fence":                  "stale routing",
	"cache-dropped-under-running-apply": "graceful restart",
	"no-witness-check":                  "old disk",
}

var hazards = []hazard{
	// Rounds and closing.
	{"confirmation-ignores-term", []substitution{
		{"replication/confirmation.go", "message.Term >= g.GetTerm():", "(PLANTED || message.Term >= g.GetTerm()):"},
	}},
	{"no-confirmation", []substitution{
		plantTrue("replication/confirmation.go", "len(g.applied.Voters) == 1"),
		plantTrue("replication/confirmation.go", "g.getPeer(id).confirmedNumber >= oldest.number"),
	}},
	{"attestation-ignores-term", []substitution{plantTrue("sequencer/claim.go", "claim.Term == m.terms[claim.Shard]")}},
	{"attestation-of-restarted-member", []substitution{
		{"sequencer/claim.go", "member == t.members[index]", "(OLD || (PLANTED && t.members[index] != 0))"},
	}},
	{"re-proposed-revision", []substitution{
		{"shard/session.go", "type attempt struct {", "OLD\nfirstRevision wire.Revision"},
		{"shard/round.go", "body.Writes[index] = orderedWrite{Revision: revisions.GetRevision(index), Write: *pending.write}", `OLD
			if PLANTED && pending.firstRevision != 0 {
				body.Writes[index].Revision = pending.firstRevision
			}
			pending.firstRevision = body.Writes[index].Revision`},
	}},
	{"read-overtakes-unapplied-write", []substitution{plantFalse("shard/read.go", "read.index > l.group.GetAppliedIndex()")}},
	{"close-before-apply", []substitution{plantTrue("shard/round.go", "l.rounds[0].index <= l.group.GetAppliedIndex()")}},
	{"follower-closes-before-apply", []substitution{plantTrue("shard/closing.go", "notice.Index <= r.group.GetAppliedIndex()")}},
	{"scan-before-close", []substitution{plantBefore("shard/scan.go", "if revision > r.closed && !r.isCurrent() {", "revision = 0")}},

	// The sequencer.
	{"no-write-back", []substitution{
		plantBefore("sequencer/client.go", "a.chosen = a.findCandidate()", "c.completeAllocation(a, a.findCandidate(), nil)\nreturn"),
	}},
	{"member-starts-from-peers", []substitution{
		{"catalog/execute.go", "result, err := c.Execute(task, startMember{Epoch: epoch, Member: member})", `OLD
			if PLANTED && err == nil && wire.Revision(result.Value) != c.view.GetState().Sequencer.Base {
				task.Wait(func(resolve func()) {
					c.loop.RunAfter(time.Second, resolve)
					c.options.Sequencer.Allocate(0, func(current sequencerRange) {
						result.Value = uint64(current.Last)
						resolve()
					})
				})
			}`},
		{"catalog/execute.go", "import (", "OLD\nplantedSequencer \"github.com/rovana-cloud/kshard/internal/sequencer\""},
		{"catalog/execute.go", "// StartMember implements", "type sequencerRange = plantedSequencer.Range\n\nOLD"},
	}},
	{"epoch-opens-without-stop", []substitution{plantFalse("sequencer/epoch.go", "!stopMajority(task, current)")}},
	{"epoch-opens-below-ceiling", []substitution{
		{"catalog/sequencer_commands.go", "base := t.Sequencer.Ceiling", "OLD\nif PLANTED {\nbase = max(base-cluster.CeilingStep, 1)\n}"},
	}},

	// Retries.
	{"late-first-attempt", []substitution{
		plantBefore("shardclient/operation.go", "op.timeoutCount++", "op.endAttempt(false)"),
		plantFalse("shard/session.go", "request.Attempt < s.oldest"),
	}},
	{"attempt-of-another-term", []substitution{plantFalse("shard/session.go", "request.Term != l.term")}},
	{"attempt-of-another-ownership", []substitution{plantTrue("shard/state.go", "routingVersion >= owned.RoutingVersion")}},
	{"no-deduplication", []substitution{{"shard/apply.go", "if write.IsRetry {", "if write.IsRetry && !PLANTED {"}}},

	// Moves.
	{"stale-unfence", []substitution{
		plantBefore("shard/apply_move.go", "if o.isMoveFinished(request.Move) {",
			"if request.Step == wire.StepAbort && o.Move.Fence != 0 {\nreturn false\n}"),
		{"shard/apply_move.go", "return isIdle || isActive", "OLD || (PLANTED && s.Move.Fence != 0)"},
	}},
	{"activation-before-confirmed-copy", []substitution{
		plantTrue("shard/apply_move.go", "o.Move.Progress.Through >= request.Fence"),
	}},
	{"write-after-fence", []substitution{plantTrue("shard/state.go", "o.Move.Fence == 0")}},
	{"scan-above-fence", []substitution{plantTrue("shard/state.go", "revision <= o.Move.Fence")}},
	{"expiry-ignores-revision", []substitution{
		{"shard/apply.go", "evaluateCompares(write.Compares, &previous)", "(PLANTED && write.RoutingVersion == anyRoutingVersion) || OLD"},
	}},

	// Watches.
	{"progress-overtakes-events", []substitution{
		plantBefore("watch/progress.go", "for _, w := range s.watchers {\n\t\tw.isInProgressRound = false",
			"if len(s.watchers) > 0 {\ns.sendProgress(NoWatchID, max(round.target, slices.MaxFunc(s.watchers, func(a, b *watcher) int {\n"+
				"return int(a.lastSentRevision - b.lastSentRevision)\n}).lastSentRevision))\n}"),
	}},
	{"merge-ignores-lagging-shard", []substitution{
		{"watch/topic.go", "closed = min(closed, s.feed.through)", "if !PLANTED {\nOLD\n}"},
	}},
	{"feed-gap-ignored", []substitution{{"watch/feed.go", "if update.After > f.through {", "if update.After > f.through && !(PLANTED && f.through > 0) {"}}},
	{"watch-skips-discarded-events", []substitution{plantFalse("mvcc/changes.go", "after < stored.rootMark.Highest")}},

	// An error that the simulation has found in this code.
	{"cache-dropped-under-running-apply", []substitution{
		{"mvcc/store.go", "// GetCompactRevision returns", "func (s *Store) DropCache() { s.cacheOwner.Store(s.cache.newOwner()) }\n\nOLD"},
		plantBefore("shard/replica.go", "r.isClosed = true", "r.store.DropCache()"),
	}},

	// Disks.
	{"no-witness-check", []substitution{
		plantFalse("replication/witness.go", "m.Disk == other.Disk"),
	}},
	{"acknowledgement-before-fsync", []substitution{
		plantBefore("wal/segment.go", "return s.file.SyncData()", "if s.length > 0 {\nreturn nil\n}"),
	}},
}
