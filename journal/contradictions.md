# Contradictions in the documents

## v0.6.0

A model listed 18 at 495467d5, and another checked each against the code. No promise was weakened.

| | Subject | What is true | Outcome |
|---|---|---|---|
| C1 | A compacted revision expires, or a quiet watch resumes | A watch expires once a later change in its own range has been discarded. | P3 keeps its words. The API's page defines "compacted" for a watch. |
| C2 | No watch cache, or one for kubelets | kshard-apiserver has none. Its 5 s of recent events serve only watches, and its informers are upstream's. | The page gives `false`, and names kube-apiserver with kubelets as the exception. |
| C3 | Events and leases on one shard | The move works, also [under the reference rates](move-throttle.md#events-and-leases-on-separate-machines). Separate shards are advice on capacity. | The prohibition became that advice, in one place. |
| C4 | Other calls change nothing | Range deletes and Defragment are supported. Only unsupported calls change nothing. | README corrected. |
| C5 | `count` is exact | Unless the request has a hint, which only its sender sees. | The table of calls says so. |
| C6 | Stalls of 10, 20 or 45 s | 10 s bounds the recovery from a fault. The others are waits for other requests. | The bound stays, and its page names both waits. |
| C7 | P9, or shared quotas | A flood still affects other users of its type and namespace. | P9 stays. That is the known issue [D66](bugs/J18-flood-delays-its-own-client.md), and the page says so. |
| C8 | What accepting a disk loses | Only writes that this disk has lost and the absent nodes alone have. A power loss causes none. | Both sections say so. An absent node returns with an empty disk. |
| C9 | Every value has a checksum | Blocks and log entries always have one. Values have their own from format 4. | Documents corrected. |
| C10 | The alert of a backup's lag | It waited 5 more minutes. | **Product:** it fires at its second evaluation above a minute. Test: "a continuous backup stops" in `alerts_test.yaml`. |
| C11 | One fault, one alert | A dead shard also raised that alert, and on a standby `KshardStandbyLags`. | **Product:** both are silent during an outage of their cluster. Test: "a shard without a leader stops the backups". A standby is another job, so it still alerts if its source stalls. |
| C12 | A damaged backup is refused | A damaged base is replaced by the previous one, which gives the same state. | **Help** corrected. Test: `TestHelpStatesTheExceptionsOfTheManual`. |
| C13 | No new cluster beside a former gateway | Only a node that reaches the new coordinators prevents the founding (`catalog/bootstrap.go`). | The step applies to reused addresses. A standby has its own. |
| C14 | A reader changes nothing | It changes no key, but its continuous backup holds history. An erasure names that backup ([N702](bugs/N702-erasure-waits-for-a-stopped-backup.md)). | **Help** lists the reader's commands, and `backup` and `erase` name the hold. The same test. |
| C15 | Any node can go back | Not a voting coordinator to v0.5.0, after a recovery without `--min-revision`. | Enforced as [D1](bugs/D1-downgrade-after-catalog-recovery.md). The sentence names the exception. |
| C16 | When lease IDs become invalid | Also once after an upgrade, in a cluster that [has no record of its grants](bugs/J14-unissued-lease-id.md). | The API's page says so. |
| C17 | A move's duration under load | New writes do not count toward the throttle, but the copy yields to them. | Document corrected. |
| C18 | One replica; combined roles | Both are allowed. One replica tolerates no failure, and a high load needs separate coordinators. | Both pages and the sample say so. |

## v0.4.0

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
