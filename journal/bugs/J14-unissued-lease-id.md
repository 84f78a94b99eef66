# J14: a lease ID that was never issued is accepted

**Found by** [the work on the etcd API](../etcd-api-boundary.md), by reading. **State:** open; no fix has been tried yet.

- **How it shows:** one in 65,536 arbitrary IDs passes for a lease, and its key gets the TTL that the ID encodes. kube-apiserver sends only IDs that it was granted.
- **Cause:** a lease has no state, and its ID has 16 bits of checksum.
- **Fixes left to try:** the 22 serial bits could become checksum, but IDs of v0.4.0 must stay valid for their TTL of up to 388 days. An exact answer needs
  a replicated record of each grant.
- **Test:** `TestKnownIssueUnissuedLeaseIsAccepted` in `internal/gateway/frontend`.
