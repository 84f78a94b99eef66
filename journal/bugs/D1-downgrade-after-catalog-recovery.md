# D1: a coordinator that goes back to v0.5.0 after a catalog recovery diverges

**Found by** [a model's review](../protocol-review-12.md). **State:** fixed, except for a plan that v0.6.0 has applied.

- **How it showed:** for one state and the entry that opens the first epoch, the two programs computed the history floors 5000 and 1000.
- **Cause:** a plan without `--min-revision` leaves the floor to that entry, and v0.5.0 lacks the rule.
- **Fix:** in format 5, `apply` stores a record of format 6 on each voter's disk, under a key that only v0.5.0 reads. That program exits with its error for a later format, and the plan announces it.
  The controller changes no replica of the catalog until the epoch is open, so a later one starts from a state after that entry. A repeated plan with `--min-revision` removes the record.
- **Rejected by reasoning:**
  - The only commands of v0.5.0 that raise the floor begin and finish an ingest. They are not atomic, and an unfinished range delete refuses them.
  - An entry that v0.5.0 cannot decode would stop such a coordinator at a time that depends on who leads.
  - A floor from the plan lets an old plan leave watches silent.
- **Cost:** those coordinators cannot go back, even long after the entry. A cluster that only ran v0.5.0 needs `--min-revision`, or that release's own `recover catalog`, to continue with it.
- **Limit:** a disk to which v0.6.0 has applied a plan has no record.
- **Test:** `TestPreviousReleaseStartsAfterACatalogRecoveryOnlyWithAMinimumRevision`, with the real v0.5.0. `TestKnownIssueRecoveryByV060LetsV050OpenTheFirstEpoch` is the expected failure: it shows that v0.5.0 accepts such a disk, and does not compare the two floors.
