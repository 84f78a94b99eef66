# N626: kshard-apiserver is ready without having decrypted a Secret

**Found by** a model tester of the API servers, at d7491697. **State:** fixed.

- **Promise:** AS2. Neither difference is in the manual's table.
- **A removed key** (`server-without-key-becomes-ready.py`): store a Secret, and start a second server whose encryption configuration lacks that key. kshard-apiserver passes `/readyz`
  and answers 500 for the Secret, in 2 of 2 runs. kube-apiserver 1.37 stays unready, which stops a rolling change of the keys at its first server.
- **A KMS v2 outage** (`kms-outage-fails-secret-reads.py`): store a Secret, restart the server, wait until it is ready, and make the plugin's Decrypt fail. kshard-apiserver answers 500
  for the Secret, in 2 of 2 runs. kube-apiserver 1.37 serves it, also without its watch cache.
- **Cause:** upstream's informer of Secrets decrypts all of them before the server is ready, which verifies the keys and fills the cache of KMS seeds. `listers/informer.go` replaces
  it with one that reads nothing and is always synchronized.
- **Fix:** with an encryption configuration, the check `kshard-decryption` passes once the server has decrypted each Secret, and each object of the other replaced types that it encrypts.
- **Cost:** such a server reads those objects at each start, and is not ready while one of their shards is down, like kube-apiserver.
- **Test:** `TestSharedServerWithoutAKeyIsNotReady`.
