# F46: many long type names exhaust the coordinators

**Found by** a model tester of clients. **State:** fixed.

- **How it showed:** after 10,000 keys of 4 KB, each with its own type, `kshard status` failed and all coordinators passed their memory limit.
- **Cause:** the survey of types and status held every name.
- **Fix:** the survey names at most 1 MiB of types, and none with a prefix above 960 bytes. It sums the others' keys in one row, `(other)`.
- **Cost:** status does not name the types beyond about 10,000.
- **Test:** `TestTypesBeyondTheLimitsAreCountedTogether` in `internal/coordinator/controller`.
