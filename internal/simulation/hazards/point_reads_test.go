package hazards

func init() {
	registerHazards([]hazard{
		// The sequencer's bounds.
		{name: "member-starts-with-empty-bounds", fault: "lagging replicas", substitutions: []substitution{
			{"sequencer/member.go", "minBound: counter}", "OLD\nif PLANTED {\nm.bounds.minBound = 0\n}"},
		}},
		{name: "relay-uses-own-floor", fault: "lagging replicas", substitutions: []substitution{
			plantBefore("sequencer/relay.go", "c.knownRevision = max(c.knownRevision, request.Floor)", "request.Floor = 0"),
		}},
		{name: "bound-of-lower-counter", fault: "lagging replicas", substitutions: []substitution{
			{"sequencer/bounds.go", "reported.counter >= current", "OLD || (PLANTED && reported.counter > 0)"},
		}},
		{name: "bound-of-earlier-reply", fault: "lagging replicas", substitutions: []substitution{
			plantBefore("sequencer/bounds.go", "a.bounds[index] = reportedBounds{", "if a.bounds[index].counter > 0 {\nreply.Bounds = a.bounds[index].values\n}"),
		}},
		{name: "evicted-bound-forgotten", fault: "lagging replicas", substitutions: []substitution{
			plantBefore("sequencer/bound_table.go", "set.keys[lowest], set.bounds[lowest] = key, bound", "set.evictedBound = 0"),
		}},

		// The validation of a copy.
		{name: "copy-closed-at-bound", substitutions: []substitution{
			plantBefore("gateway/pointread/batch.go", "return version <= current &&", "bound--"),
		}},
		{name: "absent-key-has-no-version", fault: "lagging replicas", substitutions: []substitution{
			plantFalse("gateway/pointread/batch.go", "!r.reply.KeyValue.IsLive()"),
		}},
		{name: "current-replaces-closed", fault: "lagging replicas", substitutions: []substitution{
			// The replica labels its copy with a revision that it has only read from the sequencer.
			{"replica/replica_read.go", "revision := cmp.Or(c.reply.Revision, closed)", "OLD\nif PLANTED {\nclosed = max(closed, r.service.sequencer.GetKnownRevision())\n}"},
		}},
		{name: "reread-used-as-copy", fault: "lagging replicas", substitutions: []substitution{
			{"gateway/pointread/reader.go", "type Reader struct {", "OLD\nplanted read"},
			plantBefore("gateway/pointread/batch.go", "b.reader.statistics.RereadCount++", "b.reader.PlantCopy(open.key, b.current, answer.KeyValue)"),
			{"gateway/pointread/batch.go", "b.current, b.bounds = current, bounds", `OLD
				b.visitOpenReads(func(_ int, open *read) {
					if planted := b.reader.planted; planted.key == open.key {
						open.hasReplicaRead, open.closed, open.reply = true, planted.closed, planted.reply
					}
				})`},
			{"gateway/pointread/reader.go", "// GetStatistics returns", `func (r *Reader) PlantCopy(key string, closed domain.Revision, version domain.KeyValue) {
					r.planted = read{key: key, closed: closed, reply: wire.ReadReply{KeyValue: version}}
				}

				OLD`},
		}},
		{name: "write-reply-used-as-copy", fault: "lagging replicas", substitutions: []substitution{
			{"server/node/gateway.go", "s.Client.Write(write, done)", `s.Client.Write(write, func(reply *wire.WriteReply) {
				if PLANTED && reply.Status == wire.StatusOK && !reply.Succeeded && len(reply.Previous.Value) > 0 {
					s.node.reader.PlantCopy(write.Key, reply.Revision, reply.Previous)
				}
				done(reply)
			})`},
		}},
		{name: "fenced-source-serves-copy", fault: "stale routing", substitutions: []substitution{
			{"replica/replica_read.go", "!r.state.canReadKey(key.Key, revision)", "(OLD && !(PLANTED && r.state.findSpan(key.Key) != nil))"},
		}},
		{name: "large-read-joins-earlier-request", fault: "lagging replicas", substitutions: []substitution{
			plantBefore("gateway/pointread/large_reads.go", "timer.Stop()", "callbacks, r.waiting[key] = append(callbacks, r.waiting[key]...), nil"),
		}},

		// The declarations.
		{name: "two-allocations-in-flight", fault: "lagging replicas", substitutions: []substitution{
			plantFalse("replica/round.go", "p.allocating != nil"),
		}},
		{name: "first-round-writes", fault: "lagging replicas", substitutions: []substitution{
			{"replica/round.go", "if p.hasClaimedTerm {", "if PLANTED || p.hasClaimedTerm {"},
			// The first round usually starts before any write has arrived.
			{"replica/round.go", "return !p.hasClaimedTerm ||", "return (!PLANTED && !p.hasClaimedTerm) ||"},
		}},
		{name: "leader-declares-nothing", substitutions: []substitution{
			plantBefore("replica/round.go", "p.demanded, p.allocating = 0, started", "if p.loop.ID%2 == 0 {\nwrittenKeys = nil\n}"),
		}},
		{name: "ingest-declares-nothing", fault: "concurrent restores", substitutions: []substitution{
			plantBefore("gateway/ingest/ingest.go", "task.Wait(func(resolve func()) { s.Sequencer.RaiseAllBounds(", "bound = 0"),
		}},
	})
}
