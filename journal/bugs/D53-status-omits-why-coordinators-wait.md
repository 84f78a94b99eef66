# D53: status does not say why the coordinators wait for an operator

**Found by** the simulation ([rare seeds](../rare-seed-failures.md)). **State:** status is fixed. The wait remains, and no fix of it is possible.

- **How it showed:** after a power loss from which a coordinator did not return, `kshard status` said only that a majority must run, although it did.
- **Cause:** status comes from the catalog's leader, and there was none.
- **Fix:** a gateway that reaches no leader probes the coordinators. Its error names those that are absent, that wait for their disk check or that have lost their disks, and the way out. It uses a message that every release answers.
- **The wait itself is right:** a sixth coordinator that is no witness yet leaves five, which cannot tell that power loss from a rollback. Status allows no stop in that time.
- **Cost:** a call that fails takes up to 0.5 s longer.
- **Test:** `TestStatusNamesWhyTheCatalogWaitsForAnOperator`. `TestKnownIssueSixCoordinatorsWaitAfterAPowerLossAsTheSixthJoins` is the expected failure of the wait.
