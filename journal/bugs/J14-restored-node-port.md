# J14: after an undo, a new Service could take a restored node port

**Found by** the project's earlier reviews and runs.

**Symptom.** For up to 3 minutes, the API server accepted a second Service with the same node port.

**Cause.** The undo wrote the Service, but not the API servers' allocation bitmap.

**Fix.** It sets the bits with a conditional write before it writes the Service, and at its end fails if two Services share a restored port or address. If it has restored a bitmap
itself, it adds all live Services to it. The bitmaps of cluster IPs get the same treatment, which only a unit test covers. An encrypted Service cannot be read, and is still only named.

**Cost.** Three or more reads and up to three writes per restored Service, one Service at a time.

**Tests.** `TestUndoReportsWhatKubernetesWouldReject`, `TestAddAllocationsSetsOnlyBitsInRange`.
