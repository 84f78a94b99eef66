# The tests of the known issues

Each line of [the README's known issues](../README.md#known-issues), in its order, with the test that is expected to fail.
`git grep knownissue.ExpectFailure` finds them.

| ID | Test |
|---|---|
| [N623](bugs/N623-stalled-informer-deletes-orphans.md) | `TestKnownIssueWatchMissesWritesOfAHealthyShard` |
| [N624](bugs/N624-stalled-pod-informer-exceeds-quota.md) | `TestKnownIssueWatchMissesWritesOfAHealthyShard` |
| [D1](bugs/D1-downgrade-after-catalog-recovery.md) | `TestKnownIssueRecoveryByV060LetsV050OpenTheFirstEpoch` |
| [D4](bugs/D4-stale-boot-record.md) | `TestStaleBootRecordDoesNotAcceptASnapshot` |
| [N691](bugs/N691-check-omits-replaced-witness.md) | `TestKnownIssueRecurringListNamesAFormerPredecessor` |
| [D9](bugs/D9-restore-by-earlier-release-lowers-revisions.md) | `TestKnownIssueRestoreByAnEarlierReleaseLowersRevisions` |
| [D10](bugs/D10-wrong-clock-lowers-revisions.md) | `TestKnownIssueRestoreAfterOneWithAFastClockLowersRevisions` |
| [D13](bugs/D13-unverifiable-objects.md) | `TestKnownIssueRestoreDoesNotCheckReadability` |
| [D14](bugs/D14-disarmed-fence.md) | `TestEtcdRefusesWritesAfterAnImportAndADisarm` |
| [D5](bugs/N131-snapshot-from-before-growth.md) | `TestSnapshotWithItsFormerClusterFilePassesTheDiskCheck` |
| [N1011](bugs/N1011-rollback-below-a-base.md) | `TestKnownIssueRollbackOfADeletionBelowTheBaseIsMissed` |
| [N1014](bugs/N1014-skip-repeats-a-revision.md) | `TestKnownIssueSkipGivesTwoObjectsOneRevision` |
| [D3](bugs/D3-original-of-an-accepted-clone.md) | `TestKnownIssueOriginalOfAnAcceptedClonePassesItsCheck` |
| [D6](bugs/N1-returning-majority.md) | `TestReplacedClusterWithoutALinkToItsSuccessorIssuesNoRevision` |
| [D7](bugs/J5-replaced-majority-acknowledges.md) | `TestDelayedReplyAcknowledgesNoWriteThatARecoveryHasLost` |
| [D11](bugs/J2-disputed-replicas-keep-answering.md) | `TestKnownIssueAlteredRecordIsServedUntilAComparison`, `TestKnownIssueRecordWithAnAlteredKeyIsAbsentUntilAComparison`, `TestKnownIssueAlteredBlockCountIsServed`, `TestKnownIssueAlteredMetadataWithoutAKeyChecksumIsServed` |
| [D83](leads-of-the-gateway.md#d83-a-copy-confirms-an-altered-record) | `TestKnownIssueCopyOfTheLeaderConfirmsItsAlteredRecord` |
| [D16](bugs/D16-interrupted-command-applies-late.md) | `TestKnownIssueInterruptedCallAppliesWithinItsLifetime` |
| [N663](bugs/N663-past-ttls-too-long.md) | `TestKnownIssueRestartOfAnIdleShardDelaysPastDeadlines` |
| [E8](bugs/E8-restore-time-too-early-after-a-pause.md) | `TestKnownIssueTimeBetweenDistantMarksSelectsAnEarlyState` |
| [N666](bugs/N666-merged-range-deletes-hide-past-states.md) | `TestKnownIssueMergedIntervalsHideAStateBetweenDeletions` |
| [D17](bugs/N5-upgrade-from-v0.1.0-diverges.md) | `TestImportStoresTheCountPagesOfTheFirstRelease` |
| [D12](bugs/N524-created-header-precedes-write.md) | `TestKnownIssueCreatedHeaderOfAResumedWatchPrecedesAWrite` |
| [D15](bugs/D15-read-inside-a-range-delete.md) | `TestKnownIssueRevisionInsideARangeDeletionHasPartOfItsKeys` |
| [D19](bugs/J13-needless-expiry-and-late-compaction.md) | `TestWatchOfAnAbsentKeyExpiresForItsNamespace`, `TestWatchOfAnEmptyNamespaceExpiresForAFoldedWatermark` |
| [D20](bugs/N481-import-moves-remove-restart-gaps.md) | `TestImportKeepsHistoryAtRevisionsThatBothClustersIssued`, `TestImportKeepsHistoryAtSkippedRevisionsAfterItsMoves` |
| [D18](bugs/N431-move-to-shard-recovered-in-format-4.md) | `TestKnownIssueMoveToAShardWithItsOwnCompactionDiscardsHistory` |
| [D90](bugs/D90-previous-gateway-refuses-reads-in-a-range-delete.md) | `TestKnownIssueUnpinnedReadInsideARangeDeletionIsRefused` |
| [D21](bugs/D21-false-alarm-of-a-former-leader.md) | `TestKnownIssueLosslessRecoveryLeavesAForkOfAFormerLeader` |
| [D24](bugs/D24-previous-gateway-lets-a-reader-write.md) | `TestKnownIssueRenewedReaderOfV060CanWriteOnV050` |
| [D27](bugs/D27-limits-of-an-erasure.md) | `TestKnownIssueMoveDelaysAnErasure`, `TestKnownIssueNamespaceOfADiscardedKeyStaysStored` |
| [N701](bugs/N701-defragment-and-the-write-at-the-compaction-revision.md) | `TestKnownIssueWatchFromTheCompactionRevisionExpiresAfterDefragment` |
| [E33](bugs/E33-relist-storm-is-slow.md) | None: tests time no real execution. `scripts/measure_load.py storm` shows it. |
| [D36, D37](bugs/D36-overload-collapses.md) | `TestKnownIssueFirstRefusalsOfAnOverloadAreLate` |
| [D35](bugs/D35-starved-gateway-keeps-its-clients.md) | `TestKnownIssueGatewayWithShortPausesKeepsItsClients` |
| [D38](bugs/D38-cpu-shortage-closes-connections.md) | None: it needs about 160 processes that lack CPU time. `scripts/check_cpu_shortage.py zone-return` fails. |
| [D42](bugs/J20-restart-under-full-load.md) | `TestKnownIssueBacklogOfALongCacheLoadIsRefused` |
| [D39](bugs/J19-overload-leaves-backlog.md) | `TestKnownIssueOverloadLeavesCallsInTheSocket` |
| [D66](bugs/J18-flood-delays-its-own-client.md) | `TestKnownIssueFloodOfDistinctKeysRefusesOtherUsersOfItsQuota` |
| [D28](bugs/N473-watches-on-many-gateways-exceed-storage-memory.md) | `TestKnownIssueFeedsInFormat6ExceedTheMemoryLimit` |
| [N891](bugs/N891-evicted-response-fails-as-internal.md) | `TestKnownIssueWritersThatStallTogetherGetAnotherResponseDropped` |
| [D67](bugs/N123-slow-links-delay-fast-stream.md) | `TestKnownIssueFirstSlowTransfersOfSeparateEventsDelayAFastStream` |
| [N812](bugs/N812-many-watches-hold-the-loop.md) | `TestKnownIssueEventReachesAllItsWatchersInOneStep` |
| [D30](bugs/D30-fast-replay-grows-memory.md) | `TestKnownIssueReplayOutrunsASlowDecoder` |
| [N736](bugs/N736-reading-clients-are-aborted.md) | `TestKnownIssueSlowReadersOfLargeObjectsWaitForEachOther` |
| [N921](bugs/N921-hung-webhook-holds-seats.md) | `TestKnownIssueWatchersBehindAHungConversionKeepTheirSeats` |
| [N1002](bugs/N1002-slow-webhook-blocks-other-types.md) | `TestKnownIssueSlowWebhookBlocksOtherTypes` |
| [N1051](bugs/N1051-proxy-keeps-watches-without-the-store.md) | `TestKnownIssueRoutedWatchStaysOnAServerWithoutTheStore` |
| [D56](bugs/N544-busy-replies-hide-stalled-shard.md) | `TestKnownIssueStalledShardHoldsAllWritesInFormat6` |
| [D51](bugs/D51-dead-shard-refuses-admissions.md) | None: P5 allows the refusal, and `TestSharedServerDeniesWithoutStore` requires it. |
| [D52](bugs/J28-outages-that-reach-healthy-nodes.md) | `TestHealthyShardServesAfterANeededCoordinatorRestarts`, `TestTwoOfThreeNodesServeAfterAPowerLoss` |
| [N753](bugs/N753-safe-just-before-a-growth.md) | `TestKnownIssueGrowthToFiveVotersDependsOnOneZone` |
| [D53](bugs/D53-status-omits-why-coordinators-wait.md) | `TestKnownIssueSixCoordinatorsWaitAfterAPowerLossAsTheSixthJoins` |
| [N672](bugs/N672-gap-deletes-standby.md) | `TestKnownIssueStandbyNeedsItsLocationDuringAWholeLoad` |
| [N1012](bugs/N1012-standby-of-an-idle-source-reloads.md) | `TestKnownIssueStandbyOfAnIdleSourceLoadsEverything` |
| [D55](bugs/D55-two-zones-rolled-back.md) | `TestKnownIssueSecondRollbackBeforeARebuildLeavesNoLeader` |
| [D43](bugs/J16-throttled-gateway-keeps-clients.md) | `probeThroughPausedGateway`, in `TestPromisesHoldUnderOperatorErrors` |
| [E26](bugs/E26-returned-gateway-stays-unused.md) | `TestKnownIssueNewLeaderForgetsTheReturnOfAGateway` |
| [D59](bugs/N543-jumbo-frame-loss-stops-small-requests.md) | `TestKnownIssueInstantRestartsStopSmallRequestsIfAllLinksLoseJumboFrames` |
| [D60](bugs/J28-outages-that-reach-healthy-nodes.md) | `TestGatewaysStayReadyWhileMostNodesAreDown` |
| [D57](bugs/N562-distant-followers-keep-stalled-leader.md) | `TestKnownIssueDistantFollowersKeepAStalledLeaderInFormat6` |
| [N894](bugs/N894-slow-deletion-prolongs-another.md) | `TestKnownIssueSlowDeletionOfFewKeysProlongsAnother` |
| [N1020](bugs/N1020-distant-gateway-fails-range-deletes.md) | `TestKnownIssueLostMessageAbortsARangeDeletionOverSlowLinks` |
| [N831](bugs/N831-resumed-watches-stall-during-splits.md) | `TestKnownIssueLargeEventsOfManyPartsAreReadRepeatedly` |
| [N800](bugs/N800-slow-shard-holds-the-start-queue.md) | `TestKnownIssueListsOfASlightlySlowShardDelayThoseOfAnotherShard` |
| [D32](bugs/J23-follower-fills-and-snapshot-repeats.md) | `TestKnownIssueSnapshotOfASlowFollowerRepeats` |
| [D31](bugs/D31-altered-value-stops-index-builds.md) | `TestKnownIssueAlteredValueStopsABackfillInFormat6` |
| [N922](bugs/N922-kms-outage-fails-new-secrets.md) | `TestKnownIssueKMSOutageFailsSecretsOfANewSeed` |
| [D77](bugs/N204-distant-destination-limits-move-rate.md), [N435](bugs/N435-moves-delay-expiry.md) | `TestKnownIssueDefaultSendBufferLimitsTheCopyRate`, `TestKnownIssueMovesDelayExpiry` |
| [D62](bugs/D62-shard-waits-for-its-longest-log.md) | `TestMajorityElectsALeaderWithoutTheLongestLogAfterACatalogRecovery` |
| [D63](bugs/N229-recovery-selects-small-disks.md) | `TestKnownIssueNewControllerSelectsSmallNodesInFormat6` |
| [D89](bugs/D89-successor-of-three-different-logs.md) | `TestKnownIssueSuccessorOfThreeDifferentLogsNeedsSpaceForACopy` |
| [N911](bugs/N911-elections-postpone-the-activation.md) | `TestKnownIssueElectionRestartsTheActivationDelay` |
| [N932](bugs/N932-documents-overstate-a-damaged-standby.md) | None: the commands fail explicitly, and only their advice is wrong. |
| [D64](bugs/N226-added-shards-get-no-keys.md) | `TestKnownIssueRepeatedRestoreAssignsNoKeysToAddedShards` |
| [D65](bugs/D65-very-distant-follower-is-never-safe.md) | `TestKnownIssueStatusTakesAVeryDistantFollowerForALaggingOne` |
| [D33](bugs/N225-removed-shard-keeps-disk-full.md) | `TestKnownIssueReplicaOfARemovedShardStaysAfterAnElection` |
| [N1013](bugs/N1013-killed-node-keeps-a-removed-shard.md) | `TestKnownIssueReplicaOfARemovedShardStaysAfterACrash` |
| [N980](bugs/N980-new-shard-loses-its-founders.md) | `TestKnownIssueShardWithLostFoundersGetsNoLeader` |

## The other bugs of v0.6.0

These of D1 to D77 have no line in the README.

| ID | Outcome | Test |
|---|---|---|
| [D2](bugs/D2-forgotten-witness-overrides.md) | Fixed | `TestAttestationUsesTheOverridesOfThePreviousRelease` |
| [D8](bugs/D8-no-end-marker.md) | Fixed | `TestReplayReportsACleanStopAndPendingChanges` |
| [D22](bugs/D22-any-client-starts-an-erasure.md) | Fixed | `TestErasedValuesLeaveAllFiles` |
| [D23](bugs/N23-incomplete-handshakes-exceed-memory.md) | Fixed | `TestIncompleteHandshakesKeepOutNoClient` |
| [D26](bugs/D26-node-permissions-outlast-a-shard.md) | Fixed | `TestFailedOrStalledWatchGrantsNothing` |
| [D29](bugs/N217-uncharged-connection-state.md) | Fixed | `TestPartialFramesNeverExceedTheirLimit` |
| [D40](bugs/seed-303799-puts-expire-in-a-small-backlog.md) | Fixed | `TestClosedLoopWritersAreServedInOrder` |
| [D44](bugs/range-delete-on-a-slow-gateway.md) | Fixed, at the cost of N1020 | `TestRangeDeletionOfADistantGatewayDelaysOthersOnlyBriefly` |
| [D45](bugs/N207-parallel-range-deletes-starve-lists.md) | Fixed, apart from N894 | `TestRangeDeletionsOfSeveralTypesStarveNoList` |
| [D46](bugs/N542-firewall-stalls-open-bulk-links.md) | Fixed | `TestBulkMessagesUseTheOtherLinkAfterAStalledConnection` |
| [D47](bugs/N471-unwatched-move-stalls-widened-feed.md) | Fixed | `TestGapOfAWidenedFeedDelaysNoEvent` |
| [D48](bugs/D48-recent-watch-waits-at-the-replay-limit.md) | Fixed | `TestDistinctStalledSpansDeferNoReplayOfAnother` |
| [D50](bugs/N391-page-takes-a-round-trip-for-each-part.md) | Fixed | `TestPageReadsItsPartsConcurrently` |
| [D58](bugs/N563-slow-shard-hides-slow-leader.md) | Fixed | `TestSlowLeaderBesideASlowShardFailsNoRangeDelete` |
| [D61](bugs/N547-relayed-reads-take-a-second.md) | Fixed | `TestPointReadsTakeTheRelayedPath` |
| D34 | Not repeated: [three storms](storm-time.md#beside-v060) of that size failed no request. The slow storm is E33. | |
| D41 | [A backlog of 16 bytes](rare-seed-failures.md#twenty-failures-of-liveness), which only the simulation draws, together with D40 | |
| D49 | [Not reproduced](load-stalls.md) in twelve runs. Three causes of shorter stalls are fixed. | |
| D54 | [The simulation's expectation was wrong](rare-seed-failures.md#twenty-failures-of-liveness): it stopped a node while status forbade that. | |
| D25 | By design: [any node certificate can act as any node](../docs/deployment.md#security). | |
| [D68](bugs/N322-proxy-hides-hung-gateway.md), [D69](bugs/N143-haproxy-truncates-responses.md) | Defects of [nginx and HAProxy](../docs/api-servers.md#proxies) | `TestNginxEndsAWatchOnAHungServer` is expected to fail. |
| D70, D71, D72, D73, D74, D75, D76 | Limits of capacity, in [Performance](../docs/performance.md) and [Backup](../docs/backup.md#figures) | |
