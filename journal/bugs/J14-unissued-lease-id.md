# J14: a lease ID that was never issued is accepted

**Found by** [the work on the etcd API](../etcd-api-boundary.md), by reading. **State:** open; designs were compared with the code, and none has been built yet.

- **How it shows:** one in 65,536 arbitrary IDs passes for a lease, and its key gets the TTL that the ID encodes. kube-apiserver sends only IDs that it was granted.
- **Cause:** a lease has no state, and its ID has 16 bits of checksum.
- **Test:** `TestKnownIssueUnissuedLeaseIsAccepted` in `internal/gateway/frontend`.

## An upgraded cluster cannot be exact

In v0.4.0, a grant changes only a counter in one gateway's memory, which starts at a random value. Take two runs that differ only in whether an ID was granted,
and upgrade both before its first use. Their stored state is equal. That release promises that any gateway accepts a granted ID at any time, so both runs must accept it.

## Designs for a cluster that is founded in a new format

| Design | Verdict |
|---|---|
| Use the 22 serial bits as checksum | It lowers the rate to 2^-38, but all grants of one TTL get one ID. A Txn that compares `lease` would then take another client's key for its own. |
| Record each granted TTL in the catalog | It is cheap for Kubernetes, but no bound exists on the set, and 2^22 IDs of each such TTL still pass. |
| Count the grants of each TTL in the catalog, and use the count as the serial number | The fix left to try. It is exact until the count wraps. |

With the last one, each grant changes the catalog, and a gateway must fetch the current catalog before it refuses an ID. A restore and a catalog recovery lose counts,
so they would refuse granted IDs, or have to fall back to the checksum. The catalog would also have to record that no earlier release has granted a lease.
