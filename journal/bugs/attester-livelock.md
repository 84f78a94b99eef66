# Two incarnations of one node reset each other's attestation

**Found by** a model tester of the witness protocol, by reading. **State:** fixed.

- **How it showed:** in a unit test, a leader's node never attested a restarted follower's mark while another group still withheld one of its former process.
- **Cause:** the attester had one progress for each node, and each request for the other incarnation replaced it.
- **Fix:** it has one for each incarnation, and deletes idle ones.
- **Test:** `TestMarkOfAFormerIncarnationDelaysNoOtherAttestation` in `internal/raftgroup` fails without the fix.
