# One definition of "saved": the writer reads its archive back

## Problem

The writer decided from its own bookkeeping that a stop was complete, that a base existed and that its key was right. Each decision was wrong in some case
(E1, E2, E7, E17), with exit status 0. The options were compared by reading code; only the last section has measurements.

## Options

| Option | Result |
|---|---|
| Correct each condition in the writer | A second definition remains. A restart after damage in the middle of the log would still stop with status 0. |
| Run a restore at the stop | It reads a base and up to twice as many bytes of changes, in up to 21,600 segments, while a switch-over keeps the API servers down. |
| **Read each object back once, with `VerifyBase` and `Replay`** | A stop reads only the last second. It doubles the transfer, and a restart reads everything from the last base on. |

The same read answers three other questions: whether an upload without a reply has succeeded, whether the first key alone restores the last state, and whether a new base is needed.
Damage after the read-back is left to the check of names, to pruning and to `--verify-only`.

The lag in `kshard status` does not wait for the read-back, or each restart would raise it by the time of that download.

## The stop

The publisher keeps running after the signal, because only further segments can end a range delete, or carry a base. A fixed timeout cannot cover a base, so the timeout
counts from the last segment. A stop against a dead cluster or location still fails by itself.

## The format

The new header fields have the tag of format 7, but segments stay in format 6, whose readers ignore unknown fields. A standby of v0.6.0 can therefore follow a newer writer.

## Cost

A writer of v0.6.0 and the new one followed one node at once, to unencrypted directories on 4 shared cores. Each of three bursts had 30,000 puts of 3 KB.

| | v0.6.0 | With the read-back, the fence and the rollback check |
|---|---|---|
| CPU-seconds of each burst | 0.46, 0.32, 0.30 | 0.54, 0.40, 0.43 |
| Duration of the stop | 0.05 s | 0.09 s |

Each program verified the other's location. The cost at the reference load and on S3 was not measured.

## Wrong guesses

- After a clean stop, a restart skipped the wait for another writer. `TestFullLocationIsPruned` relied on those 2.5 s, and one rule for all restarts is simpler.
