package hazards

func init() {
	registerHazards([]hazard{
		{name: "vote-request-before-durable-term", fault: "stalled vote", substitutions: []substitution{
			plantFalse("raftgroup/outbox.go", "o.deferUntilTermIsDurable(message)"),
		}},
		{name: "response-overtakes-earlier-write", fault: "stalled disk writes", substitutions: []substitution{
			{"raftgroup/log_appender.go", "a.unwrittenCount++", "OLD\nfor _, response := range message.Responses {\n" +
				"if PLANTED && len(message.Entries) == 0 && response.GetTo() != uint64(a.core.ID) {\na.outbox.sendRaftMessage(response)\n}\n}"},
		}},
		{name: "vote-before-fsync", fault: "competing candidates", substitutions: []substitution{
			plantBefore("raftgroup/log_appender.go", "a.writer.addUpdate(update)", "for _, response := range message.Responses {\n"+
				"if response.GetType() == raftpb.MsgVoteResp && response.GetTo() != uint64(a.core.ID) {\na.outbox.transmitRaftMessage(response)\n}\n}"),
		}},
	})
}
