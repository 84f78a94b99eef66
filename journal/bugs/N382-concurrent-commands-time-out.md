# N382: concurrent admin commands timed out on a healthy cluster

- **Found by:** a model tester of the fixes to interrupted commands.
- **How it showed:** 32 scripts pinned and cleared prefixes of their own while the coordinators' syncs took 10 ms longer. 18 of 202 commands exited with 1 after 15 s.
- **Cause:** Since 3a249cdf, each call that took effect superseded all others. Their clients repeated them in no order, and each repetition cost log entries.
- **Fix and cost:** those of [N381](N381-refused-command-starves-recovery.md).
- **Test:** `TestCallNeedsNoRepetitionAfterUnrelatedCalls` (controller). `TestConcurrentAdminCommandsAllTakeEffect` missed the bug, because its eight commands run only once.
