# N324: a starting gateway answers MemberList with no members

**Found by** a model tester of the API and its clients. **State:** fixed.

- **How it showed:** when gateways started 5 s before the coordinators, 10 of 10 clients with `AutoSyncInterval` replaced their endpoints by an empty list, and never connected again.
- **Cause:** `listMembers` read the catalog state before the gateway had received one. kshard's own admin client knew that, and took a zero cluster ID for an error.
- **Fix:** the gateway returns that error itself, as `Unavailable`. A linearizable call, which clientv3 sends, also fails while the catalog has no gateway. 0 of 10 clients then failed.
- **Cost:** `etcdctl member list` fails on a gateway until it has the catalog.
- **Test:** `TestMemberListFailsInsteadOfBeingEmpty`.
