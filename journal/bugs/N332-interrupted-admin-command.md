# N332: a paused gateway applies an interrupted admin command over a later one

- **Found by:** a model tester of the operator's tools.
- **State:** fixed in format 5. Before it, and for the program of v0.4.0, which sends no call ID, the bug remains.
- **How it showed:** `settings --min-retention 0s` was interrupted at a paused gateway. It took effect after a later command had set 2h, and history was discarded.
- **Cause:** Only its own reply fences a call (F20), and an interrupted call has none.
- **Tried (3a249cdf), and undone:** Each command of an admin call and its reply created a catalog version, and the state machine refused every other call that began below it.
  A client that still ran renewed its version and repeated its call. That fixed this bug, but the assumption that all concurrent commands would finish was wrong:
  [slow calls](N381-refused-command-starves-recovery.md) and [concurrent calls](N382-concurrent-commands-time-out.md) starved. Those need only ordinary use, whereas this bug needs a pause within a window of milliseconds.
- **Rejected without being built:**
  - If only successful calls supersede others, a loop of successful commands still starves a slow one.
  - If a call supersedes only those that began before it, the slow call is still the one that is refused.
  - A check only at the start of the handler leaves N382, and lets a slow, interrupted call apply after a later one.
  - A queue in which each client confirms its call costs every command a round trip, and each dead client delays all others.
- **Fix (`catalog/admin_scope.go`):** A command may overwrite a later one only if its client has run since that one started.
  - A command that can revert another has a scope: the settings, the balancer, a node's drain, a shard's removal, or the rules of a span.
    `recover`, `shard add`, `node remove` and all reads have none, and are unchanged.
  - Its first ping creates a catalog version, its start version. The receipts of its successful proposals keep that version and the scope.
  - The state machine refuses a proposal if a receipt of a conflicting scope has a start version that the proposal's client has not received.
  - A running client repeats the command with the version of the refusal. It keeps its start version, so repetitions do not supersede each other.
  - Once a repetition has arrived, later conflicting commands wait for it to finish, and for up to 5 s between two repetitions. So a loop of fast commands cannot starve a slow client.
- **Wrong guesses:**
  - The controller's plan lock let a new call overtake its queue, which superseded all queued calls. 5 of 50 concurrent commands timed out with syncs of 100 ms. The lock is now fair.
  - At first, later commands waited from the first refusal on. Each interrupted command then delayed the next by 5 s, and the script of N383 no longer reached its trigger.
- **Cost:** One more catalog entry for each command with a scope, and a round trip for each repetition. Format 5 data of earlier unreleased builds may not open.
  The table has the slowest of the concurrent commands of `check-concurrent-commands.py`, from one run each on a busy machine. A command times out after 15 s.

  | Case | Before | After |
  |---|---|---|
  | 50 commands | 0.4 s | 1.2 s |
  | 50 commands, 1 s each way | 8.4 s | 10.9 s |
  | 8 commands, 1 s each way, beside loops of conflicting ones | 8.4 s | 12.3 s |

  With slow disks as well, commands that were near their timeout now exceed it: of 458, 1 instead of 0 with syncs of 50 ms, and 86 instead of 58 with 100 ms.
  Those two runs preceded the correction of the second wrong guess.
- **Limit:** An interrupted command can still take effect late if no later command has its scope.
- **Tests:** `TestAbandonedCallDoesNotRevertALaterCall` was the expected failure. `controller/admin_scopes_test.go` covers each scope and the repetitions.
  `TestKnownIssueAbandonedCallRevertsALaterCallInFormat4` and `TestKnownIssueAbandonedCallWithoutIDRevertsALaterCall` show what remains.
  The scripts of this bug, of N381 to N384, and of F20 and F60 pass.
