# E38: a spare coordinator in a new cluster's file votes

**Found by** a model tester of the core record. **State:** fixed.

- **How it showed:** six coordinators and a spare lost power, and the spare stayed down. The others waited for an operator, as seven witnesses must.
- **Cause:** founding and `recover catalog` made every coordinator a voter, and only growth selected a size. Nothing removed a healthy voter, so a drain of one of five also left four.
- **Fix:** `placement.PlanVoters` selects the voters in all those cases. The controller removes a surplus voter once all replicas are caught up, which repairs a cluster of v0.6.0.
  Status allows no stop while such a step is due, because four voters can depend on one zone.
- **Safety:** a removal is the step of a drain, so the Raft group and the witnesses still change by one member at a time.
  Before the first catalog state, a founder takes the witnesses from its founding record. A majority of the cluster file could consist mostly of spares, which are no witnesses afterward.
- **Other releases:** a founder or a plan of v0.5.0 or v0.6.0 still selects all. Their leaders never add a voter that this rule has removed from a group that survives each zone.
- **Cost:** a drain of one of five coordinators takes a second removal. Five coordinators with three in one zone now have three voters, which survive that zone but not two nodes.
- **Tests:** `voters_test.go` in `internal/coordinator/controller` and in its `placement`. The latter starts from every group of up to seven coordinators in up to three zones, and requires the result of a founding.
