# F48: a Txn with a large response is applied, and always answered Unavailable

**Found by** a model tester of clients. **State:** fixed.

- **How it showed:** a Txn that puts 1 MiB and reads it 30 times wrote the key, and got `the response was dropped` on an idle gateway.
- **Cause:** the response was encoded whole and charged its encoded size, which exceeded the connection's share.
- **Fix:** it is encoded one operation at a time, and charged for the two values that a Txn on one key can hold.
- **Cost:** none.
- **Test:** `TestTxnResponseMayExceedTheMemoryLimit` in `internal/gateway/frontend`.
