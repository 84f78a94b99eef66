# Replaced tests

A test that is itself wrong may be replaced only by one as strict. These changes were checked by a model reviewer that wrote none of them.
It read the removed and changed lines of the tests, harnesses and hazards from v0.4.0 (646295f) to 79d7c92.
A *mutant* is a build with one planted bug. A verdict that names no run rests on reading alone.

## Weaker than before

| Test | Finding | Now |
|---|---|---|
| `TestOnlyAStalledDiskOutweighsFollowersThatAreFarFromTheCoordinators` | The old test was right, and the new delays hid [a bug](bugs/idle-disk-counts-as-recovered.md). Without its fix, the old delays fail 15 of 20 seeds and the new ones none. | Restored: it runs both. Each passes 20 of 20 seeds. |
| The simulation's `checkWritable` | A refused put may be repeated, since a gateway used to hold it. But the last repetition could wait 20 s more. | Tightened: it must succeed within the same 20 s. |
| "lasting link faults", "lost destination" | The old checks were right: they demanded P8 and P5. They omitted a bare majority of coordinators without half of the storage nodes. | [Restored](bugs/N62-majority-needs-other-nodes.md), except where the healthy majorities include a coordinator or are in one zone, and no other storage nodes replace them. |
| "power loss with a dead node", "torn log writes with a dead node" | The old checks demanded P8. With combined roles and fewer than two other storage nodes, an operator now helps. That is the cost of keeping P1 after a rollback. | [Open](bugs/J1-volume-snapshot.md#cost). `TestTwoOfThreeNodesServeAfterAPowerLoss` is an expected failure. With the boot records kept it does not stall. |
| `TestHeavyClientsHarmNoOther` | Callers, seed and assertions are the same, but the ordinary client shares its process with fewer of them. No test ran the old arrangement. | [Open](bugs/J18-flood-delays-its-own-client.md). `TestHeavyClientsHarmNoOtherInTheirProcess` runs it, and reports a timeout as the known issue. Three runs had none; the slowest list took 6.4 s. |

## As strict, or stricter

| Test | Verdict |
|---|---|
| `TestAllocationsDoNotWaitForASlowCoordinator` | The old limit equalled six healthy hops, and 1 of 20 seeds failed at 3.001 ms. The new test passes all 20. Both fail in all 6 cases on two mutants that wait for the slow member. Neither detects a mutant that keeps a slow relay. |
| `TestCopyWithoutAnUnwitnessedWriteDoesNotVote` | Its old setup, a commit without a witness, no longer exists. All 4 cases fail on a mutant whose copy votes at once. |
| The vote guard's tests and hazards, `damaged-tail-counts-as-torn` | They disable the attestation, which would mask the mechanism under test. |
| `TestMarksAreForwardedWhen...`, `marks-not-forwarded` | Removed with the forwarding. Their successors allow no delay. |
| `TestWitnessQuorumsMeetEveryMajorityAndNeedNoMore` | As strict for safety. It no longer demands that two of three nodes can start, as above. |
| `TestBlockLevelRollback...`, `TestClusterOfWipedCoordinators...`, the three cases for header limits | They demanded a bug, and now demand its absence. |
| `TestReplayOfOlderChangesFollowsTheMeanWriteRate` | 4,000 events is the documented rate. The tolerance is the same. |
| `TestLeadersTransferWorkThatTheyCannotFinish` | The put and the transfer share the old timeout. |
| Three tests of undo with `--controller-manager-stopped` | All assertions remain, and one demands the refusal without the flag. |
| `killShard`, `exceedUnreadLimit` | They accept the product's new errors. P5 allows the refusal, and the checker requires that it had no effect. |
| The rest of `test/promises`, `TestNearFullShardRefusesOnlyGrowth`, `TestImportKeepsRevisionsHistoryAndTTLs` | Stricter. |
| The simulation's votes, slow readers, old disks, log tails and altered appends | Stricter. |
| `TestRunDetectsFaultyStores` | The mock's unpinned page is now always wrong. The same rule must report it. |
| `TestFillAfterALostMajorityWaitsForTheUpgrade`, `TestValueThatIsAlteredInAnAppend...`, `test/upgrade`, tests of formats | They follow format 5, and still cover the formats that they did. |
| `TestFormationWaitsABoundedTimeForAbsentNodes`, `TestNodeRefusesAnotherCluster`, `TestFourthCoordinator...`, `TestBackupReplacesOnly...`, harnesses | Setup only. The first no longer founds a cluster while a configured storage node is absent, which the product now refuses. |

## Before v0.4.0

| Commit | Verdict |
|---|---|
| 460cf61 | The old test assumed a fast machine. A relist must still succeed, but may end after the measured period. |
| 6406e0d | The old test was wrong, since leaders are balanced by load. The new one is weaker: it passed one run of a mutant that never balances, with 1, 4 and 3 leaderships. The product may leave such a split, so the old bound cannot return. `TestTransfersSpreadLeadersAndThenStop` fails on that mutant. |
| 1305a02 | The old bound omitted keys that the workload writes. The new one adds only those. |
| 0a9f20e | It fixes the injector and the client. No check or timeout changed. |
| 028627e | The harness crashed a gateway during another fault's check. The activation still falls among the faults; that restart no longer does. |
| 3e3f067 | The old rule reported the documented compaction by age. The exception needs a flag, and tests cover its boundary. |
| 0b3b5bc | As strict. It fails on a mutant that reports the age of the run. |
| 99faaf2 | As strict; see [its entry](bugs/T10-failed-sync-test-repeats.md). |

## Later changes

Checked by a second model reviewer, by reading.

| Test | Verdict |
|---|---|
| `TestCrashLoopsBesideSpareNodes` | As strict. Seed 3 had drawn the new layout of three nodes, in which it checked no crash cycle; it had no violation. All its seeds have their former layouts again. That layout also replaces those of seeds 0 and 3 in other tests. |
| `TestFailingMemberExtendsQuietPeriod` | As strict. It demands the longer period of N115. |
| `TestPlanThatNoNodeHasRunCausesNoFurtherJump` | Weaker, since it had replaced its input. It now runs both. |
| `startIncompletePuts` | Setup only. |

## Changes since 46b2496

One model reviewer read the changes up to 01081dc, and another the rest, up to 6ddb126. Neither built a mutant of the product.

### Weaker than before

| Check | What it newly accepted | Now |
|---|---|---|
| `checkWritable` | With a small window, any failed put for 10 s. 79a74a0 was meant to restore it, but reverted only a later restriction. | Restored to its text of 46b2496, with [a fix](bugs/seed-103116-write-after-rollback.md). Seeds 1 to 600 pass. |
| The oracle's gaps | After one range delete, a lost write in its span during any later range of unwatched revisions. | Only a key that the deletion may still delete is exempt. A new case of `TestCheck` fails with the former rule. The same 600 seeds pass. |
| `recoverWithoutSource` | It rebooted every machine, so no boot record survived. | Restored: each survives with a probability of 30%. Its tests pass, and those of `last_copy_test.go` also passed with all records kept. |
| "the successor of a voter is down" | That expected failure was deleted, but its fix needs format 5. | Restored as `TestMajorityElectsALeaderWithoutTheSuccessorOfAVoter`, which still fails as expected. |
| `TestSuccessorOfEqualLogsNeedsNoSpaceForACopy` | A copy into the space of a deleted replica. | Restored; it passes. |
| `hasWitnessQuorum` | A stall if the connected storage nodes are all in one of three zones. | [Open](storage-witnesses.md#cost). `TestCatalogCommitsWithHalfOfTheStorageNodesInOneZone` expects that failure. |
| `TestProxiesWithTLS`, `TestProxiesWithoutTLS` | An aborted call behind HAProxy with default buffers, whoever caused it. | [A defect of HAProxy](bugs/N143-haproxy-truncates-responses.md). The strict checks run with nginx, and with large buffers. |
| `TestHiddenIntervalsAreMergedAboveTheirSizeLimit` | A record of 832 KiB instead of 264 KiB. | That is the recorded cost of N166. The test also demands an exact count. |
| `check-record.py` | A stall during a further fault while a node is rebuilt, and longer stalls with `--delay-ms`. | Kept: that fault can cost a majority. Without delays, its limits are the same. |

### As strict, or stricter

| Test | Verdict |
|---|---|
| `TestRangeDeletion`, the fixtures of the free-space tests | Restored. The first now demands `compacted` for each revision inside the deletion, also the one just before the response's, which used to read as empty. That is a known issue, and the test has an expected failure for it. The fixtures run with compactions; see [N261](bugs/N261-leader-floods-a-full-follower.md). |
| The oracle's other exemptions for range deletes | A delete needs a commit, and a commit or a hidden revision needs a request. Four new cases of `TestCheck` show that it reports violations. |
| `TestDeletionOfAReplicaKeepsItsDivergedDatabase` (4296164) | Its former input must now delete nothing, which `TestStateThatNeverCreatedAShardDeletesNoReplica` demands. |
| Tests that left `known_issues_test.go`, `liveness_issues_test.go` and `witness_quorum_test.go`, `TestCopiedDirectory...` | Each scenario remains, as an ordinary test or an expected failure. |
| `TestSuccessorSurvivesTheLossOfASourceWithALongerLog` | It demanded an unsafe election, and now demands the status and the recovery. |
| `TestSuccessorOfUnequalLogsNeedsNoSpaceForACopy` | The former disk never returned the space of a deleted replica. The test fails on that disk. |
| `TestDistantFollowersOfTheDestinationAllowTheMinimumCopyRate` | Twice the round trip, with the same formula for its limit. The former input passed one run. |
| `TestStoreMatchesModel`, `checkLateFill`, `readBesideFlood`, `checkExited`, hazards, tests of formats, `revision_floor_test.go` | Additions, setup or comments only. Only golden files of the unreleased format 5 changed. |

## Changes since 060cf46

A model reviewer read the changes up to d068b02, and restored none. `TestProxyHasNoUploadLimit` was corrected later.

### Weaker than before

| Check | What it newly accepts | Why it stays |
|---|---|---|
| Refused watches in the simulation | Sources of 1 MiB instead of 4 KiB, in seeds with a watch buffer of 2 KiB. `minSourceLimitBytes` affects no real gateway, whose limit is at least 8 MiB. | 4 KiB are eight sources, and a refusal at the limit is intended. Every refusal is still a violation. The fix does not depend on it: seeds 303328 and 311452 also pass with that minimum at zero. |
| `TestUnwitnessedRollbackKeepsTheIntactCopy` | Nothing, but it no longer meets a first history with the higher term. | Its assertions are unchanged, and were wrong for that case, in which the intact replica wins. No test was added for that case. |
| `TestLateFillAfterALostMajorityIsRefusedInFormatVersion3` (removed), `format_3_fill.py`, `fill-beside-nodes-of-v0.3.0.py` | A fill that is refused until `kshard finish-upgrade`. | 90408dd was undone. The test file is as before it, and `TestFillFinishesInFormatVersion3` expects the failure. |
| The two tests of 90954d0 (removed), `plan-drops-deletion-of-lost-shard.py` | A fill that restores the lost shard's part of a committed range delete, if the plan names it. | That commit was undone, because it [lost live objects](bugs/N341-fill-omits-restored-objects.md). No test expects the former outcome. |
| `TestProxyHasNoUploadLimit` (a358264) | It no longer covered a proxy that never reads, because `startIncompletePuts` began to answer PINGs. The review took that for setup. | Only for HAProxy, whose writes [must wait for that answer](bugs/N321-haproxy-makes-clients-resend-applied-writes.md): the test demands that it holds no memory until it reads, and the former result afterward. A new case demands that result of an nginx that never reads. The clients of the other upload tests read nothing again. |

### As strict, or stricter

| Test | Verdict |
|---|---|
| `TestRangeDeletion` | It no longer reads the revision before the response's as empty, but as compacted. Each revision now has exactly one accepted result. Since 10cbbfa, that error is also an expected failure. |
| The oracle's range deletes | Stricter: the range must be empty at each response's revision. |
| `TestLaggingReplicaOfARemovedShardIsDeletedIfAPeerWasDrained` | The case of a missed term is now an expected failure with the same demanded outcome. |
| `TestLostLargeWriteIsRepeatedOnceALaterOneIsAnswered` | It has the trigger of a removed test of this range, whose demand contradicted N218. |
| `TestLongRangeDeletionsOnSeveralShardsStarveNoList`, `TestPendingOverrideIsPartOfEachWriteQuorum`, `TestStatusDoesNotTakeADistantFollowerForALaggingOne`, `writePartialBackup`, `startProxy` | Extracted helpers, with the same inputs and checks. |
| `testStore.runWriter`, `splitType`, `check-record.py`, `repeated-plan-keeps-old-floor.py` | Setup or additions only. Only golden files of format 5 changed. |
| `TestLateCopyOfACallWithoutEffectChangesNothing` | Its second call begins after the first, which would now supersede it. The checks are the same. |

## Changes since d068b02

A model reviewer read the changes up to 4fe85d0. None needed restoring.

### Weaker than before

| Check | What it newly accepts | Why it stays |
|---|---|---|
| `TestAbandonedCallDoesNotRevertALaterCall`, now `TestKnownIssueAbandonedCallRevertsALaterCall` | An interrupted admin command that reverts a later one in format 5 too. A fix may refuse it with any error. | The fence was undone, because it [starved a recovery](bugs/N381-refused-command-starves-recovery.md). The expected failure has the same steps and demands the same state, and the README lists the bug. |
| `TestIdleCallOfAProxyGetsHeartbeats` (removed) | A gateway that sends a proxy no heartbeats. | They were [undone](bugs/N361-nginx-timeout-stops-healthy-shards.md). `TestNginxEndsAWatchOnAHungServer` remains the expected failure. |

### As strict, or stricter

| Test | Verdict |
|---|---|
| `TestLateCopyOfACallWithoutEffectChangesNothing` | It has its order from before 3a249cd again. |
| `prepareCall`, `absentKeyServer.newCluster` | Setup only, with the same inputs and checks. |
| `shard-outage-starves-other-replays` | Stricter: its time limit is 50 s instead of 60 s. |

## Changes since 10cbbfa

A model reviewer read the changes up to 3ce53d3. None needed restoring. Only two reproductions accept a new outcome.

| Test | Verdict |
|---|---|
| `TestPendingOverrideIsPartOfEachWriteQuorum` | As strict. It waits 1.3 simulated seconds for node 2's earlier leadership to end, and the override stays pending. Like the former test, it fails if `hasWriteQuorum` ignores `pendingLists`. No test of the package failed if `hasReadQuorum` ignored them; the new `TestPendingOverrideIsPartOfEachReadQuorum` does. |
| `TestAbandonedCallDoesNotRevertALaterCall` | Stricter: it must pass in format 5, with the same steps. Format 4 remains an expected failure. `encodeCall` requests a start version, as `admin.Client` does. |
| `TestProxyHasNoUploadLimit`, `startIncompletePuts` | Stricter: the former check remains, and peers that never read are covered again. |
| Six uses of SIGSTOP, now `PauseThreads` | As strict: they also wait until all threads have stopped. |
| `record-check`, `check-record.py` | Stricter by default: they check more survivors of a range delete, and time the creation and progress of watches. The exemptions of `-allow-no-space` and `-has-retention` are off by default. |
| `TestSpanIndexMatchesLinearSearch`, `TestDistantFollowersOfTheDestinationAllowTheMinimumCopyRate`, `TestRepairAndDrainWaitForASpareWithEnoughSpace`, `TestNoRevisionOfGapIsIssuedBeforeItsRemoval`, `TestReadErrorInABlobFileRewriteDoesNotPanic`, `TestKubernetesDeletesAndRenewsLeasesOnNearFullDisks`, `TestProxiesWithTLS`, `TestImportCorrectsATTLAfterALaterActivation`, `createBumpedEtcd` | Moved code or extracted helpers, with the same inputs and checks. |
| Golden files | Only those of format 5 changed. |
| `TestOnlyAnEarlyDeadlineDelaysTheCutoverInFormat4` | Setup only. |
| `old-leader-hides-early-deadline.py` | It also accepts a delayed cut-over, which is the fix, but not in its control. A finished import has the former check. |
| `import-blocks-safe-upgrade.py` | It follows the import's new message, which prescribes an abort first. It therefore no longer covers an upgrade during an import. |
| `TestScenariosCatchHazards` (1753463, by a second reviewer) | As strict. The hazard `clients-reach-a-filling-shard` also refuses every fill, so some seeds stall before their check. A stall never counts as a catch, and seed 3 is a real one. |
| Two helpers of `test/migration` (7814010, by a third reviewer) | As strict. |

## Changes since f1a2bdc

A model reviewer read the changes up to a320471, and restored two checks.

### Less strict

| Test | What was lost | Now |
|---|---|---|
| The harness of `raftgroup` | A mutant whose host gives its compactions no space account passed the whole package. The test in `engine` sets its own account. | Restored: `TestReplicaAbandonsACompactionThatDoesNotFit` fails on that mutant. |
| The same harness | Pebble's automatic compactions and the flushes of full buffers no longer overlap later events, and level 0 stops no writes. | Stays: that overlap [depended on real time](bugs/test-compaction-spans-simulated-seconds.md). The tests of real processes still have it. |
| `waitForDatedState` | No test ran `kshard backup --time` with the default `min_retention`. | Partly restored: `TestBackupSavesPastState` first requires a dated revision with the default. The exact state is checked only with 1 s. |
| `TestRunDetectsFaultyStores` | Its lost writes are easier to find, because their key loses all later writes too. | Stays: the checker's `TestViolations` has a single lost write. The other nine faults are unchanged. |
| `ordinalAdaptor` | A stream's header may be below that of an overlapping call. | Stays: linearizability does not order those. Unary calls and writes have the former checks. |
| `TestDocumentedNginxServersStayInUseAfterAFailure` | In 0d1f916, nginx could refuse calls for 3 s after all its servers had failed. | Restored with the fix of N574. |

### As strict, or stricter

| Test | Verdict |
|---|---|
| Four tests with `startPausedSubcommand` | The conditions and assertions are the same. The command sees a dead gateway as a closed connection instead of a refused one. |
| `TestLoadIntoEtcdFailsIfAnotherClientWrites` | The same write and result. The write now always precedes the verification. |
| `replayCalls` | It still replays every call. Only the count that selects the fault omits retries. |
| `TestDamageInABlobRewriteDoesNotPanic` | Stricter: the rewrite must begin. The removed setting equalled the product's. |
| `TestCandidateWithAStalledDiskRequestsNoVote` | It waits for the log line that it parses. |
| `TestStatusReachesClient` | It follows the product's new limit of 1,200 bytes, with the same exact comparison. |
| The harness of `controller` | Setup only: two tests of the copy rate no longer fill a write buffer. |
| `TestGatewayThatLosesLargeMessagesStaysWithdrawn`, the watch model, the helpers of `test/tools` | Extracted helpers and additions, with the same inputs and checks. |
| `check-record.py`, `routed_cluster.py`, `stalled-shard-exhausts-api-server.py` | New options with the former defaults. Only the new fault `compound` newly excuses a resolved alarm. |
| Two tests in `etcd_load_floor_test.go` (2d20ce9a, by a model tester) | `TestLoadRecordsItsRevisionForLaterRestores` is as strict. **`TestLoadRequiresARevisionAboveARecordedRecovery` was less strict:** it lost its exact comparison with the ceiling, and the new test's floor rounds a ceiling of 100 like one of 1. A mutant that reads `Manifest.Revision` instead of `Manifest.Ceiling` failed before, and then passed the package. It fails again with `loadedCeiling` at `100 * cluster.RevisionJump`, which the tests now have. Three other mutants fail before and after. |

## The import's fence and unverified results

| Test | Change |
|---|---|
| `TestImportWaitsForClientsOfUnavailableMember`, `TestImportWaitsForPausedMemberOutsideItsEndpoints`, `TestReturnOfOneMemberRestartsQuietPeriod`, `etcd_members_test.go` | Deleted with the extensions of the quiet period. `TestImportFencesMemberThatWasDownAtTheCutover` requires that such a member refuses writes. |
| `TestOutageRestartsQuietPeriod` | It no longer expects an extension for an election or a backoff. |
| `TestImportFailsIfEtcdIsWrittenWhileItFinishes` | It first requires the fence, and disarms it for the write. |
| `TestPermanentlySlowCorrectionsFailTheImportUnlessAccepted`, `TestOwnersAreCheckedAfterRecoveryOfTwoShards` | They expect a failure in place of a warning. |
| `TestUndoDetectsEveryControllerManager` | It passes `--accept-unverified`, because all its values are encrypted. |
| The tests of the undo and the import in format 4 | Deleted with that format. `TestLateCopyOfACreationIsRefusedAfterADeletion` keeps the case of format 5. |

## Tests that were loosened or lost before v0.6.0

| Test | Now |
|---|---|
| Lasting link faults with a slow core waited for lagging replicas | Restored in the third of the seeds whose snapshot chunks have the size of production. 300 seeds with that fault pass. With chunks of 320 or 1,200 bytes, the wait stays. |
| `waitUntilOthersHaveApplied` omitted the second fault during any long disk check | Only if the stopped node can be a witness: a coordinator, or any node in format 5. Omissions are counted. |
| `TestRebuildCopiesAStaleLearnerAtMostOnce` was deleted with format 3 | Restored, in the oldest and the newest format. |
| `TestValueThatIsAlteredInAnAppendIsRepairedWithoutARead` was deleted with format 4 | A follower now drops such an append, which `TestFollowersAcknowledgeNoAlteredEntry` checks. |
| `TestRestoreAfterARoundTripThroughEtcdRaisesTheRevisions` was expected to fail | `TestEachReplacementContinuesAboveTheLast` has the same steps, and requires higher revisions. |
| `TestHealthyShardServesAfterANeededCoordinatorRestarts` became an expected failure | Stays. It is the price of [closing a lost write](coordinator-witnesses.md), and a known issue. |
| Reads at a named revision may see a part of a range delete | Stays. The API page states it, and current reads still see all or none. |
| The default backlog under a slow core; the import's quiet period; `ReportRace` | Stay. None of them hid a failure that the product promises to avoid. |

## Changes since 8e25be86

A model reviewer read every changed or deleted test, harness, simulation fault and CI script up to 8b45add4. No hazard changed.

### Less strict

| Test | What was lost | Now |
|---|---|---|
| `TestFailedOrStalledWatchGrantsNothing` | Its store always answered the read of the revision. A mutant whose samples never expire, so that a node keeps its permissions while the store is unreachable, passed the package. No case had a replacement watch without the pod. | Restored: the case `Unreachable` fails on that mutant, and every case checks such a watch. |
| `TestGatewayInACrashLoopGetsNoClientsWhileAnotherIsHealthy` | A fault test's timing: the gateway runs for 4 s instead of 8 s. One that crashes more than 5 s after each start now gets clients. | Stays. The old test required the long refusal of [E40](bugs/E40-recovered-gateway-refuses-its-clients.md). The new one also bounds the delay from above, and fails on six mutants: half or twice the delay, no refusal before the first answer, a threshold one lower or higher, and no exception for the last gateway. |
| `TestOverloadedFreshClusterSpreadsWithinAMinute` | The shard of the leases may stay saturated. | Stays: it is the cost of [E41](bugs/E41-split-leases-remove-endpoints.md). The other shards have the former limit, and the leases must have one shard of their own. |
| The tests of `workload` | Their loads end on a condition, so none checked that `Run` ends after `Duration`. A cancellation may take 5 minutes instead of 30 s. | The first is restored in `TestRunEndsAfterItsDuration`. The second stays, because fixed times failed on starved CPUs. The ten faulty stores and the assertions on the reports are the same. |
| The suites of `nodegraph` and `sharedwatch` | They run on one processor, so goroutines no longer run in parallel. | Stays: it avoids a crash of Go's runtime with `-race` and `synctest`. The race detector still reports unordered accesses. |
| The simulation's seeds | An eighth start in format 6 instead of the newest, and half of those stay in it. | Stays: format 6 would otherwise have no seeds. |

### As strict, or stricter

| Test | Verdict |
|---|---|
| `TestCoordinatorCountsForItsOwnDiskOnlyWithStorageNodes` | The case of the previous follower has the same steps under a new name. That of the upgraded follower required the frozen list that caused E36. Its successor starts v0.5.0 on a snapshot, and requires that it waits and then finds the rollback. |
| `TestPreviousReleaseStartsAfterACatalogRecovery` | Its successor requires the new refusal, and then makes the former checks with `--min-revision`. |
| Three tests in `test/upgrade/rolling_test.go` | Stricter: they also run with v0.6.0. The refusal of an index is required only of format 5, as before. |
| `TestBottleneckIsRelievedWithinTwoMinutes`, `TestBoundaryPreference`, `TestPlanSpreadsLargeTypesAndObeysRules` | The same checks on a type that may still be divided. |
| `TestPlacementRules`, `injectAllowedStop` | The first requires the refusal to divide leases before it overrides it. The second ignores only the new problem about divided types, which would otherwise suppress the fault. |
| `waitUntilOthersHaveApplied`, `waitUntilReplicasHaveCaughtUp` | Stricter: they omit or delay fewer faults. |
| `TestBucketKeepsOnlyTheRetentionAndNamesDamage` | Stricter: `--verify-only` must now fail on damage within the retention. |
| The random-fault tests of `test/backup` and `test/lists` | CI skipped them, and now runs short forms. At full size, the first has one fixed seed for its faults, and the second 18 faults instead of 60 s of them. |
| The model of `archive` | It accepts sparse marks, as before. `TestTimeThatTheLogDoesNotDateIsRefused` covers the new bound. |
| `TestCollectorReturnsEachChangeOnceInOrderWithBoundedMemory` | The former 20 seeds keep their bound. |
| `TestWatchersGetEachSelectedChangeOnce` | The same seeds, sizes and model. It still requires a replay. |
| `TestSharedServerDeniesWithoutStore`, `TestOnlyAGatewayThatIsSilentBesideAnotherIsDisconnected`, `TestHasFailedWith` | They follow the product: status 503 for the same refusals, no failed writes, and no gap between failures that count as one. |
| `TestRoutedWatchesOfOneTypeShareAServer` | One of its four watches now has `watch=True`. |
| Two tests in `congestion_test.go` | They wait for a condition instead of a time: ten silent checks, which take the former 2 s, and the former number of dials. |
| `TestNewControllerSelectsNodesOnWhichALostShardFits` | Stricter: it is no longer an expected failure. |
| `TestLeaseIDCarriesTTL`, `TestGrowthNeverMakesAZoneCritical` | Moved, with the same checks. |
| `.ci/run`, `Makefile` | Every former target and package still runs, and any failure fails CI. Only the timeout of `go test` has risen, to 60 minutes. |

### Flakiness of the new tests

The new tests of `continuous`, `objectstore` and six packages of `apiserver/` ran repeatedly with `-race` on three overloaded cores. Only `TestStopEndsBetweenConsecutiveRangeDeletions` failed, in 3 of 43 runs.
The cause was in the product: the verifier skipped a restorable segment that another had already followed, so the stop waited for the end of the next range delete.
With the fix (ca6f4455), 81 of 81 runs pass.

## Changes since 238801ee

A model reviewer, which wrote none of them, read the changed tests up to 42cd92dc. It wrote the repairs below, and nobody else has checked those.

### Less strict

| Test | What was lost | Now |
|---|---|---|
| `TestOverloadOfAllReplicasRepeatsFewReads` (6c068719) | The limit of one seed became a limit on the sum of four. That accepted a build which the old test refused, and the failure was no noise: the mean of eight seeds had risen from 0.44 to 0.47. | Restored as it was. The system is fixed: [N761](bugs/N761-overload-passes-reads-to-a-busy-leader.md). |
| The oracle's `checkPage` | It accepted any short page with a hint, also from a stream or an idle gateway. | Tightened: only a response that is no stream, and has taken until the earlier of its two deadlines. 120 seeds pass. |
| `TestReplaysOfManyPartsWaitForMemory`, `TestPausedReplaysOfManyPartsDelayNoOtherWatch` | Their text was unchanged, but their replays now combine before the first check. A mutant that defers no topic passed both, and failed both on 238801ee. | They also check the bound after each new watch, and fail on that mutant. |
| `TestTopicsThatAwaitADeadShardReleaseTheirSources` | For the same reason, it passed without `deferStalledTopics`. | It stays. `TestSeparateReplaysThatAwaitADeadShardReleaseTheirSources` has replays that cannot combine, and fails on that mutant. |

The other tests of the watch package were not run on mutants, so shared passes may have emptied more of them.

### As strict, or stricter

| Test | Verdict |
|---|---|
| `TestUnreadReplaysOfManyPartsReleaseTheirSources` | Its six replays start one after another within the same second, or they would share a pass. It still requires that they reach the limit, has the same checks, and fails without `deferStalledTopics`. |
| `TestFewListsWaitForAShardThatIsDown` | It follows the product: exactly one list waits instead of exactly eight. `TestPinnedReadsOfADeadShardCountAsPointRequests` keeps the eight for single keys. |
| `TestConcurrentHintedListsFinishInOrder`, `TestWatchesFromDifferentRevisionsCatchUp`, `TestWatchOfManyPartsDoesNotWaitForOtherReplays` | Former expected failures, with the same workloads and limits. The new delays of the synthetic store are zero in the first. |
| `TestListsOfADeadShardHoldAboutAsManySeatsAsPointRequests` | A former expected failure. Stricter: exactly ten seats instead of at most ten. |
| The fixture of `alteration_test.go`; the server of `workload`; `TestFormats` of `wire` | The same two versions; a new option that is off in the old tests; an exemption only for `PageState`, which is not encoded. |
| `TestLongListsWaitForOthersAndThenTakeANewSnapshot`, `TestHistoryOfAFullCacheGrowsOnlyForItsReaders` | They follow the product, and are no fault tests. A list with priority may now wait `rankingDelay`, and the history has its former limits only in a full cache. |

### Second review

Another model, which wrote none of these changes, checked them at 413cc6bc. It ran each mutant once.

| Test | Verdict |
|---|---|
| `TestHistoryOfAFullCacheGrowsOnlyForItsReaders` (34cd8a78) | As strict for a full cache, with the same counts and tolerances. It fails without `RetainChanges`, the upper limit, the expiry of a reader, or the call of `limitHistories` in `reclaimMemory`. The limit in a cache with free capacity changed by design, and has its own test. |
| `TestLongListsWaitForOthersAndThenTakeANewSnapshot` (b9e94f34) | It follows the product, and keeps its checks of order, memory and the number of fetches. A list may now start `backlogTimeout` after a backlog, where the limit was 40 ms. The test also requires that wait. It fails if the queue ignores a backlog, or takes no new snapshot. |
| `TestLongListsStartDespiteALastingBacklog` (b9e94f34) | **Less strict.** The limit is still 1.5 s, but all 100 lists now start within the first second. So it closes no waiting list, and the other client's list meets an empty queue. It still fails if a backlog stops all starts. With 1,000 lists it passes, and also fails without the client in `startFlow` or the removal of a closed list. The former test passed those two mutants. It now has the 1,000 lists. |
| The repairs of `watch_limit_test.go` (f1734a3e) | Stricter: they only add checks. If no topic is deferred, the two repaired tests and `TestSeparateReplaysThatAwaitADeadShardReleaseTheirSources` fail. The last also fails without `deferStalledTopics`. |
| The oracle's `checkPage` (3e607c2b) | Stricter than before that commit. Its conditions match `canEndEarly` and the two deadlines, and its clock starts no later than the gateway's. `TestCheck` fails with the former condition. |

## The memory of connections and feeds

| Test | Verdict |
|---|---|
| `TestConnectionsThatStopInsideAFrameAreClosedAboveTheLimit`, `TestKnownIssueTricklingFramesExceedTheirLimit` | Their sweep is gone. `TestPartialFramesNeverExceedTheirLimit` checks the limit after every read, and that a connection which completes frames stays open. A saturated worker reads nothing, so it closes nothing. |
| `TestIncompleteHandshakesKeepOutNoClient`, `TestFloodFromThousandsOfConnectionsLeavesOneCallToAnother`, `TestReadersThatStallTogetherLeaveMemoryForAnotherConnection` | Former expected failures, with further checks. |
| `TestAttributeCacheReturnsOnlyIntactAttributesOfTheSameValue`, `TestHintedWatchesReceiveExactlyTheirEvents` | The first has moved with its cache to `attributecache`, with the same checks. The second has ten more seeds. |
| `TestFeedsOfManyGatewaysStayWithinTheMemoryLimit` | A former expected failure, with the same feeds and a lower limit. Its requests now have the field of format 7. |

## The refusal of an overload

| Test | Verdict |
|---|---|
| `TestKnownIssueOldestWritesOfClosedLoopClientsExpire` | Now `TestClosedLoopWritersAreServedInOrder`, with the same shard. It adds 160 writers and a limit of the latency. |
| `TestKnownIssueLoadAboveTheColdCapacityFails` | It expected that no request fails at twice the capacity for 30 s, which no bounded wait allows. `TestOverloadKeepsTheRateOfSuccessesAndIsRefusedPromptly` requires instead that the capacity succeeds and the rest is refused promptly. |
| `TestOneTurnReadsAllCallsOfASocket`, `TestCallOfAnotherNamespaceOvertakesTheBacklogOfItsConnection`, `TestCancelledCallLeavesTheQueue` | Deleted with the call queue that they tested (N780). `TestKnownIssueOverloadLeavesCallsInTheSocket`, which they had replaced, is restored unchanged. |
| `TestOverloadOfAllReplicasRepeatsFewReads` | It follows the product: a read may end with `ErrOverloaded`. Its load and its limits of messages, keys, answers and recovery are unchanged. |
| `TestClosedLoopClientsDoNotStarveTheBacklog` | Stricter: it allows no status but success. |

## Reported stalls

These follow [the change of mechanism](reported-stalls.md). [Another model](protocol-review-18.md#changed-tests) has checked them.

| Test | Change |
|---|---|
| `TestFewOperationsWaitForALeaderThatCannotCommitInFormat6` | The same test, in format version 6. Its scripted leader reports nothing, and only that version infers a stall. |
| `checkWaiterLimit`, of three former expected failures in shardclient | Its scripted leader reports its delay. As many new writes may wait as earlier ones have ended, so the total is still eight. The former check allowed none, which the case with one commit could not meet. |

## Background work

| Test | Change |
|---|---|
| `TestPageReadsItsPartsConcurrently` | A former expected failure. Stricter: it requires at most 20 round trips, where the issue was 400, and adds larger parts and a pinned page. |
| `TestRangeDeletionsOfFifteenSecondsStarveNoList`, `TestRangeDeletionsOfSeveralTypesStarveNoList` | Former expected failures, with the same workloads, on three seeds instead of one. |
| `TestBackgroundWorkCostsNoFurtherSnapshot` | It replaces `TestKnownIssueUndelayedEntriesCostAFurtherSnapshot`, with the same load and limit. Its entries stood for those of moves, and now ask `ShouldDelayBackgroundWork` as those do. The tests of `replica/repeated_snapshot_test.go` check each real proposer. |

## The closing of connections

| Test | Verdict |
|---|---|
| `TestFewOfManySilentConnectionsCloseBeforeTheForcedClose`, `TestSilentBulkLinkCausesALargePacketOnTheOtherLink` | Silence alone no longer has those effects. Their successors, with `Stalled` in the name, make the same checks on connections that lose their packets. |
| `TestBlockedLoopIsNotDisconnected` | A block of 4.4 s can no longer close the connection. The test now waits for two acknowledgements during the block. |
| `TestSlowPeerKeepsItsConnectionAndGetsFewAcknowledgements` | Its peer is silent for 3 s instead of 2. |
| `TestKnownIssueRestartsStopSmallRequestsIfAllLinksLoseJumboFrames` | Now a plain test. Each node stays down for 0.5 s instead of no time, and `dropLargeMessages` lets a machine without a process refuse a large message, as a real one does. |
| `TestKnownIssueBulkMessageIsLostAfterAFirewallSilencesItsConnection` | Now a plain test, without the failed dial that started the peer's bypass. |

## Feeds and shifted seeds

| Test | Change |
|---|---|
| `TestLateFillAfterALostMajorityIsRefused` | Stricter: after its sleep of 1 s, it waits until the gateway has been cut off. A slower fill skipped the case, and left a trigger that later cut the gateway off for good ([the trace](rare-seed-failures.md#three-seeds-with-shifted-thresholds)). |
| `TestGapOfAWidenedFeedDelaysNoEvent` | It replaces the two expected failures of D47 and their control, with the same watches and delay. Stricter: 1 s instead of 10, at most two reads, and watched keys too. |
| The three tests of `watch/random_test.go` | Each seed runs as before, and again with a backlog for every feed. |

## The limit of connections

`TestLimitsHoldUnderTheSmallestMemoryLimit/connections` and `TestNodeRefusesClientsBeyondItsDescriptors` required that silent connections get a new one refused, which is [D23](bugs/N23-incomplete-handshakes-exceed-memory.md).
They open the same silent connections, and then as many that complete their handshake. Those must get the next one refused, and the checks of memory, descriptors and the metric are unchanged.
A model that wrote neither found them as strict as before, and the deleted tests of the gateway's call queue justified.

`TestLimitsHoldUnderTheSmallestMemoryLimit` accepts `Unavailable` with `REFUSED_STREAM` for an evicted read, which [N891](bugs/N891-evicted-response-fails-as-internal.md) put in the place of `unexpected EOF`. Its counts and its limit of memory are unchanged.

## Skips that replace an unfinished batch

[N672](bugs/N672-gap-deletes-standby.md) lets a skip replace a partly stored segment or an earlier skip.

- `TestSkipOfAStandbyExcludesAllOtherChanges` required that the catalog refuses both. It now requires the refusal of a skip to the limit of that segment, and to a lower limit.
  `TestSkipReplacesAnUnfinishedBatch` requires that the replaced batch can no longer be finished.
- `TestFollowerStoresNothingAboveTheLimitOfASegmentThatWasWrittenAgain` required a new ingest, as evidence that the segment was not stored under the former limit.
  It now reads the shards to show that, and then requires the exact state without a new ingest.

With the fix of [D12](bugs/N524-created-header-precedes-write.md), the creation of a resumed watch waited for a sequencer read. These tests had required or assumed that it does not.
That fix [was reverted](bugs/N1000-resumed-watches-wait-in-series.md), and they have their former text again. Only `TestHintIsIgnoredBeforeFormatVersion6` still waits for its create, as N910 requires.

- `TestWatchOfOldClusterExpiresOnGatewayWithoutCoordinators` still requires that the open watch expires without the coordinators. The new watch is requested meanwhile, and must expire once they are back.
- `TestDeadShardStallsOnlyItsWatches` allows the one read. `TestWatchExpiresForACompactionThatTheViewLacks` no longer forbids it. Their checks of events and expiry are unchanged.
- `checkConcurrentReplays` and four other tests of the package wait for their creates before the same checks.
- The expected failure `TestKnownIssueWatchMissesWritesOfAHealthyShard` writes 5 s after the crash. Directly after it, the watch now passes the dead shard by the sequencer's bounds, which is correct.

## The moves of the range-delete tests

`deletionTest.moveSpan` waited for a moment at which no gateway had an open request, while the clients kept sending. It now waits only for the catalog's work and for current views.
The tests still wait for all requests before their first deletion, and their checks are unchanged.

## The check of the last two sections

[A model that wrote none of them](protocol-review-19.md) read every test that changed from 25960d19 to eca6d0c0. None needed a repair.

| Test | Verdict |
|---|---|
| The two tests of skips | As strict. Each refusal that N672 removes has a successor, and the follower's test now also compares the promoted state. |
| `TestWatchOfOldClusterExpiresOnGatewayWithoutCoordinators` | As strict for the open watch. The new watch no longer expires without the coordinators, which is the cost of D12. |
| The other watch tests of D12 | The two removed assertions forbade the read that P6 needs. A create still may not wait for a dead shard. All checks of events, expiry and memory remain. |
| `TestKnownIssueWatchMissesWritesOfAHealthyShard` | Justified. Without the 5 s, the watch gets exactly the one write. With them, the issue shows as before. |
| `moveSpan` | As strict. `recordReplicatedRevisions` waits for all requests after the first moves, and the later moves run without the workload. |
| The alert test of a stopped backup | Stricter: the alert must fire at 10:15 instead of 15:00, and not at 9:45. |
| The expected failures of N524, N781 and D33's restart | Each became a plain test of the promise. That of N781 now reports a cache load, and overloads for 6 s instead of 4. |
| The others | They only gained assertions, or pass the same values through a changed helper. |
