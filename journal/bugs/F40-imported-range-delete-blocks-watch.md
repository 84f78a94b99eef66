# A large revision in an import's history blocked watches

**Found by** a model tester of watches.

**Symptom.** After one DeleteRange of 40,000 keys in etcd during an import, a watch across that revision got neither events nor an expiry. Storage nodes reached their memory limit.

**Cause.** A reply never ends within a revision. The transport dropped it above 128 MiB, and the gateway asked again.

**Fix.** A replica stops reading at 16 MiB of decoded changes of one revision. It returns the events before that revision, and then `StatusCompacted`, so the client relists.
A gateway expires the watch too if the parts of one revision from several routes exceed its event memory. The ingest's check for client data has the same bound and the same results as before.

**Rejected.** Pages within a revision. A client resumes by revision, so the gateway would still have to hold all of it.

**What failed.** The second test hung: the eviction that F36 had introduced marked the assembling topic as changed although it had freed nothing, and so ran forever.

**Cost.** A revision of 16 to 128 MiB on one shard, which was delivered, now expires the watch.

**Test.** `TestChangesEndBeforeAnOversizedRevision` and `TestSharedRevisionIsDeliveredOrExpiresItsWatches`.
