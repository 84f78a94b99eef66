# Review of the last fixes

A model that wrote none of the code read the changes from 25960d19 to eca6d0c0. A verdict that names no run rests on reading alone.
It found one defect, which is fixed, and which no release has: in [N990](bugs/N990-skip-is-recorded-at-a-later-limit.md), a promoted standby lacked a write after two concurrent skips.

## What was traced

| Subject | Verdict |
|---|---|
| D31, altered values in a backfill | No fault. Only the leader reads values, and the step carries both the unknown term and the flag, so replicas agree. A step with the flag needs format 7. Every hint passes that term. |
| D33, stored drain queries | No fault. A deletion needs the same evidence as before: a drained member with the whole log and the same last leader. The record is written only in format 7, and read only on a verified disk. |
| N960, probe timeouts | Only timing. A founder still needs every configured node, and no reply with a cluster ID. |
| D88, spare segments | No fault. The condition is the one that `recoverTail` uses. A segment that ended by its size is still recycled. |
| D16, expiry of commands | No fault. Only the client has changed, and an expired call is refused before its handler runs. |
| N663, deadlines of past versions | No fault. The estimate enters only replies, and no log entry or replicated state. A late replica errs toward a longer TTL. |
| D12 and N910, watch creates | No fault. A stale `creationRevision` selects only the topic and the pace. Expiry uses the fresh read. |
| N781, refusals during a cache load | Only timing, bounded by 8 s. The field is behind format 7. |
| N970, accepts | Only timing. A handshake holds no CPU while it reads or writes, so a silent peer cannot block the listener. |
| N672, N930 and N931, skips | No fault besides N990. The fences cover a paused segment and a replaced skip, and a revert covers both. |
| `AdvanceStandby` beside v0.6.0 | No divergence. Each new refusal needs a field of format 7, or that format in the catalog's own state. |
| N641, unconfirmed history | No fault. A new chain, and a log of v0.6.0, start with nothing to confirm, so no base repeats. Two runs restarted a backup whose last change was a delete at the compaction revision, and both continued the chain. |

`TestRollingUpgradeUnderLoad` passed with v0.5.0 and v0.6.0 at 07fe67e7, as did `TestContinuousBackupAndStandbyOfTheLastReleaseContinue`. No golden file of format 6 or earlier has changed.
The review ran no simulation seeds and no downgrade. It only skimmed the changes in `apiserver/`.

## Tests

[replaced-tests.md](replaced-tests.md#the-check-of-the-last-two-sections) has the verdicts on the changed tests. These new or changed tests passed every run, started together on three CPUs.

| Tests | Runs |
|---|---|
| `TestNodeAcceptsNoConnectionWhileHandshakesWaitForACPU` | 40 |
| `TestCompactionHidesNoRollback` | 25 |
| The tests of hung webhooks and of slow readers of large objects | 20 |
| `TestWatchOfOldClusterExpiresOnGatewayWithoutCoordinators` | 6 |
| The new tests of skips and of an idle cluster in test/backup | 3 |

`TestRoutedWatchesOfOneTypeShareAServer` was only read. Its new step waits for HAProxy's three failed checks, within the test's two minutes.
