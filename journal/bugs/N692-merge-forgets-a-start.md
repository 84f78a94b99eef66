# N692: an LSN is attested after its disk has passed a check without it

**Found by** `TestListChangesLoseNoAttestedLSN`, seed 180 of its first version. It was not shown on real processes. **State:** fixed.

- **How it showed:** a minority stored an LSN. The disk was rolled back, and a majority stored its new start, which refuses that LSN. A later witness merged both and kept the old one, so the attester got its majority.
  A leader that had withheld the acknowledgement would commit an entry that the disk lacks.
- **Cause:** a merge kept the higher sequence number of a disk, whichever incarnation had it.
- **The same kind, found by reasoning:** an attester kept its acknowledgements across changes of the list. Two of five became a majority of three without another question.
- **Fix:** if each of two LSNs lacks a write of the other, a merge stores one without an incarnation, which refuses both. An attester and a batch count only the replies to queries under their present list.
- **Safety:** such a conflict proves a rollback, so no intact disk is refused. A start has W holders. One change later it still meets every majority, and before the next change a majority has merged it.
  Each release refuses both incarnations with such a record, since `recover catalog` writes the same form. A witness or an attester of v0.5.0 or v0.6.0 keeps the bug until its upgrade.
- **Cost:** one more round trip for the attestations that are in progress at a change of the list.
- **Tests:** `TestMergeKeepsTheStartThatForbidsAnAttestation` and `TestMinorityOfAFormerListAttestsNothing`, which both fail without the fix.
