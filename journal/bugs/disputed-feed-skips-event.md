# A disputed replica's feed skipped an event

Found by simulation seed 3940 at 64a9787. The fix of J2 had introduced it, and no release has it.

**How it showed.** A watch lacked a delete that a replica applied just after it had learned of a dispute.

**Cause.** The replica ended its feeds before it published the entry's events, with a last update through the entry's revision.

**Fix.** A disputed feed ends without a last update. The gateway continues from its last one.

**Test.** `TestFeedOfADisputedReplicaEndsBelowTheEntryThatItOmits`.
