package hazards

func init() {
	registerHazards([]hazard{
		{name: "progress-overtakes-events", substitutions: []substitution{
			plantBefore("gateway/watch/progress.go", "for _, w := range s.watchers {\n\t\tw.isInProgressRound = false",
				"if len(s.watchers) > 0 {\ns.sendProgress(NoWatchID, max(round.target, slices.MaxFunc(s.watchers, func(a, b *watcher) int {\n"+
					"return int(a.lastSentRevision - b.lastSentRevision)\n}).lastSentRevision))\n}"),
		}},
		{name: "merge-ignores-lagging-shard", substitutions: []substitution{
			{"gateway/watch/topic.go", "closed = min(closed, s.getClosedRevision())", "if !PLANTED {\nOLD\n}"},
		}},
		{name: "feed-gap-ignored", substitutions: []substitution{{"gateway/watch/feed.go", "case update.After > f.through:", "case update.After > f.through && !(PLANTED && f.through > 0):"}}},
		{name: "truncated-reply-closes-gap", substitutions: []substitution{plantTrue("gateway/watch/source.go", "g.after >= g.through")}},
		{name: "source-joins-feed-without-gap", substitutions: []substitution{
			{"gateway/watch/source.go", "s.addGap(max(f.through, h.state.IngestRevision))", "if !PLANTED {\nOLD\n}"},
		}},
		{name: "feed-repeats-read-events", substitutions: []substitution{plantTrue("gateway/watch/source.go", "event.revision > s.minEnd")}},
		{name: "watcher-stays-below-trimmed-log", substitutions: []substitution{plantFalse("gateway/watch/watcher.go", "w.position < log.after")}},
		{name: "omitted-previous-value-stays-empty", substitutions: []substitution{plantFalse("gateway/watch/feed.go", "missing > 0")}},
		{name: "watch-skips-discarded-events", substitutions: []substitution{plantFalse("storage/mvcc/changes.go", "after < stored.rootMark.Highest")}},
	})
}
