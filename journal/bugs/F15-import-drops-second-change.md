# F15: an import dropped a key's second change within one revision

**Found by** a model tester of backup, restore and import.

**Symptom.** After a transaction that deleted and put a key, the key was lost. After a put and a delete, it stayed.

**Cause.** A shard stores one version per key and revision, and took the second change for a duplicate.

**Fix.** The import stores the last change, or nothing for a key that the revision creates and deletes. A watch could not replay the other events, so the history
floor rises to that revision. [The final comparison](F14-import-mixes-histories.md) would now find such a loss too.

**Cost.** Watches from before such a transaction expire. Kubernetes sends none.

**Tests.** `TestImportKeepsLastChangeOfKeyInRevision`.
