# F37: lists of a type with many parts exceed a gateway's memory

**Found by** a model tester of clients. **State:** fixed.

- **How it showed:** 3,000 lists of a type with 64 parts took a 512 MiB gateway to 1,029 MiB.
- **Cause:** each list started one coroutine for each part before any admission, and was charged 4 KiB.
- **Fix:** all lists share a bounded number of extra coroutines. A list that gets none counts its parts in sequence. Its call is charged 128 bytes for each further part.
- **Cost:** such a list takes one round trip for each part while the gateway has a backlog of counts.
- **Test:** `TestListsOfManyPartsShareABoundedNumberOfTasks` in `internal/gateway`.
