# N54: an admin command fails after 1,365 commands without effect

**Found by** a model tester of the fixes to the operator's commands. **State:** fixed.

- **How it showed:** in a healthy cluster, a repeated `kshard balancer on` failed with `too old` until its timeout.
- **Cause:** the fix of F20 gives all attempts of a call one catalog version. If all receipts have that version, the call's own first proposal evicts one, which makes its next proposal too old.
- **Fix:** from format 5, the version advances after 64 receipts.
- **Cost:** none measured.
- **Test:** `TestCallsThatChangeNothingNeverBecomeTooOld` in `internal/coordinator/catalog`.
