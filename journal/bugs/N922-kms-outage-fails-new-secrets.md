# N922: in a KMS outage, kshard-apiserver cannot read the Secrets of a new seed

**Found by** a model tester of the clients. **State:** open.

- **How it showed:** another API server restarted, and wrote a Secret with its new KMS v2 seed. The plugin then failed, and reads of that Secret and lists of Secrets got status 500. kube-apiserver served them.
- **Cause:** kube-apiserver's informer decrypts each Secret when it is written, which caches the seed. kshard-apiserver does that only at its start.
- **Why it is open:** each server would have to watch all Secrets, which is the cost that it exists to avoid. No cheaper fix was attempted.
- **Test:** `TestKnownIssueKMSOutageFailsSecretsOfANewSeed` (apiserver/shim) is the expected failure. A fake transformer caches seeds as KMS v2 does, and a fake store holds the other server's Secrets.
