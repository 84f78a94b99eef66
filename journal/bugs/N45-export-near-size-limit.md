# N45: `restore --to-etcd` refused an object near the size limit

**Found by** a model tester of the fixes to import, backup and undo.

**Symptom.** A key and value of 50 bytes below 1.5 MiB failed the load with `request is too large`. v0.4.0 passed.

**Cause.** The fix of F9 added two compares to each put.

**Fix.** After that refusal, the command checks the fence and sends a plain put exactly once. An acknowledged put then has no delayed copy, and any other outcome fails the load.

**Cost.** A failure of an etcd member during such a put fails the load.

**Test.** `TestExportLoadsObjectNearSizeLimit`.
