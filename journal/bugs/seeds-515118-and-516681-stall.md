# Seeds 515118 and 516681 fail liveness checks

**Found by** seeds 500000 to 519999 at 0452e7fb. **State:** open, not diagnosed. Neither has an expected-failure test.

| Seed | Symptom | At f1a2bdc7 |
|---|---|---|
| 515118 | Writes stall for 16.7 s under lasting link faults. One of three nodes is cut off, and the others are about 330 ms apart. | Passes. A change of the code changes a seed's schedule, so this may or may not be a regression. |
| 516681 | The replicas do not catch up within a minute. One of three nodes is down, and another waits for the check of its disk. | Fails with the same message. |

Replay each with `go run ./cmd/kshard-sim replay --seed SEED`.
