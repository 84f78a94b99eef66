# N191: unread watch responses took a gateway past its memory limit

**Found by** a model tester of the gateway's limits.

- **How it showed:** one unread stream took a gateway of 256 MiB to 630 MiB.
- **Cause:** a response held a subslice of its topic's log, which retained all events of that array without a charge.
- **Fix:** each response gets its own slice. The same script now peaks at 77 MiB.
- **Cost:** one allocation for each response; not measured.
- **Test:** `TestResponseDoesNotAliasTheTopicLog`.
