# N920: a hung conversion webhook takes the memory of other types' watches

**Found by** a model tester of the clients, on kshard-apiserver. **State:** fixed.

- **How it showed:** 22 watch-lists of types whose webhook hung left one of 20 ConfigMaps without an event for minutes. They also held seats: [N921](N921-hung-webhook-holds-seats.md).
- **Cause:** a watcher decoded a whole group, at 30 s for every ten objects, while it held its reservation and its seat. Those that waited for the memory held their seats too.
- **Fix:** a new watcher converts one object before it asks for memory, and releases its seat if that takes 0.5 s. A group's decoding stops at the first error, and releases the seat after 0.5 s without an object.
  After 10 s without one, the watch ends with status 429 if others wait for memory.
- **Result:** in one run of each of the tester's scripts, the ConfigMaps took 0.2 s, with one type and with 22.
- **Cost:** one more call of the webhook for each watch-list. An abandoned group, at most 128 KiB or one object, is outside the budget until the webhook's timeout.
- **Test:** `TestHungWebhookBlocksNoOtherType`.
