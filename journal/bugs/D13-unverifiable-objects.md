# D13: a restore or an undo can succeed with objects that Kubernetes cannot use

**Found by** a model reader of [the design](../unverified-results.md). **State:** open; no fix is possible in the store.

- **How it showed:** with `--accept-unverified`, an undo exits 0 although an object may be unreadable, lack its owner or share a cluster IP. A full restore never checks readability, and `recover shard` only lists opaque objects.
- **Why it stays open:** the owners and addresses of an encrypted object need the API servers' keys, which kshard must not have. Readability depends on the configuration of API servers that start only after a full restore, so a good and a bad case give the command the same input. An undo refuses by default, and goes on only at the operator's statement.
- **Rejected:** a refusal of every full restore with an encrypted object. It would break the documented command for each cluster that encrypts Secrets, and every operator would pass the flag without a check.
- **Tests:** `TestKnownIssueRestoreDoesNotCheckReadability` (test/backup), expected to fail.
