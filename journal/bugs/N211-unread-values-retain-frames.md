# N211: unread responses retained the peer frames of other reads

**Found by** a model tester of client protocols, with `unread-gets-exceed-gateway-memory` in test/reproductions/client-protocols. **State:** fixed.

- **How it showed:** a slow reader of small objects beside a fast one took a gateway of 256 MiB to 512.
- **Cause:** a decoded value aliased all frames of one socket read, and all values of a `ReplicaReadReply`. Its response was charged only for its own size.
- **Fix:** each frame gets its own copy, and so does each value of that reply. The script peaks at 96 MiB, and at 88 with lists.
- **Rejected:** a copy for each response, since thousands of readers can share one value.
- **Cost:** an allocation for each frame instead of each socket read, and a copy for each key that is read from a replica. The effect on throughput was not measured.
- **Test:** `TestReadValueRetainsNoOtherValue` fails without the fix.
