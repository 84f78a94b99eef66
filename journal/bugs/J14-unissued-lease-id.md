# J14: a lease ID that was never issued is accepted

**Found by** [the work on the etcd API](../etcd-api-boundary.md), by reading. **State:** fixed. An ID that a gateway has reserved counts as granted.

- **How it showed:** one in 65,536 arbitrary IDs passed for a lease, and its key got the TTL that the ID encodes. kube-apiserver sends only IDs that it was granted.
- **Cause:** a lease had no state, and its ID has 16 bits of checksum.
- **Fix:** the catalog counts the reserved serial numbers of each TTL. A gateway refuses an ID above the count, but only on a state that it has fetched after the call.
  From the 33rd TTL on, all share one counter.
- **Cost:** a grant that needs a new range waits for the catalog's leader, and fails after 10 s without one. So does the first use of that range on a gateway with an older state.
  Each range is half as large as the gateway's grants so far: a million grants take 33 commands, by calculation.
- **Tests:** `TestClusterAcceptsOnlyItsOwnLeaseIDs` in `test/operations` fails without the fix. `TestKnownIssueUnissuedLeaseIsAccepted` in `internal/gateway/frontend` shows the other clusters.

## An upgraded cluster cannot be exact

In v0.4.0, a grant changes only a counter in one gateway's memory, which starts at a random value. Take two runs that differ only in whether an ID was granted,
and upgrade both before its first use. Their stored state is equal. That release promises that any gateway accepts a granted ID at any time, so both runs must accept it.
The same holds for a catalog recovery, which may have lost the last reservations, and for a restore, since the source may have granted IDs after the backup.

## Tracking now always resumes

That argument rests on the promise "at any time", which no API server needs: it reuses a lease for 60 s. The promise now ends at a restore or a catalog recovery, which keep the record.
A cluster without one counts grants from format 6, and refuses other IDs ten minutes later, by the catalog's replicated elapsed time. In format 5, replicas of v0.5.0 would diverge.
An API server that keeps running through a restore can fail its writes with a TTL for up to 60 s after its last grant. The test is `TestUpgradedClusterRefusesUnreservedLeasesAfterTheGracePeriod`.

## An import discarded the record

`BeginIngest` cleared it for every restore and import, and so did an attempt that was then aborted. The argument above does not cover an import: etcd's leases are not copied,
and all but one in 65,536 of their IDs fail the checksum anyway. The others got an arbitrary TTL.

- **Fix:** `FinishIngest` clears the record, unless it ends an import or an abort.
- **Cost:** the grants of an imported cluster now need the catalog's leader as often as those of a new one.
- **Wrong first:** the catalog recognized an import by the history that it kept. If the empty cluster had issued etcd's last revision, there was none, and the record was still cleared.
  Such an import now sends -2 as its history floor, where a restore sends -1, and the gateway sets `FinishIngest.IsImport` (format 5). Earlier gateways treat all negative values alike.
- **Limit:** the program of v0.4.0 sends -1 for both, so its import without history still counts as a restore.
- **Tests:** `TestImportedClusterAcceptsOnlyItsOwnLeaseIDs` in `test/migration` and `TestImportAndAbortKeepTheRecordOfLeases` in `internal/server/node` fail without the fix.

## Other designs

| Design | Verdict |
|---|---|
| Use the 22 serial bits as checksum | It lowers the rate to 2^-38, but all grants of one TTL get one ID. A Txn that compares `lease` would then take another client's key for its own. |
| Record only the granted TTLs | 2^22 IDs of each still pass. |
| One catalog command for each grant | Tried, to refuse reserved IDs too. 64 concurrent callers got 166 to 198 grants a second instead of 15,600 to 19,200 (three alternating runs of 5 s on a busy machine). Every grant would wait for an election of the catalog. Any client could also make the catalog publish states to all nodes at its own rate, and evict the receipts of admin calls. |
