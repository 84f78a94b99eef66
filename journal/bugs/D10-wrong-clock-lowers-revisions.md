# D10: a wrong clock or a running predecessor lets revisions go back

**Found by** a model reader of [the design](../revision-floors.md). **State:** open; no fix is possible.

- **How it showed:** a restore whose machines were all ahead by over 5 s, or a cluster that still serves, issues revisions above those of its successor.
- **Why it stays open:** the second restore has the same backup, the same empty cluster and the same clocks whether or not the first one ran. So it selects the same floor in both cases, and the first one can be ahead by any amount. A predecessor that still serves passes any floor. The commands already compare every clock and revision that they can reach. A recovered catalog starts at or above the floor of its plan, which all nodes' clocks have checked, so a wrong clock at its first start matters only for another successor.
- **Rejected:** a record of floors in the location. A restore may have a copy, a pipe or read-only credentials, and the records on the operator's machine that v0.5.0 kept failed in the same way (N552, N571).
- **Tests:** `TestKnownIssueRestoreAfterOneWithAFastClockLowersRevisions` (cluster), expected to fail.
