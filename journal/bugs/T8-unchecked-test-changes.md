# T8: seven changes to tests had no second reader

**Found by** the project's earlier reviews. **State:** checked.

- **How it showed:** 460cf61, 6406e0d, 1305a02, 0a9f20e, 028627e, 3e3f067 and 0b3b5bc changed tests or checks, and nobody else had checked them.
- **Cause:** the author of a change decided alone that a test was wrong.
- **Fix:** a model reviewer that wrote none of them read each one, and found none that hides a bug of the product. [The verdicts](../replaced-tests.md#before-v040) give the reasons. No code changed.
- **What remains:** since 6406e0d, `TestBalancerSpreadsOnlyLeadersIfNothingIsNearItsLimit` can pass without any balancing. A stricter test must first put all leaders on one node.
- **Tests:** `TestTransfersSpreadLeadersAndThenStop` fails if no transfer is planned. `TestExpiryAgeIsNotTheAgeOfTheRun` fails if an expiry gets the age of the run.
