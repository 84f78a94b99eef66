# N911: each election of the catalog postpones the automatic activation of a format

**Found by** a model tester of the core. **State:** open.

- **How it showed:** with all nodes upgraded, two of two clusters stayed in format 6 for 13 and 15 minutes instead of ten. The second had no injected fault, only three elections on a host that withheld CPU time.
  By inference, a cluster of hundreds of nodes may never activate it.
- **Cause:** `activateVersionAfterDelay` counts 21 successful probes of all nodes in one term, and starts again after one that a node misses. Neither the log nor status says so.
- **Change:** no fix was tried. The manual and the help state the condition, and the upgrade ends with `kshard finish-upgrade`.
- **Test:** `TestKnownIssueElectionRestartsTheActivationDelay` (controller) is the expected failure.
