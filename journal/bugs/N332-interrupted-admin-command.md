# N332: a paused gateway applies an interrupted admin command over a later one

- **Found by:** a model tester of the operator's tools.
- **State:** open in every format.
- **How it showed:** `settings --min-retention 0s` was interrupted at a paused gateway. It took effect after a later command had set 2h, and history was discarded.
- **Cause:** Only its own reply fences a call (F20), and an interrupted call has none.
- **Tried (3a249cdf), and undone:** Each command of an admin call and its reply created a catalog version, and the state machine refused every other call that began below it.
  A client that still ran renewed its version and repeated its call. That fixed this bug, but the assumption that all concurrent commands would finish was wrong:
  [slow calls](N381-refused-command-starves-recovery.md) and [concurrent calls](N382-concurrent-commands-time-out.md) starved. Those need only ordinary use, whereas this bug needs a pause within a window of milliseconds.
- **Rejected without being built:**
  - If only successful calls supersede others, a loop of successful commands still starves a slow one.
  - If a call supersedes only those that began before it, the slow call is still the one that is refused.
  - A check only at the start of the handler leaves N382, and lets a slow, interrupted call apply after a later one.
- **To try next:** Have the client confirm its call instead of detecting conflicts. The catalog's leader admits calls in the order of their arrival, and gives each a ticket that expires.
  The handler runs only after the client has returned the ticket, and the next admission fences the former ticket in the log. An interrupted client returns none, and a waiting one keeps its position in the queue.
  That costs a round trip, and each dead client delays the queue by one timeout. The planning of `recover shard` must stay outside the queue.
- **Test:** `TestKnownIssueAbandonedCallRevertsALaterCall` (controller) is the expected failure, in formats 4 and 5.
