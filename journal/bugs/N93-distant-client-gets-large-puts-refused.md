# N93: an idle gateway refuses the large puts of a distant client

**Found by** a model tester of the fixes for connections. **State:** fixed. A regression from [N24](N24-paused-client-blocks-large-writes.md).

- **How it showed:** at a round trip of 500 ms, a gateway of 256 MiB answered 4 to 7 of 25 puts of 750 KB with `too many requests`.
- **Cause:** the upload limit of 0.7 MB admitted one put in each round trip, and the rest reached the admission timeout of 12 s.
- **Fix:** the limit is at least 2 MiB, or a tenth of the memory for calls if that is less. A request that has memory, and waits only for the uploads of its connection, waits for up to a minute.
- **Cost:** a paused client holds more of a small gateway's memory, and the starts of its waiting requests for longer.
- **Tests:** `TestSmallestGatewayAdmitsSeveralUploadsOfOneFlow` and `TestAdmissionTimeoutRestartsWhileMemoryIsFree` in `internal/gateway/frontend`.
