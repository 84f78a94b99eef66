package hazards

// hazard is one protocol error.
type hazard struct {
	// name is the argument of failpoint.IsEnabled at each of the hazard's sites.
	name string
	// fault, if set, is the one of simulation.ListFaults that is injected instead of the usual mix.
	// The test's duration is the sum of the seeds before each first failure, so select or write a
	// fault with which at least 1 of 50 seeds fails. The flag -failures measures that rate.
	fault string
	// test, if set, is the test of package simulation that runs instead of kshard-sim.
	test string
	// prerequisite, if set, names a second failpoint, which disables a check that would mask the error.
	prerequisite string
}

var hazards = []hazard{
	// Memory.
	{name: "results-stay-charged"},

	// Copied disks. The vote guard of a copy matters for entries without an attestation.
	{name: "copy-votes-at-once", fault: "copied directory", prerequisite: "commit-without-attestation"},
	{name: "copy-ignores-absent-voters", fault: "copied directory", prerequisite: "commit-without-attestation"},
	{name: "copy-votes-for-a-shorter-log", fault: "copied directory", prerequisite: "commit-without-attestation"},
	{name: "restart-ends-suspicion", fault: "copied directory", prerequisite: "commit-without-attestation"},
	{name: "merge-ignores-lsns", fault: "old disk with a wiped witness"},

	// Damaged disks and messages.
	{name: "damage-costs-the-disk", fault: "latent damage and a lost disk"},
	{name: "no-scrub", fault: "latent damage"},
	{name: "divergence-is-ignored", fault: "diverged replica"},
	{name: "copy-counts-as-a-vote", fault: "diverged replica"},
	{name: "altered-value-is-served", fault: "altered values"},
	{name: "altered-value-enters-a-snapshot", fault: "altered values"},
	{name: "altered-value-is-not-repaired", fault: "altered values"},
	{name: "altered-write-is-committed", fault: "altered messages"},
	{name: "zeroed-checksum-is-accepted", fault: "altered messages"},
	{name: "altered-reply-is-accepted", fault: "altered messages"},
	{name: "altered-move-chunk-is-committed", fault: "altered messages"},

	// The cache of a store, and old disks.
	{name: "cache-keeps-cleared-span"},
	{name: "cache-answers-absence-before-its-load"},
	{name: "cache-forgets-evicted-keys"},
	{name: "history-survives-import"},
	{name: "no-witness-check", fault: "old disk"},
	{name: "commit-without-attestation", fault: "rollback at any moment"},
	{name: "relay-confirms-without-witnesses", fault: "rollback at any moment"},
	{name: "vote-without-attestation", fault: "rollback at any moment"},
	{name: "acknowledgement-before-fsync"},

	// Indexes.
	{name: "incomplete-index-is-read", fault: "index changes"},
	{name: "index-serves-history-before-backfill", fault: "index changes"},
	{name: "backfill-misses-updated-key", fault: "index changes"},
	{name: "index-forgets-replaced-term", fault: "index changes"},
	{name: "index-omits-opaque-values", fault: "index changes"},
	{name: "indexed-replay-misses-departed-keys", fault: "index changes"},

	// Disks of another cluster.
	{name: "cluster-id-not-checked", fault: "foreign disk"},
	{name: "first-coordinator-joined", fault: "foreign disk"},

	// Restores.
	{name: "resumption-of-finished-restore", fault: "concurrent restores"},
	{name: "standby-advances-during-promotion", test: "TestPromotionFixesTheLimitOfAStandby"},
	{name: "only-gateway-checks-history-floor", fault: "concurrent restores"},
	{name: "feed-spans-ingest", fault: "concurrent restores"},
	{name: "scan-ignores-ingest", fault: "concurrent restores"},
	{name: "read-ignores-ingest", fault: "concurrent restores"},

	// Selector hints.
	{name: "filtered-list-skips-rest-of-block"},
	{name: "hint-ignores-previous-value"},

	// Bounds of lists.
	{name: "list-closed-at-bound", fault: "lagging replicas"},
	{name: "leader-declares-no-namespace", fault: "lagging replicas"},
	{name: "leader-declares-no-type", fault: "lagging replicas"},
	{name: "next-page-keeps-count"},

	// Bounds of watches.
	{name: "feed-closed-at-bound", fault: "lagging replicas"},
	{name: "feed-reports-closed-inside-round", fault: "lagging replicas"},
	{name: "move-step-raises-no-bound", fault: "move that feeds miss"},
	{name: "move-source-reports-closed", fault: "move that feeds miss"},

	// The tail of the log.
	{name: "damaged-tail-counts-as-torn", fault: "damaged log tail", prerequisite: "commit-without-attestation"},
	{name: "torn-tail-counts-as-damaged", fault: "torn log writes with a dead node"},
	{name: "log-is-synced-but-not-rewritten", fault: "failed log sync"},

	// Replacement of replicas, and absent witnesses.
	{name: "promotion-before-removal", fault: "disk loss at a repair step"},
	{name: "crash-looping-node-receives-replicas", test: "TestCrashLoopsBesideSpareNodes"},
	{name: "witness-check-times-out", fault: "old disk with absent witnesses"},
	{name: "coordinator-witnesses-itself", fault: "old disk with absent witnesses"},
	{name: "unverified-witness-confirms-a-disk", fault: "rollback of a zone"},

	// Moves and expiry.
	{name: "stale-unfence"},
	{name: "activation-before-confirmed-copy"},
	{name: "write-after-fence"},
	{name: "scan-above-fence", fault: "stale routing"},
	{name: "late-export-replaces-disk", fault: "late export of a cancelled move"},
	{name: "expiry-ignores-revision"},

	// Point reads: the bounds, the validation of a copy, and the declarations.
	{name: "member-starts-with-empty-bounds", fault: "lagging replicas"},
	{name: "relay-uses-own-floor", fault: "lagging replicas"},
	{name: "bound-of-lower-counter", fault: "lagging replicas"},
	{name: "bound-of-earlier-reply", fault: "lagging replicas"},
	{name: "evicted-bound-forgotten", fault: "lagging replicas"},
	{name: "copy-closed-at-bound"},
	{name: "absent-key-has-no-version", fault: "lagging replicas"},
	{name: "current-replaces-closed", fault: "lagging replicas"},
	{name: "reread-used-as-copy", fault: "lagging replicas"},
	{name: "write-reply-used-as-copy", fault: "lagging replicas"},
	{name: "fenced-source-serves-copy", fault: "stale routing"},
	{name: "large-read-joins-earlier-request", fault: "lagging replicas"},
	{name: "two-allocations-in-flight", fault: "lagging replicas"},
	{name: "first-round-writes", fault: "lagging replicas"},
	{name: "leader-declares-nothing"},
	{name: "ingest-declares-nothing", fault: "concurrent restores"},

	// The durability of Raft's state.
	{name: "vote-request-before-durable-term", fault: "stalled vote"},
	{name: "response-overtakes-earlier-write", fault: "stalled disk writes"},
	{name: "vote-before-fsync", fault: "competing candidates"},

	// Range deletions.
	{name: "scan-inside-range-deletion", test: "TestCommittedRangeDeletionSurvivesCrashesAndMoves"},
	{name: "move-drops-hidden-intervals", test: "TestCommittedRangeDeletionSurvivesCrashesAndMoves"},
	{name: "request-passes-deletion-fence"},
	{name: "recovered-shard-serves-deleted-keys", test: "TestRangeDeletionContinuesOnASurvivorWithoutTheFence"},
	{name: "changes-hide-no-range-deletion", test: "TestChangesMarkTheRevisionsInsideARangeDeletion"},
	{name: "range-deletion-raises-no-bound", test: "TestReplicaWithoutTheFenceServesNoPartOfARangeDeletion"},

	// Recovery from a lost majority.
	{name: "refusal-names-members-after-recovery", test: "TestShardRecoversFromALostMajority"},
	{name: "watch-survives-recovery", test: "TestShardRecoversFromALostMajority"},
	{name: "recovery-of-a-healthy-shard", test: "TestShardRecoversFromALostMajority"},
	{name: "recovery-ignores-stale-gateways", test: "TestShardRecoversFromALostMajority"},
	{name: "recovery-from-a-survivor-deletes-later-entries", test: "TestShardRecoversFromALostMajority"},
	{name: "only-gateway-checks-fill", test: "TestLateFillAfterALostMajorityIsRefused"},
	{name: "unreleased-source-outranks-later-copy", test: "TestInterruptedMovesSurviveALostMajority"},
	{name: "clients-reach-a-filling-shard", test: "TestLateFillAfterALostMajorityIsRefused"},

	// Retries.
	{name: "late-first-attempt"},
	{name: "attempt-of-another-term"},
	{name: "attempt-of-another-ownership", fault: "stale routing"},
	{name: "no-deduplication"},

	// Rounds.
	{name: "confirmation-ignores-term", fault: "deposed leader"},
	{name: "no-confirmation", fault: "deposed leader"},
	{name: "attestation-ignores-term", fault: "deposed leader"},
	{name: "attestation-of-restarted-member", fault: "deposed leader and restarted members"},
	{name: "re-proposed-revision", fault: "leader transfers"},
	{name: "read-overtakes-unapplied-write"},
	{name: "close-before-apply"},
	{name: "feed-passes-unapplied-round"},
	{name: "follower-closes-before-apply"},
	{name: "scan-before-close"},

	// The sequencer.
	{name: "no-write-back"},
	{name: "offer-quorum-misses-majority", fault: "sequencer churn"},
	{name: "member-starts-from-peers", fault: "restart after an offer"},
	{name: "epoch-opens-without-stop", fault: "stale sequencer members"},
	{name: "epoch-opens-below-ceiling"},
	{name: "recovery-keeps-floor-of-plan", test: "TestCatalogRecoversFromALostMajority"},

	// Watches.
	{name: "progress-overtakes-events"},
	{name: "merge-ignores-lagging-shard"},
	{name: "feed-gap-ignored"},
	{name: "truncated-reply-closes-gap"},
	{name: "source-joins-feed-without-gap"},
	{name: "feed-repeats-read-events"},
	{name: "watcher-stays-below-trimmed-log"},
	{name: "omitted-previous-value-stays-empty"},
	{name: "watch-skips-discarded-events"},
}
