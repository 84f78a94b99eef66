# E29: a token whose pod is on a dead shard gets 401 after 30 s

**Found by** a model tester, on 495467d5. **State:** fixed.

- **Cause:** upstream's token getter repeated the failed read through the loopback client, and its authenticator reports every error as 401.
- **Fix:** the getter reads once, and a filter answers 503, after 10 s. The cache of tokens passes no context or error through, so the filter matches failures by the token's namespace.
- **Cost:** an invalid token of that namespace also gets 503 during the outage. A TokenReview still reports an error text.
- **Test:** `TestSharedServerDeniesWithoutStore`.
