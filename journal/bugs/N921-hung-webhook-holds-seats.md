# N921: watch-lists behind a hung conversion webhook hold the seats of priority and fairness

**Found by** a model tester of the clients, on kshard-apiserver. **State:** fixed, apart from the limit below.

- **How it showed:** 60 watch-lists of types whose webhook hung held 360 of 368 seats. Another account's reads took up to 13 s.
- **Cause:** a watcher kept its seat while it decoded a group, and while it waited for the memory that [N920](N920-hung-webhook-blocks-other-types.md) had taken.
- **Fix:** a new watcher converts one object before it asks for memory. It releases its seat if that, or a group's decoding, takes 0.5 s for an object. The reads then took at most 1 s, in one run.
- **Limit:** if the first four objects exceed 64 KiB or need no conversion, or the webhook hangs only later, watchers still queue with their seats, and each turn takes 10 s.
- **Tests:** `TestHungWebhookBlocksNoOtherType`, and the expected failure `TestKnownIssueWatchersBehindAHungConversionKeepTheirSeats`.
