# Each test lists every alert that fires within 40 minutes of one fault. `make lint` runs them with promtool.
rule_files: [alerts.yaml]
evaluation_interval: 15s
tests:
  - name: no fault
    interval: 1m
    input_series:
      - {series: 'kshard_cluster_problems{job="kshard"}', values: 0x40}
      - {series: 'up{job="kshard",instance="s1"}', values: 1x40}
      - {series: 'kshard_ready{job="kshard",instance="s1"}', values: 1x40}
      - {series: 'kshard_shard_has_leader{job="kshard",shard="1"}', values: 1x40}
      - {series: 'kshard_requests_total{job="kshard",code="OK",resource="pods"}', values: 0+60x40}
    promql_expr_test:
      - expr: &fired count by (alertname) (count_over_time(ALERTS{alertstate="firing"}[1h]))
        eval_time: 40m
        exp_samples: []

  - name: two shards without a leader
    interval: 1m
    input_series:
      - {series: 'kshard_cluster_problems{job="kshard"}', values: 0x40}
      - {series: 'up{job="kshard",instance="s1"}', values: 0x40}
      - {series: 'up{job="kshard",instance="s2"}', values: 0x40}
      - {series: 'kshard_shard_has_leader{job="kshard",shard="1"}', values: 0x40}
      - {series: 'kshard_shard_has_leader{job="kshard",shard="2"}', values: 0x40}
      - {series: 'kshard_requests_total{job="kshard",code="Unavailable",resource="pods"}', values: 0+60x40}
      - {series: 'kshard_requests_total{job="kshard",code="Unavailable",resource="leases"}', values: 0+60x40}
      - {series: 'kshard_request_duration_seconds_bucket{job="kshard",operation="Txn",resource="pods",le="16"}', values: 0+60x40}
      - {series: 'kshard_request_duration_seconds_bucket{job="kshard",operation="Txn",resource="pods",le="+Inf"}', values: 0+60x40}
      - {series: 'kshard_watch_lag_seconds{job="kshard",instance="g1"}', values: 60x40}
      - {series: 'kshard_watch_lag_seconds{job="kshard",instance="g2"}', values: 60x40}
      - {series: 'kshard_pending_request_bytes{job="kshard",instance="g1"}', values: 25x40}
      - {series: 'kshard_pending_request_limit_bytes{job="kshard",instance="g1"}', values: 100x40}
      - {series: 'kshard_list_scans_queued{job="kshard",instance="g1"}', values: 200x40}
      - {series: 'kshard_replica_closed_revision_lag_seconds{job="kshard",instance="s3",shard="1"}', values: 9x40}
      - {series: 'kshard_replica_closed_revision_lag_seconds{job="kshard",instance="s3",shard="2"}', values: 9x40}
    promql_expr_test:
      - expr: *fired
        eval_time: 40m
        exp_samples: [{labels: '{alertname="KshardShardHasNoLeader"}', value: 1}]

  - name: an outage that ends
    interval: 1m
    input_series:
      - {series: 'kshard_cluster_problems{job="kshard"}', values: 0x40}
      - {series: 'kshard_shard_has_leader{job="kshard",shard="1"}', values: 0x9 1x30}
      - {series: 'kshard_requests_total{job="kshard",code="Unavailable",resource="pods"}', values: 0+60x10 600x29}
    promql_expr_test:
      - expr: *fired
        eval_time: 40m
        exp_samples: [{labels: '{alertname="KshardShardHasNoLeader"}', value: 1}]

  - name: no majority of coordinators
    interval: 1m
    input_series:
      - {series: 'up{job="kshard",instance="c1"}', values: 0x40}
      - {series: 'up{job="kshard",instance="c2"}', values: 0x40}
      - {series: 'kshard_ready{job="kshard",instance="g1"}', values: 0x40} # Gateways that start during the outage have no revision.
      - {series: 'kshard_ready{job="kshard",instance="g2"}', values: 0x40}
      - {series: 'kshard_sequencer_suspected_members{job="kshard",instance="g1"}', values: 2x40}
      - {series: 'kshard_requests_total{job="kshard",code="Unavailable",resource="pods"}', values: 0+60x40}
      - {series: 'kshard_requests_total{job="kshard",code="Unavailable",resource="leases"}', values: 0+60x40}
      - {series: 'kshard_watch_lag_seconds{job="kshard",instance="g1"}', values: 60x40}
      - {series: 'kshard_watch_lag_seconds{job="kshard",instance="g2"}', values: 60x40}
    promql_expr_test:
      - expr: *fired
        eval_time: 40m
        exp_samples: [{labels: '{alertname="KshardCatalogHasNoLeader"}', value: 1}]

  - name: all nodes stop after 45 seconds
    interval: 15s
    input_series:
      - {series: 'up{job="kshard",instance="c1"}', values: 1x3 0x160}
      - {series: 'kshard_ready{job="kshard",instance="c1"}', values: 1x3 stale}
      - {series: 'kshard_cluster_problems{job="kshard"}', values: 0x3 stale}
    promql_expr_test:
      - expr: *fired
        eval_time: 75s
        exp_samples: &total_outage [{labels: '{alertname="KshardCatalogHasNoLeader"}', value: 1}]
      - expr: *fired
        eval_time: 40m
        exp_samples: *total_outage

  - name: single scrapes during elections
    interval: 15s
    input_series:
      - {series: 'up{job="kshard",instance="c1"}', values: 1x160}
      - {series: 'kshard_cluster_problems{job="kshard"}', values: 0x3 stale 0x160}
      - {series: 'kshard_shard_has_leader{job="kshard",shard="1"}', values: 1x9 0 1x160}
    promql_expr_test:
      - expr: *fired
        eval_time: 40m
        exp_samples: []

  - name: a lost zone
    interval: 1m
    input_series:
      - {series: 'kshard_cluster_problems{job="kshard"}', values: 0x40}
      - {series: 'up{job="kshard",instance="c1"}', values: 0x40}
      - {series: 'up{job="kshard",instance="s1"}', values: 0x40}
      - {series: 'kshard_shard_replicas{job="kshard",shard="1"}', values: 3x40}
      - {series: 'kshard_shard_replicas{job="kshard",shard="2"}', values: 3x40}
      - {series: 'kshard_shard_healthy_replicas{job="kshard",shard="1"}', values: 2x40}
      - {series: 'kshard_shard_healthy_replicas{job="kshard",shard="2"}', values: 2x40}
      - {series: 'kshard_shard_zone_violation{job="kshard",shard="1"}', values: 1x40}
      - {series: 'kshard_sequencer_suspected_members{job="kshard",instance="g1"}', values: 1x40}
    promql_expr_test:
      - expr: *fired
        eval_time: 40m
        exp_samples: [{labels: '{alertname="KshardNodeUnreachable"}', value: 1}]

  - name: a slow disk
    interval: 1m
    input_series:
      - {series: 'kshard_cluster_problems{job="kshard"}', values: 0x40}
      - {series: 'kshard_log_sync_age_seconds{job="kshard",instance="s3"}', values: 3x40}
      - {series: 'kshard_cluster_node_slow{job="kshard",node="3"}', values: 1x40}
      - {series: 'kshard_request_duration_seconds_bucket{job="kshard",operation="Txn",resource="pods",le="16"}', values: 0+60x40}
      - {series: 'kshard_request_duration_seconds_bucket{job="kshard",operation="Txn",resource="pods",le="+Inf"}', values: 0+60x40}
      - {series: 'kshard_replica_closed_revision_lag_seconds{job="kshard",instance="s3",shard="1"}', values: 9x40}
      - {series: 'kshard_replica_closed_revision_lag_seconds{job="kshard",instance="s3",shard="2"}', values: 9x40}
      - {series: 'kshard_watch_lag_seconds{job="kshard",instance="g1"}', values: 60x40}
      - {series: 'kshard_watch_lag_seconds{job="kshard",instance="g2"}', values: 60x40}
    promql_expr_test:
      - expr: *fired
        eval_time: 40m
        exp_samples: [{labels: '{alertname="KshardLogSyncSlow"}', value: 1}]

  - name: full disks
    interval: 1m
    input_series:
      - {series: 'kshard_cluster_problems{job="kshard"}', values: 0x40}
      - {series: 'kshard_shard_near_full{job="kshard",shard="1"}', values: 1x40}
      - {series: 'kshard_shard_near_full{job="kshard",shard="2"}', values: 1x40}
      - {series: 'kshard_disk_low_on_space{job="kshard",instance="s1"}', values: 1x40}
      - {series: 'kshard_disk_low_on_space{job="kshard",instance="s2"}', values: 1x40}
      - {series: 'kshard_requests_total{job="kshard",code="ResourceExhausted",resource="pods"}', values: 0+60x40}
      - {series: 'kshard_requests_total{job="kshard",code="ResourceExhausted",resource="leases"}', values: 0+60x40}
    promql_expr_test:
      - expr: *fired
        eval_time: 40m
        exp_samples: [{labels: '{alertname="KshardShardNearFull"}', value: 1}]

  - name: overload
    interval: 1m
    input_series:
      - {series: 'kshard_cluster_problems{job="kshard"}', values: 0x40}
      - {series: 'kshard_requests_total{job="kshard",code="Unavailable",resource="pods"}', values: 0+60x40}
      - {series: 'kshard_requests_total{job="kshard",code="Unavailable",resource="leases"}', values: 0+60x40}
      - {series: 'kshard_request_duration_seconds_bucket{job="kshard",operation="Txn",resource="pods",le="16"}', values: 0+60x40}
      - {series: 'kshard_request_duration_seconds_bucket{job="kshard",operation="Txn",resource="pods",le="+Inf"}', values: 0+60x40}
      - {series: 'kshard_pending_request_bytes{job="kshard",instance="g1"}', values: 25x40}
      - {series: 'kshard_pending_request_limit_bytes{job="kshard",instance="g1"}', values: 100x40}
      - {series: 'kshard_list_scans_queued{job="kshard",instance="g1"}', values: 200x40}
      - {series: 'kshard_watch_lag_seconds{job="kshard",instance="g1"}', values: 60x40}
      - {series: 'kshard_watch_lag_seconds{job="kshard",instance="g2"}', values: 60x40}
    promql_expr_test:
      - expr: *fired
        eval_time: 40m
        exp_samples: [{labels: '{alertname="KshardRequestsFail"}', value: 1}]

  - name: replicas without a majority of equal checksums
    interval: 1m
    input_series:
      - {series: 'kshard_cluster_problems{job="kshard"}', values: 0x40}
      - {series: 'kshard_data_alarms{job="kshard",kind="no_majority",instance="s1"}', values: 1x40}
      - {series: 'kshard_data_alarms{job="kshard",kind="no_majority",instance="s2"}', values: 1x40}
    promql_expr_test:
      - expr: *fired
        eval_time: 40m
        exp_samples: [{labels: '{alertname="KshardReplicasDiffer"}', value: 1}]

  - name: a warning does not silence a critical alert
    interval: 1m
    input_series:
      - {series: 'kshard_cluster_problems{job="kshard"}', values: 0x40}
      - {series: 'up{job="kshard",instance="g2"}', values: 0x40}
      - {series: 'kshard_requests_total{job="kshard",code="Unavailable",resource="pods"}', values: 0+60x40}
    promql_expr_test:
      - expr: *fired
        eval_time: 40m
        exp_samples: [{labels: '{alertname="KshardNodeUnreachable"}', value: 1}, {labels: '{alertname="KshardRequestsFail"}', value: 1}]

  - name: lagging replicas
    interval: 1m
    input_series:
      - {series: 'kshard_cluster_problems{job="kshard"}', values: 0x40}
      - {series: 'kshard_replica_closed_revision_lag_seconds{job="kshard",instance="s3",shard="1"}', values: 20x40}
      - {series: 'kshard_replica_closed_revision_lag_seconds{job="kshard",instance="s3",shard="2"}', values: 9x40}
    promql_expr_test:
      - expr: *fired
        eval_time: 40m
        exp_samples: [{labels: '{alertname="KshardClosedRevisionLags"}', value: 1}]
    alert_rule_test:
      - eval_time: 10m
        alertname: KshardClosedRevisionLags
        exp_alerts:
          - exp_labels: {job: kshard, condition: closed_revision, severity: warning}
            exp_annotations:
              summary: Lists and watches wait for 2 of the replicas.
              affected: shard 1 on s3, shard 2 on s3
              action: Check each node's disk and its connection to the shard's leader.

  - name: one sample above the memory limit
    interval: 1m
    input_series:
      - {series: 'kshard_cluster_problems{job="kshard"}', values: 0x40}
      - {series: 'kshard_memory_limit_bytes{job="kshard",instance="g2"}', values: 1000x40}
      - {series: 'process_resident_memory_bytes{job="kshard",instance="g2"}', values: 1000x19 1001 1000x19}
    promql_expr_test:
      - expr: *fired
        eval_time: 19m
        exp_samples: []
      - expr: *fired
        eval_time: 20m
        exp_samples: [{labels: '{alertname="KshardMemoryAboveLimit"}', value: 1}]

  - name: a continuous backup stops
    interval: 1m
    input_series:
      - {series: 'kshard_cluster_problems{job="kshard"}', values: 0x40}
      - {series: 'kshard_continuous_backup_lag_seconds{job="kshard"}', values: 1x9 62+60x30}
      - {series: 'kshard_standby_lag_seconds{job="kshard"}', values: 0x40}
    promql_expr_test:
      - expr: *fired
        eval_time: 9m45s
        exp_samples: []
      - expr: *fired
        eval_time: 10m15s
        exp_samples: [{labels: '{alertname="KshardContinuousBackupLags"}', value: 1}]

  - name: a shard without a leader stops the backups
    interval: 15s
    input_series:
      - {series: 'kshard_cluster_problems{job="kshard"}', values: 0x160}
      - {series: 'kshard_shard_has_leader{job="kshard",shard="1"}', values: 1x3 0x80 1x75}
      # The lag exceeds 60 s at the third scrape after the one that shows the outage, and falls a minute after its end.
      - {series: 'kshard_continuous_backup_lag_seconds{job="kshard"}', values: 2x3 17+15x84 2x71}
      - {series: 'kshard_cluster_problems{job="kshard-standby"}', values: 0x160}
      - {series: 'kshard_shard_has_leader{job="kshard-standby",shard="1"}', values: 0x160}
      - {series: 'kshard_standby_lag_seconds{job="kshard-standby"}', values: 2+15x160}
    promql_expr_test:
      - expr: *fired
        eval_time: 40m
        exp_samples: [{labels: '{alertname="KshardShardHasNoLeader"}', value: 2}]
