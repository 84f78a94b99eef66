# Prometheus alert rules for kshard. docs/monitoring.md describes the metrics.
# Each cluster needs its own scrape job, whose name starts with "kshard".
groups:
  - name: kshard-availability
    rules:
      - alert: KshardNodeUnreachable
        expr: up{job=~"kshard.*"} == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: Prometheus cannot scrape {{ $labels.instance }}.
          action: Restart the node. Its replicas are replaced on spare nodes after dead_node_timeout.
      - alert: KshardNodeNotReady
        expr: kshard_ready == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not perform its roles."
          action: Its /readyz path names the reason.
      - alert: KshardCatalogHasNoLeader
        expr: count by (job) (kshard_ready) unless count by (job) (kshard_cluster_problems)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: No scraped coordinator leads the catalog, so the alerts on shards are silent.
          action: Every request needs a majority of the coordinators. Check that they run and reach each other.
      - alert: KshardShardHasNoLeader
        expr: min by (job, shard) (kshard_shard_has_leader) == 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: Shard {{ $labels.shard }} has no leader.
          action: Restart its nodes, which kshard status lists.
      - alert: KshardResourceUnavailable
        expr: min by (job, resource) (kshard_resource_available) == 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: Requests for some or all {{ $labels.resource }} stall.
          action: Restart the nodes of the shard without a leader, which kshard status lists.
      - alert: KshardShardLacksReplicas
        expr: max by (job, shard) (kshard_shard_replicas - (kshard_shard_healthy_replicas > 0)) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: Shard {{ $labels.shard }} lacks {{ $value }} replicas.
          action: Restart the missing node or add a spare one. Stop no other node of the shard.
      - alert: KshardShardDependsOnOneZone
        expr: max by (job, shard) (kshard_shard_zone_violation) == 1
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: Shard {{ $labels.shard }} would stop without one zone, which kshard status names.
          action: Start or add a node in a zone without a replica of the shard. Shard 0 needs a coordinator.
      - alert: KshardNodeSlow
        expr: max by (job, node) (kshard_cluster_node_slow) == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Node {{ $labels.node }} is far slower than its peers, so it gets no leadership.
          action: Repair its CPU, disk or network, whichever kshard status names, or drain the node.
      - alert: KshardFrequentElections
        expr: max by (job, shard) (delta(kshard_replica_term[15m])) > 8
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Shard {{ $labels.shard }} keeps changing its leader.
          action: Check the network, the CPU and the log sync latency of its nodes.
      - alert: KshardSequencerMemberSlow
        expr: avg by (job) (kshard_sequencer_suspected_members > bool 0) > 0.5
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: Most nodes find a coordinator slow or unreachable.
          action: Check the CPU and the network of the coordinators.

  - name: kshard-data
    rules:
      - alert: KshardDataDamaged
        expr: kshard_data_alarms{kind=~"damaged|damaged_log"} + kshard_data_alarms_resolved > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has found a damaged file in the last 24 hours."
          action: The repair is automatic, and kshard status names the file. Check the disk, and drain the node if it recurs.
      - alert: KshardDataNotRepaired
        expr: kshard_data_alarms > 0
        for: 15m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} cannot repair its data ({{ $labels.kind }})."
          action: Start the other nodes of the shard that kshard status names. Delete no data directory.
      - alert: KshardReplicasDiffer
        expr: kshard_data_alarms{kind=~"diverged|no_majority|unknown_entries"} > 0 or kshard_data_alarms_resolved{kind="diverged"} > 0
        labels: {severity: critical}
        annotations:
          summary: A replica on {{ $labels.instance }} holds or held other data than its peers ({{ $labels.kind }}).
          action: Take a backup to a new file, keep the node's data directory, and see docs/damage.md.
      - alert: KshardScrubDoesNotFinish
        expr: increase(kshard_scrub_passes_total[3d]) == 0 and kshard_scrub_passes_total offset 3d
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has not verified all its files for 3 days."
          action: Check that the node does not keep restarting, or give it less data.

  - name: kshard-requests
    rules:
      - alert: KshardRequestsFail
        expr: |
          sum by (job, resource) (rate(kshard_requests_total{code=~"Unavailable|ResourceExhausted"}[5m]))
            / sum by (job, resource) (rate(kshard_requests_total[5m])) > 0.01
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value | humanizePercentage }} of the calls for {{ $labels.resource }} fail."
          action: Run kshard status. Without a problem there, the resource's shard is overloaded; split the resource.
      - alert: KshardPointRequestsSlow
        expr: |
          histogram_quantile(0.99, sum by (job, resource, le) (
            rate(kshard_request_duration_seconds_bucket{operation=~"Range|Txn|Put|DeleteRange"}[5m]))) > 0.25
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: The 99th percentile of reads and writes of {{ $labels.resource }} is {{ $value | humanizeDuration }}.
          action: Compare the log sync and sequencer latencies, and the load of the shards.
      - alert: KshardPendingRequestsNearLimit
        # One flood of calls may use a sixth of the limit.
        expr: kshard_pending_request_bytes / kshard_pending_request_limit_bytes > 0.15
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Unanswered requests accumulate in gateway {{ $labels.instance }}.
          action: Find the slow shard, or raise the gateway's --memory-limit.
      - alert: KshardListsQueue
        expr: min_over_time(kshard_list_scans_queued[5m]) > 100
        labels: {severity: warning}
        annotations:
          summary: Lists have queued in gateway {{ $labels.instance }} for 5 minutes.
          action: Find the client that relists, or add gateways.
      - alert: KshardWatchesLag
        expr: kshard_watch_lag_seconds > 30
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: A watch on gateway {{ $labels.instance }} trails by {{ $value | humanizeDuration }}.
          action: If kshard_watch_feed_lag_seconds is as high, a shard is the cause; otherwise a client reads too slowly.
      - alert: KshardWatchesNearLimit
        expr: kshard_watches / kshard_watch_limit > 0.8
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: Gateway {{ $labels.instance }} approaches its limit of watches.
          action: Add gateways, or raise the gateway's --memory-limit.
      - alert: KshardClosedRevisionLags
        expr: kshard_replica_closed_revision_lag_seconds > 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: Lists and watches wait for the replica of shard {{ $labels.shard }} on {{ $labels.instance }}.
          action: Check that node's disk and its connection to the shard's leader.

  - name: kshard-resources
    rules:
      - alert: KshardShardNearFull
        expr: max by (job, shard) (kshard_shard_near_full) == 1
        labels: {severity: critical}
        annotations:
          summary: Shard {{ $labels.shard }} refuses creates and limits updates.
          action: Free space on its nodes, delete objects, or move keys to another shard.
      - alert: KshardDiskLowOnSpace
        expr: kshard_disk_low_on_space == 1
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: The disk of {{ $labels.instance }} is low on space.
          action: Free space, or drain the node. While a storage node is low on space, its shards keep less history.
      - alert: KshardDiskFillsUp
        expr: predict_linear(kshard_disk_available_bytes[6h], 86400) < 0 and kshard_disk_available_bytes < 0.4 * kshard_disk_capacity_bytes
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: The disk of {{ $labels.instance }} will be full within a day.
          action: Add storage nodes and shards, or lower the retention with kshard settings.
      - alert: KshardLogSyncSlow
        expr: histogram_quantile(0.99, rate(kshard_log_sync_duration_seconds_bucket[5m])) > 0.1 or kshard_log_sync_age_seconds > 2
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Log writes on {{ $labels.instance }} take {{ $value | humanizeDuration }}.
          action: Move other work off the disk, or drain the node.
      - alert: KshardHistoryNotCompacted
        expr: max by (job) (kshard_history_age_seconds - 2 * kshard_history_min_retention_seconds) > 3 * 3600
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: The cluster keeps far more history than min_retention.
          action: Enable compaction in the API servers, or set --max-history-age with kshard settings.
      - alert: KshardDiscardLags
        expr: kshard_replica_discard_lag_seconds > 900
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Shard {{ $labels.shard }} on {{ $labels.instance }} has kept compacted history for {{ $value | humanizeDuration }}.
          action: A move suspends discarding, so look for one in kshard status. Otherwise check the node's CPU and disk.
      - alert: KshardExpiryLags
        expr: kshard_replica_expiry_lag_seconds > 60
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Keys of shard {{ $labels.shard }} outlive their TTL by up to {{ $value | humanizeDuration }}.
          action: Check the CPU and disk of {{ $labels.instance }}, or spread the type over more shards.
      - alert: KshardMovesFail
        expr: sum by (job) (increase(kshard_moves_failed_total[30m])) > 3
        labels: {severity: warning}
        annotations:
          summary: Moves between shards are aborted repeatedly.
          action: The catalog leader's log has the cause of each.
      - alert: KshardMoveDoesNotFinish
        expr: sum by (job) (kshard_moves) > 0 unless sum by (job) (increase(kshard_moves_completed_total[15m])) > 0
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: A move has been under way for an hour, and none has finished.
          action: Check its progress in kshard status. Raise move_bytes_per_second, or cancel it.
      - alert: KshardMemoryAboveLimit
        expr: process_resident_memory_bytes > 1.2 * kshard_memory_limit_bytes
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} uses more memory than its --memory-limit."
          action: Raise the limit, or give the node fewer replicas.
      - alert: KshardBackupIsOld
        expr: time() - max by (job) (kshard_last_backup_timestamp_seconds) > 25 * 3600
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: The cluster has no complete backup from the last 25 hours.
          action: Run kshard backup, and check the job that schedules it.
      - alert: KshardCertificateExpires
        expr: kshard_certificate_expiry_timestamp_seconds - time() < 21 * 86400
        labels: {severity: warning}
        annotations:
          summary: The {{ $labels.use }} certificate of {{ $labels.instance }} expires in {{ $value | humanizeDuration }}.
          action: Renew it with kshard certs --renew.
