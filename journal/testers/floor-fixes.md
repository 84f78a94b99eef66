# Floor fixes

A model tester ran the fixes 0d1f9166 and 2d20ce9a, at 2d20ce9a, and the nginx settings of f7138aae. The scripts are in `test/reproductions/floor-fixes`. The causes come from reading.
The parent of 2d20ce9a is a build with the former `etcd_load.go`, its only change to the program.
The parent of 0d1f9166 was not built: those runs each revert one setting of nginx.

## N571 (wrong answer, regression of 2d20ce9a): after a round trip through etcd, a restore of the first backup lowers the revisions

- **Promise:** P6, and `docs/backup.md`: new revisions exceed each earlier restore of this data by this user on this machine.
- **Trigger:** one user returns to etcd, imports that etcd, backs up and restores the new cluster, and then restores the first backup.
- **Result:** clients saw 6.675e13, and the cluster continues at 6.565e13, without a warning. A resumed watch does expire.
- **Cause:** etcd now starts 2^40 above the clock's term, so the restore of the imported cluster is 2 × 2^40 above it. An import still appends no record (N552), so the first backup is linked only to etcd's record.
- **Parent:** passes, because the clock's term covered both restores.
- **Script:** `restore-after-round-trip-lowers-revisions.py`, 2 of 2 runs, and 2 with a catalog recovery instead of the first restore. It passes without either.

## N572 (wrong answer): N552 remains if the first return to etcd takes longer than its script's

- **Promise:** IM6. `journal/bugs` lists N552 as fixed for this sequence.
- **Trigger:** the sequence of N552, with 30 s between steps 2 and 4 of the first return.
- **Result:** etcd continues 58 million below a revision that clients saw. A resumed watch neither expires nor gets the next write.
- **Cause:** the record pairs the `N` of step 2 with the time of step 4. The second `N` thus exceeds the unlinked restore only once that is older than the delay, which may be six days.
- **Parent:** fails too, by 6.2e13.
- **Script:** `delayed-load-lowers-second-export.py`, 2 of 2 runs. It passes without the delay, by 170,967 revisions, which is 0.09 s of the clock's term.

## N573 (low, partly a regression of 2d20ce9a): a failed load into etcd records no floor

- **Promise:** P6 and IM6. `docs/backup.md` asks for `--min-revision` after a return that the file lacks, but nothing says that it lacks this one.
- **Trigger:** a client writes during the load, against the procedure, so the verification fails. The same user then restores that backup into kshard.
- **Result:** the client saw 6.565e13, and kshard continues at 6.455e13. With `REPEAT=1`, the documented repetition from step 3 reuses the client's revisions, and its watch stays silent.
- **Cause:** `LoadFile` appends its record only after the verification, and etcd is now above the clock's term.
- **Parent:** passes the restore, and fails the repetition too.
- **Script:** `failed-load-records-no-floor.py`, 2 of 2 runs of each variant. It passes if the client writes after the load.

## N574 (outage, regression of 0d1f9166): with `fail_timeout=1s`, reconnecting watches keep nginx refusing all calls

- **Promise:** P8 and LV1.
- **Trigger:** nginx has the documented settings. Both gateways restart at once, with 150 watching clients and 5 puts per second.
- **Result:** puts get status 502 for over 46 s and 56 s after both gateways serve again. With 40 watches it was 7 s.
- **Cause (inferred):** nginx gives a failed server one call every 1 to 2 s, and clears the failure only when such a call ends. A retrying watch nearly always takes that call, and does not end.
- **Parent:** its `max_fails=0` passes (2 runs). f7138aae documents that setting again.
- **Script:** `watches-keep-nginx-refusing.py`, 2 of 2 runs. It passes without the watches, with a rolling restart, and with three idle API servers instead of the watches (3 runs, at most 3 s).

## N575 (outage): N541 remains for a minute if nginx has idle connections to the lost gateway

- **Promise:** LV1. The record of N541 says that calls wait 2 s. The README's issue about a hung gateway names only its watches.
- **Trigger:** nginx has the documented settings, and has just served 100 concurrent clients. The machine of one of two gateways is lost.
- **Result:** every second new put of a sequential client exceeds its timeout of 11 s, for 60 s.
- **Cause (inferred):** `grpc_connect_timeout` does not apply to the connections of `keepalive 100`, which nginx keeps for 60 s. The script of N541 kills the gateway and drops only inbound packets, so nginx sees those close.
- **Parent:** its `max_fails=0` fails too.
- **Script:** `nginx-reuses-connections-of-lost-gateway.py`, 2 of 2 runs. It passes without the earlier concurrent puts.

## N576 (outage, regression of 0d1f9166 and f7138aae): with TLS, the short `grpc_connect_timeout` fails calls to healthy gateways

- **Promise:** AP12 and P8.
- **Trigger:** nginx has the settings of f7138aae, one process, and TLS to two gateways. 3,000 clients on one connection each get a key, with 1 s between their gets. There is no fault.
- **Result:** 74% and 77% of the gets in 20 s get status 504. So do 80% with the 2 s of 0d1f9166, and 0.3% with 5 s. With 1 s, 4% fail for 1,000 clients and none for 400.
  All processes shared four CPUs of a busy machine, so the thresholds vary.
- **Cause (inferred):** nginx opens a connection for each concurrent call, and the timeout includes its TLS handshake. Each timeout starts another handshake with the other gateway.
- **Parent:** with the default of 60 s, as before 0d1f9166, no get fails, but the slowest takes 9.7 s (2 runs).
- **Script:** `tls-handshakes-exceed-connect-timeout.py`, 2 of 2 runs.

## Tried without a find

| Commit | Script | Result |
|---|---|---|
| 2d20ce9a | The script of N551, and `TestControlPlaneMovesToKshardAndBack` | Both pass. |
| 0d1f9166 | `stalled-write-exceeds-request-timeout.py` | The put ends after 20.0 s. |
| 0d1f9166 | `check-short-stalls-refuse-nothing.py` | No request fails. |
| 0d1f9166 | Both scripts of N511 | The move passes, and the gateway's stall ends after 5.6 and 5.7 s. The open N543 still repeats. |
| 0d1f9166 | `watches-keep-nginx-refusing.py` with `ROLLING=1` | No put fails. |
| None | `fail_timeout=1s`, with each gateway listed again as `backup max_fails=0` | The script of N574 has no failed put (2 runs), and the control of N575 passes. |

## Leads

- A catalog recovery just after a finished import reported that import as unfinished, and the cluster refused clients. The put timed out in 2 of 4 runs that
  killed all nodes at once and erased the coordinators, and not in one run that waited 3 s. `docs/recovery.md` does not mention that case.
- By reading, a file of `kshard fork export` has cluster ID 0, so its restore after a load into etcd is now 2^40 below that etcd.
- By reading, `LoadFile` lacks a restore's upper limit, so a clock that is decades ahead prints an `N` from which no later backup can be restored.
- Not run: `grpc_connect_timeout 2s` with many concurrent TLS handshakes, an `N` that is six days old, and padding on an otherwise idle connection.
