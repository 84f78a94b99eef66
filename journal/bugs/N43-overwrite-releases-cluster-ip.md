# N43: an overwrite released the cluster IP of a live Service

**State:** fixed. Opaque Services [need a confirmation](../unverified-results.md).

**Found by** a model tester of the fixes to import, backup and undo.

**Symptom.** A new Service had the cluster IP of a deleted one. After `restore --prefix /registry/ --overwrite`, the API server gave that address to a third Service.

**Cause.** The command refused the old Service, but overwrote the IPAddress object. That then named an absent parent, so the API server deleted it.

**Fix.** An IPAddress is kept while a live Service has its address. An encrypted Service cannot be read, so all live ones are kept while one exists.

**Cost.** One list of the Services if the selection has IPAddress objects.

**Test.** `TestOverwriteKeepsIPAddressOfLiveService`.
