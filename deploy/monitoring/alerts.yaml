# Prometheus alert rules for kshard. docs/monitoring.md describes the metrics.
# Each cluster needs its own scrape job, whose name starts with "kshard".
#
# Two conventions make one fault raise one alert, which alerts_test.yaml checks:
# - kshard:affected has a series for each node, shard or resource that meets a condition. The alert
#   aggregates them per cluster, and names up to 20 in its annotation "affected".
# - An effect is silent while the alert of a cause fires. Its "for" is longer than that of its causes.
groups:
  - name: kshard-availability
    interval: 15s
    rules:
      - record: kshard:affected
        expr: up{job=~"kshard.*"} == 0
        labels: {condition: unreachable}
      - alert: KshardNodeUnreachable
        expr: |
          count by (job, condition) (kshard:affected{condition="unreachable"})
            unless on (job) last_over_time(ALERTS{alertstate="firing", alertname=~"Kshard(.*HasNoLeader)"}[2m])
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: Prometheus cannot scrape {{ $value }} of the nodes.
          affected: &affected >-
            {{ range $index, $series := printf "topk(20, kshard:affected{job=%q,condition=%q})" $labels.job $labels.condition | query -}}
            {{ if $index }}, {{ end }}{{ with .Labels.shard }}shard {{ . }}{{ if $series.Labels.instance }} on {{ end }}{{ end -}}
            {{ .Labels.resource }}{{ .Labels.instance }}{{ with or .Labels.kind .Labels.use }} ({{ . }}){{ end }}{{ end }}
          action: Restart them, and stop no other node unless kshard status allows it. Replicas are replaced on spare nodes after dead_node_timeout.
      - record: kshard:affected
        expr: kshard_ready == 0
        labels: {condition: not_ready}
      - alert: KshardNodeNotReady
        expr: |
          count by (job, condition) (kshard:affected{condition="not_ready"})
            unless on (job) last_over_time(ALERTS{alertstate="firing", alertname=~"Kshard(.*HasNoLeader)"}[2m])
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} of the nodes cannot perform their roles."
          affected: *affected
          action: The /readyz path of each names the reason.
      # An outage alerts at its second evaluation. One scrape may fall into an ordinary election.
      - alert: KshardCatalogHasNoLeader
        expr: count by (job) (up{job=~"kshard.*"}) unless count by (job) (kshard_cluster_problems)
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: No scraped coordinator leads the catalog, so the alerts on shards are silent.
          action: Every request needs a majority of the coordinators. Check that they run and reach each other.
      - record: kshard:affected
        expr: min by (job, shard) (kshard_shard_has_leader) == 0
        labels: {condition: no_leader}
      - alert: KshardShardHasNoLeader
        expr: count by (job, condition) (kshard:affected{condition="no_leader"})
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: Requests to {{ $value }} of the shards stall for lack of a leader.
          affected: *affected
          action: Restart their nodes. kshard status lists those and the affected resources.
      - record: kshard:affected
        expr: max by (job, shard) (kshard_shard_replicas - (kshard_shard_healthy_replicas > 0)) > 0
        labels: {condition: lacks_replicas}
      - alert: KshardShardLacksReplicas
        expr: |
          count by (job, condition) (kshard:affected{condition="lacks_replicas"})
            unless on (job) last_over_time(ALERTS{alertstate="firing", alertname=~"Kshard(.*HasNoLeader|NodeUnreachable|NodeNotReady|LogSyncSlow|NodeSlow|DataNotRepaired)"}[2m])
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: Replicas of {{ $value }} of the shards are missing or behind.
          affected: *affected
          action: Restart the missing node or add a spare one. Stop no other node of the shard.
      - record: kshard:affected
        expr: max by (job, shard) (kshard_shard_zone_violation) == 1
        labels: {condition: one_zone}
      - alert: KshardShardDependsOnOneZone
        expr: |
          count by (job, condition) (kshard:affected{condition="one_zone"})
            unless on (job) last_over_time(ALERTS{alertstate="firing", alertname=~"Kshard(.*HasNoLeader|NodeUnreachable|NodeNotReady)"}[2m])
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} of the shards would stop without one zone, which kshard status names."
          affected: *affected
          action: Start or add a node in a zone without a replica of the shard. Shard 0 needs a coordinator.
      - alert: KshardNodeSlow
        expr: |
          max by (job, node) (kshard_cluster_node_slow) == 1
            unless on (job) last_over_time(ALERTS{alertstate="firing", alertname=~"Kshard(.*HasNoLeader|LogSyncSlow)"}[2m])
        for: 6m
        labels: {severity: warning}
        annotations:
          summary: Node {{ $labels.node }} is far slower than its peers, so it gets no leadership.
          action: Repair its CPU, disk or network, whichever kshard status names, or drain the node.
      - record: kshard:affected
        expr: max by (job, shard) (delta(kshard_replica_term[15m])) > 8
        labels: {condition: elections}
      - alert: KshardFrequentElections
        expr: |
          count by (job, condition) (kshard:affected{condition="elections"})
            unless on (job) last_over_time(ALERTS{alertstate="firing", alertname=~"Kshard(.*HasNoLeader|LogSyncSlow|NodeSlow)"}[2m])
        for: 7m
        labels: {severity: warning}
        annotations:
          summary: The leader of {{ $value }} of the shards keeps changing.
          affected: *affected
          action: Check the network, the CPU and the log sync latency of its nodes.
      - alert: KshardSequencerMemberSlow
        expr: |
          avg by (job) (kshard_sequencer_suspected_members > bool 0) > 0.5
            unless on (job) last_over_time(ALERTS{alertstate="firing", alertname=~"Kshard(.*HasNoLeader|NodeUnreachable|NodeNotReady|LogSyncSlow|NodeSlow)"}[2m])
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: Most nodes find a coordinator slow or unreachable.
          action: Check the CPU and the network of the coordinators.

  - name: kshard-data
    interval: 15s
    rules:
      - record: kshard:affected
        expr: kshard_data_alarms{kind=~"damaged|damaged_log"} + kshard_data_alarms_resolved > 0
        labels: {condition: damaged}
      - alert: KshardDataDamaged
        expr: |
          count by (job, condition) (kshard:affected{condition="damaged"})
            unless on (job) last_over_time(ALERTS{alertstate="firing", alertname=~"Kshard(DataNotRepaired)"}[2m])
        labels: {severity: warning}
        annotations:
          summary: A node has found a damaged file in the last 24 hours.
          affected: *affected
          action: The repair is automatic, and kshard status names the file. Check the disk, and drain the node if it recurs.
      - record: kshard:affected
        expr: kshard_data_alarms{kind=~"damaged|damaged_log"} > 0
        labels: {condition: not_repaired}
      - alert: KshardDataNotRepaired
        expr: count by (job, condition) (kshard:affected{condition="not_repaired"})
        for: 15m
        labels: {severity: critical}
        annotations:
          summary: A node cannot repair its data.
          affected: *affected
          action: Start the other nodes of the shard that kshard status names. Delete no data directory.
      - record: kshard:affected
        expr: kshard_data_alarms{kind=~"altered_value|diverged|no_majority|unknown_entries"} > 0 or kshard_data_alarms_resolved{kind=~"altered_value|diverged"} > 0
        labels: {condition: replicas_differ}
      - alert: KshardReplicasDiffer
        expr: count by (job, condition) (kshard:affected{condition="replicas_differ"})
        labels: {severity: critical}
        annotations:
          summary: A replica holds or held other data than its peers.
          affected: *affected
          action: Take a backup to a new file, keep the node's data directory, and see docs/recovery.md.
      - alert: KshardScrubDoesNotFinish
        expr: increase(kshard_scrub_passes_total[3d]) == 0 and kshard_scrub_passes_total offset 3d
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has not verified all its files for 3 days."
          action: Check that the node does not keep restarting, or give it less data.

  - name: kshard-requests
    interval: 15s
    rules:
      - record: kshard:affected
        expr: |
          sum by (job, resource) (rate(kshard_requests_total{code=~"Unavailable|ResourceExhausted"}[5m]))
            / sum by (job, resource) (rate(kshard_requests_total[5m])) > 0.01
        labels: {condition: requests_fail}
      - alert: KshardRequestsFail
        expr: |
          max by (job, condition) (kshard:affected{condition="requests_fail"})
            unless on (job) last_over_time(ALERTS{alertstate="firing", alertname=~"Kshard(.*HasNoLeader|ShardNearFull)"}[2m])
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: Up to {{ $value | humanizePercentage }} of the calls for a resource fail.
          affected: *affected
          action: Run kshard status. Without a problem there, the resource's shard is overloaded; split the resource.
      - record: kshard:affected
        expr: |
          histogram_quantile(0.99, sum by (job, resource, le) (
            rate(kshard_request_duration_seconds_bucket{operation=~"Range|Txn|Put|DeleteRange"}[5m]))) > 0.25
        labels: {condition: requests_slow}
      - alert: KshardPointRequestsSlow
        expr: |
          max by (job, condition) (kshard:affected{condition="requests_slow"})
            unless on (job) last_over_time(ALERTS{alertstate="firing", alertname=~"Kshard(.*HasNoLeader|LogSyncSlow|NodeSlow|RequestsFail|Pending.*|ListsQueue|ClosedRevisionLags)"}[2m])
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: The 99th percentile of the reads and writes of a resource is {{ $value | humanizeDuration }}.
          affected: *affected
          action: Compare the log sync and sequencer latencies, and the load of the shards.
      - record: kshard:affected
        # One flood of calls may use a sixth of the limit.
        expr: kshard_pending_request_bytes / kshard_pending_request_limit_bytes > 0.15
        labels: {condition: pending_requests}
      - alert: KshardPendingRequestsNearLimit
        expr: |
          count by (job, condition) (kshard:affected{condition="pending_requests"})
            unless on (job) last_over_time(ALERTS{alertstate="firing", alertname=~"Kshard(.*HasNoLeader|LogSyncSlow|NodeSlow|RequestsFail)"}[2m])
        for: 7m
        labels: {severity: warning}
        annotations:
          summary: Unanswered requests accumulate in {{ $value }} of the gateways.
          affected: *affected
          action: Find the slow shard, or raise the gateway's --memory-limit.
      - record: kshard:affected
        expr: kshard_list_scans_queued > 100
        labels: {condition: lists_queue}
      - alert: KshardListsQueue
        expr: |
          count by (job, condition) (kshard:affected{condition="lists_queue"})
            unless on (job) last_over_time(ALERTS{alertstate="firing", alertname=~"Kshard(.*HasNoLeader|LogSyncSlow|NodeSlow|RequestsFail|Pending.*|ClosedRevisionLags)"}[2m])
        for: 9m
        labels: {severity: warning}
        annotations:
          summary: Lists queue in {{ $value }} of the gateways.
          affected: *affected
          action: Find the client that relists, or add gateways.
      - record: kshard:affected
        expr: kshard_watch_lag_seconds > 5
        labels: {condition: watches_lag}
      - alert: KshardWatchesLag
        expr: |
          max by (job, condition) (kshard:affected{condition="watches_lag"})
            unless on (job) last_over_time(ALERTS{alertstate="firing", alertname=~"Kshard(.*HasNoLeader|LogSyncSlow|NodeSlow|RequestsFail|Pending.*|ClosedRevisionLags)"}[2m])
        for: 9m
        labels: {severity: warning}
        annotations:
          summary: A watch trails by {{ $value | humanizeDuration }}.
          affected: *affected
          action: If kshard_watch_feed_lag_seconds is as high, a shard is the cause; otherwise a client reads too slowly, or the gateway's link is full.
      - alert: KshardWatchesNearLimit
        expr: kshard_watches / kshard_watch_limit > 0.8
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: Gateway {{ $labels.instance }} approaches its limit of watches.
          action: Raise the gateway's --memory-limit, or add gateways. If one API server holds most of the watches, add API servers instead.
      - record: kshard:affected
        expr: kshard_replica_closed_revision_lag_seconds > 1
        labels: {condition: closed_revision}
      - alert: KshardClosedRevisionLags
        expr: |
          count by (job, condition) (kshard:affected{condition="closed_revision"})
            unless on (job) last_over_time(ALERTS{alertstate="firing", alertname=~"Kshard(.*HasNoLeader|LogSyncSlow|NodeSlow|RequestsFail|Pending.*|NodeNotReady)"}[2m])
        for: 8m
        labels: {severity: warning}
        annotations:
          summary: Lists and watches wait for {{ $value }} of the replicas.
          affected: *affected
          action: Check each node's disk and its connection to the shard's leader.

  - name: kshard-resources
    interval: 15s
    rules:
      - record: kshard:affected
        expr: max by (job, shard) (kshard_shard_near_full) == 1
        labels: {condition: near_full}
      - alert: KshardShardNearFull
        expr: count by (job, condition) (kshard:affected{condition="near_full"})
        labels: {severity: critical}
        annotations:
          summary: Creates are refused and updates are limited in {{ $value }} of the shards.
          affected: *affected
          action: Free space on its nodes, delete objects, or move keys to another shard.
      - record: kshard:affected
        expr: kshard_disk_low_on_space == 1
        labels: {condition: low_on_space}
      - alert: KshardDiskLowOnSpace
        expr: |
          count by (job, condition) (kshard:affected{condition="low_on_space"})
            unless on (job) last_over_time(ALERTS{alertstate="firing", alertname=~"Kshard(ShardNearFull)"}[2m])
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: Space is low on {{ $value }} of the disks.
          affected: *affected
          action: Free space, or drain the node. While a storage node is low on space, its shards keep less history.
      - record: kshard:affected
        expr: predict_linear(kshard_disk_available_bytes[6h], 86400) < 0 and kshard_disk_available_bytes < 0.4 * kshard_disk_capacity_bytes
        labels: {condition: disk_fills}
      - alert: KshardDiskFillsUp
        expr: |
          count by (job, condition) (kshard:affected{condition="disk_fills"})
            unless on (job) last_over_time(ALERTS{alertstate="firing", alertname=~"Kshard(ShardNearFull|DiskLowOnSpace)"}[2m])
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} of the disks will be full within a day."
          affected: *affected
          action: Add storage nodes and shards, or lower the retention with kshard settings.
      - alert: KshardLogSyncSlow
        expr: histogram_quantile(0.99, rate(kshard_log_sync_duration_seconds_bucket[5m])) > 0.1 or kshard_log_sync_age_seconds > 2
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Log writes on {{ $labels.instance }} take {{ $value | humanizeDuration }}.
          action: Move other work off the disk, or drain the node.
      - alert: KshardHistoryNotCompacted
        expr: |
          max by (job) (kshard_history_age_seconds - 2 * kshard_history_min_retention_seconds) > 3 * 3600
            unless on (job) last_over_time(ALERTS{alertstate="firing", alertname=~"Kshard(.*HasNoLeader)"}[2m])
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: The cluster keeps far more history than min_retention.
          action: Enable compaction in the API servers, or set --max-history-age with kshard settings.
      - record: kshard:affected
        expr: kshard_replica_discard_lag_seconds > 900
        labels: {condition: discard_lags}
      - alert: KshardDiscardLags
        expr: |
          max by (job, condition) (kshard:affected{condition="discard_lags"})
            unless on (job) last_over_time(ALERTS{alertstate="firing", alertname=~"Kshard(.*HasNoLeader|LogSyncSlow|NodeSlow|MoveDoesNotFinish)"}[2m])
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: A replica has kept compacted history for {{ $value | humanizeDuration }}.
          affected: *affected
          action: A move suspends discarding, so look for one in kshard status. Otherwise check the node's CPU and disk.
      - record: kshard:affected
        expr: kshard_replica_expiry_lag_seconds > 60
        labels: {condition: expiry_lags}
      - alert: KshardExpiryLags
        expr: |
          max by (job, condition) (kshard:affected{condition="expiry_lags"})
            unless on (job) last_over_time(ALERTS{alertstate="firing", alertname=~"Kshard(.*HasNoLeader|LogSyncSlow|NodeSlow)"}[2m])
        for: 7m
        labels: {severity: warning}
        annotations:
          summary: Keys outlive their TTL by up to {{ $value | humanizeDuration }}.
          affected: *affected
          action: Check the CPU and disk of the affected nodes, or spread the type over more shards.
      - alert: KshardMovesFail
        expr: |
          sum by (job) (increase(kshard_moves_failed_total[30m])) > 3
            unless on (job) last_over_time(ALERTS{alertstate="firing", alertname=~"Kshard(.*HasNoLeader|ShardNearFull)"}[2m])
        labels: {severity: warning}
        annotations:
          summary: Moves between shards are aborted repeatedly.
          action: The catalog leader's log has the cause of each.
      - alert: KshardMoveDoesNotFinish
        expr: |
          sum by (job) (kshard_moves) > 0 unless sum by (job) (increase(kshard_moves_completed_total[15m])) > 0
            unless on (job) last_over_time(ALERTS{alertstate="firing", alertname=~"Kshard(.*HasNoLeader)"}[2m])
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: A move has been under way for an hour, and none has finished.
          action: Check its progress in kshard status. Raise move_bytes_per_second, or cancel it.
      - alert: KshardMemoryAboveLimit
        expr: process_resident_memory_bytes > kshard_memory_limit_bytes
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} uses more memory than its --memory-limit."
          action: Unset GOMEMLIMIT and GOGC. Otherwise raise the limit, or give the node fewer replicas.
      - alert: KshardBackupIsOld
        expr: time() - max by (job) (kshard_last_backup_timestamp_seconds) > 25 * 3600
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: The cluster has no complete backup from the last 25 hours.
          action: Run kshard backup, and check the job that schedules it.
      # The threshold already exceeds the delay of an outage's alert, so a short "for" suffices.
      - alert: KshardContinuousBackupLags
        expr: |
          max by (job) (kshard_continuous_backup_lag_seconds) > 60
            unless on (job) last_over_time(ALERTS{alertstate="firing", alertname=~"Kshard(.*HasNoLeader)"}[2m])
        for: 15s
        labels: {severity: warning}
        annotations:
          summary: A continuous backup lacks the writes of more than a minute.
          action: Find it in kshard status, and read the output of its command. Remove a retired one with kshard cancel --backup.
      - alert: KshardStandbyLags
        expr: |
          max by (job) (kshard_standby_lag_seconds) > 60
            unless on (job) last_over_time(ALERTS{alertstate="firing", alertname=~"Kshard(.*HasNoLeader)"}[2m])
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The standby lacks the writes of more than a minute.
          action: Read the output of kshard restore --follow, and check the source's continuous backup.
      - record: kshard:affected
        expr: kshard_certificate_expiry_timestamp_seconds - time() < 21 * 86400
        labels: {condition: certificate}
      - alert: KshardCertificateExpires
        expr: min by (job, condition) (kshard:affected{condition="certificate"})
        labels: {severity: warning}
        annotations:
          summary: A node's certificate expires in {{ $value | humanizeDuration }}.
          affected: *affected
          action: Renew it with kshard certs --renew.
