# N769: unread streams hold the start queue

**Found by** [a model's review](../protocol-review-17.md), on the synthetic store. No release has it. **State:** fixed.

- **How it showed:** beside eight streams whose clients did not read, and any backlog of pages or history, a long list waited 45 s. Beside seven, it waited 15 ms.
- **Cause:** `countActiveLists` counted every started list, and no list starts by time alone before `maxStartDelay`.
- **Fix:** it omits the lists that wait for their client, their client's memory or a failed shard, as the turns of filtered lists do.
- **Limit:** a client that requests a page at least every 5 s still counts, because a gateway cannot tell its pauses from pages on other gateways.
- **Test:** `TestUnreadStreamsDelayNoLongListDuringABacklog` (gateway).
