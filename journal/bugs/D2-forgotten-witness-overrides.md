# D2: an upgraded node forgets the witness overrides of v0.5.0

**Found by** a model, by reading the code. **State:** fixed.

- **How it showed:** it was inferred. A write and a later check by v0.5.0 could use different storage nodes for one disk, so a snapshot could pass.
- **Cause:** an upgraded witness omitted its overrides from replies, an upgraded owner claimed to have adopted all, and the attester ignored pending ones.
- **Fix:** all three now follow v0.5.0, until the owner has [retired its storage witnesses](../mixed-cluster-witnesses.md).
- **Cost:** none after the retirement.
- **Tests:** `TestAttestationUsesTheOverridesOfThePreviousRelease` and `TestWipedCoordinatorRestoresTheOverrides`.
