# N434: splits into thousands of parts caused elections of the catalog

**Found by** [a model tester of the late fixes](../testers/late-fixes.md), as a lead. **State:** fixed.

- **How it showed:** eight splits into 1,024 parts each caused 15 and 23 elections in two runs on a busy machine, and one command failed.
- **Cause:** two steps took quadratic time on the leader's event loop. `describeRules` scanned all violations for each rule (37% of the coordinators' CPU time),
  and `ReplaceRules` copied the routing table twice for each new rule (20%).
- **Fix:** a binary search, and one copy. The results are the same, so no format changes.
- **Notes:** the lead named only the first step. With that fix alone, one election remained. The controller still reads all rules in each round, and a waiting command searches them for each of its parts.
- **Cost:** none.
- **Tests:** `TestManyRulesDoNotEachCopyTheRoutingTable` (catalog) fails without the second fix. `TestDescribeRulesAgreesWithAScanOfAllViolations` (controller) checks the result of the first.
  `TestManyRulesDoNotEachScanTheViolations` counts its reads of violations: with a scan for each rule, 403,204 against a limit of 22,528.
  `many-parts-cause-elections.py` had no election in three runs. With a ninth split that waits for its parts, it had one election in three further runs, at a load average above 40. No command failed.
