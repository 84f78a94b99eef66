# J8: a follower acknowledges an entry before it verifies it

**Found by** [the fifth protocol review](../protocol-review-5.md), by reading. **State:** the loss is fixed in format 5.

| Claim | Result |
|---|---|
| If all followers receive an entry altered and the leader's disk is lost, the value is lost. | Reproduced in a test: the entry committed with one intact copy. An append now carries a checksum of its entries, and a follower drops one that fails it. |
| A zeroed header passes for a value without a checksum. | Fixed before v0.4.0 by [the checksum revision](../value-checksums.md#a-zeroed-header), up to the gateway's last check, which follows one that has the revision. |
| An unacknowledged write that is altered in the leader makes its key unreadable, if its gateway also stops. | True, and unchanged. No acknowledged write is lost and no answer is wrong: the write's outcome was unknown, reads fail, and the alarm names the key to overwrite. |

- **Rejected:** verifying each value in the follower. An entry that is altered in the leader's own log would be refused for ever, and stop the shard.
- **Cost:** one CRC-32 of each append on each side, and up to 5 bytes.
- **Tests:** `TestFollowersAcknowledgeNoAlteredEntry` in `internal/raftgroup`. The simulation's fault "altered messages" now alters appends too.
