# E17: bases were uploaded without end if their completion was slow

**Found by** a model tester. **State:** fixed.

- **How it showed:** with a server that answered CompleteMultipartUpload after 35 s, the writer took base after base, and status said that there was none.
- **Cause:** the client gave up after 30 s, and the writer took a failed call for a missing base.
- **Fix:** the client waits longer for a completion. After any upload, the writer lists the bases and reads the last one back ([the design](../backup-read-back.md)), and repeats that before its next attempt.
- **Cost:** that of the read-back.
- **Test:** `TestBaseWithoutAReplyIsNotRepeated`.
