# N830: a range delete gave queued lists a second wait

**Found by** a model tester, on real processes. No release has it: it came with the fix of N771. **State:** fixed.

- **How it showed:** beside 1,500 selector lists without a limit, one range delete of 3 s made 938 of them fail after 70 to 77 s, beyond an API server's timeout. Without it, all ended within 50 s.
- **Cause:** a list gives up its turn while it waits for a deletion, and then queued for another 45 s. Its 20 s for deletions also ran during that wait, so a later deletion failed it at once.
- **Fix:** the 45 s count from the request, and the time in the queue does not count toward the 20 s. In the same script, each list then ended within 45.3 s (one run).
- **Cost:** a list that loses its turn to a deletion after 45 s is refused, unless a turn is free.
- **Test:** `TestRangeDeletionsDoNotProlongTheWaitForATurn` (gateway) fails without either part.
