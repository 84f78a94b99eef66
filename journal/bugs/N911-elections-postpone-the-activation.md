# N911: each election of the catalog postpones the automatic activation of a format

**Found by** a model tester of the core. **State:** fixed for missed probes, open for elections.

- **How it showed:** with all nodes upgraded, two of two clusters stayed in format 6 for 13 and 15 minutes instead of ten. The second had no injected fault, only three elections on a host that withheld CPU time.
  By inference, a cluster of hundreds of nodes may never activate it.
- **Cause:** `activateVersionAfterDelay` counts 21 successful probes of all nodes in one term, and started again after one that a node missed. Neither the log nor status says so.
- **Fix:** a probe that a node misses does not count, but keeps the count. An answer with an older version resets it. The operator thus still has the whole delay with all nodes up,
  and the activating probe still needs every node's answer. `TestOnlyAnOlderVersionRestartsTheActivationDelay` fails without the fix.
- **Open:** the count is in the controller's memory, so an election resets it. Keeping it would need stored state, which format 6 lacks. A probe still counts only if all nodes answer it.
  The manual and the help state the condition, and the upgrade ends with `kshard finish-upgrade`.
- **Test:** `TestKnownIssueElectionRestartsTheActivationDelay` (controller) is the expected failure.
