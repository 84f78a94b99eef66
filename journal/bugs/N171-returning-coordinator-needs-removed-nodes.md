# N171: a returning coordinator waits for removed storage nodes

**Found by** [a model tester of the storage witnesses](../testers/storage-witnesses.md), whose report names the script. **State:** obsolete: v0.6.0 [replaced the storage witnesses](../coordinator-witnesses.md), and removed the tests below.

- **How it showed:** beside a dead coordinator, no put succeeded in 80 s. v0.4.0 stalls for 2 s.
- **Cause:** its disk check needs a quorum of the storage witnesses that its disk lists, and only the running owner could change that list.
- **Fix:** a majority of the other coordinators stores a `witnessOverride` with their list, in two rounds. They do so when their list changes while the owner is silent,
  and once after a minute of silence. A pending override adds its list to both kinds of quorum, and a final one replaces the owner's lists.
  The script's longest stall is now 2.2 s, 1.8 s with `REBOOT=1` and 2.0 s with `KILL=1` (one run each).
- **Rejected by reasoning:** dropping removed nodes from the list, or letting a current disk take a new list by itself. A snapshot would still ask the former nodes,
  which may return with an old view and vouch for it. A pending override that blocks the owner's quorums would turn a failure between the rounds into an outage.
- **Cost:** one more record, and more fields in the three witness messages of format 5. An override takes two fsyncs on each coordinator.
- **Limits:** a list that changes in the seconds before the owner counts as silent is overridden only after a minute. An override that stays pending, because a second coordinator
  has failed between the rounds, needs both lists until a majority without the owner runs.
  `TestKnownIssueListThatChangesBeforeTheSilenceIsOverriddenLate` and `TestKnownIssuePendingOverrideNeedsTheFormerStorageNodes` are the expected failures. The first needs an owner whose connections stay open.
- **Read, not reproduced:** a wiped coordinator lacks the overrides until it has fetched the marks, but stores new marks before that.
- **Test:** `witness_override_test.go` in `internal/raftgroup`. Without overrides, `TestReturningCoordinatorNeedsNoReplacedStorageNodes` fails. Two of the others fail
  if the check ignores overrides, or if a pending one adds no list. They take 0.4 s.
