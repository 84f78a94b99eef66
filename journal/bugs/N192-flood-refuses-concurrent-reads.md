# N192: a flood of one key got concurrent reads of another refused

**Found by** [a model tester of the gateway's limits](../testers/gateway-limits.md), whose report names the script. **State:** fixed.

- **How it showed:** 34 of 96 such calls were refused.
- **Cause:** the second open call of any key joined the quota of the flood's repeated calls.
- **Fix:** while that quota is full, a repeated call uses the quota of the first calls, if its key then holds at most a quarter of what is free there.
  The flood's keys hold more, and both quotas keep their size, so other namespaces lose nothing.
- **Limit:** a key with more concurrent calls is a flood too.
- **Test:** `TestFloodOfFewKeysLeavesMemoryForConcurrentReadsOfAnotherKey` fails without the fix.
