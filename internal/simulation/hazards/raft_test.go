package hazards

func init() {
	registerHazards([]hazard{
		{name: "vote-request-before-durable-term", fault: "stalled vote", substitutions: []substitution{
			plantFalse("raftgroup/peers.go", "g.deferUntilTermIsDurable(message)"),
		}},
		{name: "response-overtakes-earlier-write", fault: "stalled disk writes", substitutions: []substitution{
			{"raftgroup/group.go", "g.unwrittenCount++", "OLD\nfor _, response := range message.Responses {\n" +
				"if PLANTED && len(message.Entries) == 0 && response.GetTo() != uint64(g.ID) {\ng.sendRaftMessage(response)\n}\n}"},
		}},
		{name: "vote-before-fsync", fault: "competing candidates", substitutions: []substitution{
			plantBefore("raftgroup/group.go", "g.host.writer.addUpdate(update)", "for _, response := range message.Responses {\n"+
				"if response.GetType() == raftpb.MsgVoteResp && response.GetTo() != uint64(g.ID) {\ng.transmitRaftMessage(domain.ReplicaID(response.GetTo()), response)\n}\n}"),
		}},
	})
}
