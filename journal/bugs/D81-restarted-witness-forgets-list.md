# D81: a restarted coordinator could forget a newer witness list

**Found by** a model, by reading v0.5.0's first protocol ([J1](J1-volume-snapshot.md)). **State:** not present.

- **Why not:** a witness writes a newer list to its log before it answers the merge that names it.
- **Tests:** `TestWitnessKeepsANewerListAcrossARestart`. `TestListChangesLoseNoAttestedLSN` restarts witnesses with old views.
