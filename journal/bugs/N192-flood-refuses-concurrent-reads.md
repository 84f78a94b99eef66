# N192: a flood of one key gets concurrent reads of another refused

**Found by** [a model tester of the gateway's limits](../testers/gateway-limits.md), whose report names the script. **State:** open.

- **How it shows:** 34 of 96 such calls were refused.
- **Cause:** the second open call of any key joins the quota of the flood's repeated calls.
- **Fix:** none tried yet.
- **Test:** only the script.
