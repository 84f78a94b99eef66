package ingest

import (
	"cmp"
	"strconv"
)

var operationNames = map[Operation]string{
	Describe: "describe", ReadPage: "read", CheckEmpty: "check_empty", MoveSpan: "move", Begin: "begin", Store: "store",
	Advance: "advance", ReadStored: "read_stored", Finish: "finish", Fill: "fill", FinishFill: "finish_fill",
	SealFill: "seal_fill", ReadFilled: "read_filled", SetDeadlines: "set_deadlines", DiscardHistory: "discard_history", FindReadable: "find_readable",
	CheckLeader: "check_leader", ReadClock: "read_clock", ReadRevision: "read_revision", ReadChanges: "read_changes", ReportBackup: "report_backup", AdvanceStandby: "advance_standby",
	FindSplit: "find_split", Fence: "fence", ReadStoredHistory: "read_stored_history",
}

func (o Operation) String() string { return cmp.Or(operationNames[o], strconv.Itoa(int(o))) }
