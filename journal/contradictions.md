# Contradictions in the documents of v0.4.0

A model reviewer listed 19. Where one was a broken promise, the system was fixed or the README lists it.

| | Subject | Outcome |
|---|---|---|
| C1 | Expiry of a quiet watch | P3 has its original words, and compaction is defined for a range ([J13](bugs/J13-needless-expiry-and-late-compaction.md)). |
| C2 | Kubelets need a watch cache | The API server decodes each event for each selector watch, with any store. The README's limits say so. |
| C3 | Events and leases on one shard | The move works. Both pages now say that the reference load needs several shards for them. |
| C4 | 1,000 nodes | No build has run on 1,000 machines, and the README says so. |
| C5, C6 | Diverged replicas; a rolled-back disk | Fixed as J2 and J1. Their remainders are known issues. |
| C7 | The memory alert | It fires on the first sample above the limit. |
| C8 | Shared quotas | Partly fixed as J18. The rest is a known issue. |
| C9, C10 | All gateways withdraw; a coordinator needs storage nodes | Known issues (J28, N62). |
| C11 | Partial range deletes | Fixed as J12. |
| C12 to C14, C17 to C19 | Sizes, times and help texts | The documents were corrected. |
| C15 | A recovery activates a format | A plan keeps format 4. Format 3 still becomes 4. |
| C16 | `--min-revision` | `recover catalog plan` has it (J6). |
