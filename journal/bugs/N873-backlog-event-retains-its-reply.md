# N873: an event from a feed's gap retains its whole reply

**Found by** a model's review of [the backlog of feeds](../feed-backlog.md), by reading. **State:** fixed. The retained memory was not measured.

- **Cause:** decoded values share their message's buffer. One watched event thus kept up to 1 MiB of unwatched ones, and was charged only for itself.
- **Fix:** `readBacklog` copies the values, as `handleUpdate` does.
- **Test:** `TestEventOfABacklogRetainsNoReply` in `internal/gateway/watch`.
