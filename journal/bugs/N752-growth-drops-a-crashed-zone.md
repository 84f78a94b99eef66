# N752: added coordinators make the catalog depend on one zone

**Found by** a model tester of the fix of [E38](E38-spare-coordinator-votes.md). **State:** fixed. v0.6.0 has it too.

- **How it showed:** coordinators 1, 2 and 3 are in zones a, b and c. Kill and start node 3 three times. `status --wait-until-safe --zone a` succeeds.
  Add coordinators 7 in zone a and 8 in zone b. The voters become 1, 2 and 7 instead of all five, although all nodes run, and no write succeeds without zone a.
  With SIGTERM instead of the kills, all five vote and writes continue. v0.6.0 ends with the voters 1, 2, 7 and 8, and stops too.
- **Cause:** the growth to five passes through four voters, two of them in zone a. `SelectReplacement` lets a crash-looping node's replica leave its zone
  if the group already has a critical zone, so node 8 replaced node 3 about 90 ms after node 7 was added. The rule for the voters then removed node 8.
- **Duration, by reading:** until the penalty of node 3 ends, which takes up to an hour. Status shows an advisory problem that asks for a spare coordinator in another zone.
- **Fix:** a crash loop moves no replica of the catalog while that has four, seven or eight voters.
- **Cost:** such a move waits for the next step of the growth or the shrinking.
- **Test:** `TestGrowthKeepsTheZoneOfACoordinatorThatHasCrashed`.
