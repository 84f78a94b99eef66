# F12: an import believed a former etcd leader that a lease had ended

**Found by** a model tester of backup, restore and import.

**Symptom.** After ten pauses of etcd's leader, 5 or 6 of 30 keys with an hour left were deleted at the cut-over.

**Cause.** `LeaseTimeToLive` is not linearizable. The import cached an answer of -1 for good.

**Fix.** A TTL that is read during the copy is only an estimate, which [the cut-over corrects](F11-import-keeps-old-lease-deadlines.md). There, all TTLs come from one
member, which must commit a request in the same term before and after them. A key whose lease etcd still does not know after that fails the import.
By reading, a leader that has not yet restarted its leases reports a TTL that overflowed the conversion. That now counts as the granted TTL.

**Cost.** Two requests per lease at the cut-over.

**Tests.** `TestImportCorrectsLeaseThatMemberDidNotKnow`, `TestLeaseAnswersDuringElectionAreNotTrusted`.
