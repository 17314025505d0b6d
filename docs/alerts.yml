# Example alerts for Prometheus. monitoring.md has the scrape configuration, whose job is called tessel.
groups:
  - name: tessel-availability
    rules:
      - alert: TesselNodeNotReady
        expr: up{job="tessel"} == 0 or tessel_node_ready == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer, or cannot reach the meta group. Read its log."
      - alert: TesselNoMetaLeader
        expr: absent(tessel_meta_leader == 1)
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: No meta node leads a majority, so no transaction can start. Bring back a majority of the meta nodes.
      - alert: TesselNodesDown
        expr: sum by (role) (tessel_cluster_nodes{state="down"}) > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} {{ $labels.role }} nodes send no heartbeats. Run tessel node status."
      - alert: TesselRegionsUnavailable
        expr: max(tessel_cluster_regions{state="unavailable"}) > 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} regions have no live majority. Restart their stores, and keep their disks."
      - alert: TesselRegionsWaiting
        expr: tessel_replication_waiting_replicas > 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} replicas on {{ $labels.instance }} wait for a node that its log names. Start that node, or run tessel node abandon."
      - alert: TesselRegionsUnderReplicated
        expr: max(tessel_cluster_regions{state="under_replicated"}) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} regions have fewer than three live replicas. If the number does not fall, add a store."
      - alert: TesselStatementsFailing
        expr: sum by (sqlstate) (rate(tessel_sql_errors_total{sqlstate=~"40003|53...|58...|XX..."}[5m])) > 0.1
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "Statements fail with SQLSTATE {{ $labels.sqlstate }}, whose cause is in the cluster."
      - alert: TesselClockOffset
        expr: abs(tessel_sql_clock_offset_seconds) > 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "now() is {{ $value }} s ahead of the wall clock of {{ $labels.instance }}. Check that clock, and the clocks and disks of the meta nodes."
      - alert: TesselCertificateExpiring
        expr: min(tessel_certificate_expiry_timestamp_seconds) - time() < 30 * 86400
        labels: {severity: critical}
        annotations:
          summary: A node certificate or its authority expires within 30 days, which stops the cluster. Replace it.

  - name: tessel-latency
    rules:
      - alert: TesselQueriesSlow
        expr: histogram_quantile(0.99, sum by (le) (rate(tessel_sql_query_seconds_bucket[5m]))) > 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: The p99 of queries is above 1 s. The console and the slow query log name them.
      - alert: TesselCommitsSlow
        expr: histogram_quantile(0.99, sum by (le) (rate(tessel_sql_commit_seconds_bucket[5m]))) > 0.5
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: The p99 of commits is above 0.5 s. Look for a slow disk, a hot region or old locks.
      - alert: TesselDiskSlow
        expr: histogram_quantile(0.99, rate(tessel_replication_log_sync_seconds_bucket[5m])) > 0.1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The p99 of log syncs on {{ $labels.instance }} is above 100 ms. Check its disk."
      - alert: TesselWritesThrottled
        expr: rate(tessel_store_backlog_waits_total[5m]) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Writes on {{ $labels.instance }} wait for compactions. Add stores, or use faster disks."
      - alert: TesselFollowerLagging
        expr: max by (store) (tessel_cluster_follower_lag_seconds) > 10
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.store }} lacks entries that were committed over 10 s ago. Check its disk and its network."
      - alert: TesselOldLocks
        expr: max(tessel_cluster_oldest_lock_seconds) > 60
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: A transaction of over a minute holds locks, which block writers. The console shows their keys.

  - name: tessel-capacity
    rules:
      - alert: TesselDiskFull
        expr: tessel_disk_full == 1
        labels: {severity: critical}
        annotations:
          summary: "The disk of {{ $labels.instance }} is below --min-free-disk, so its regions refuse new rows."
      - alert: TesselDiskFilling
        expr: predict_linear(tessel_disk_free_bytes[6h], 86400) < 0
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "At its present rate, the disk of {{ $labels.instance }} is full within a day."
      - alert: TesselMemoryAboveLimit
        expr: process_resident_memory_bytes > 1.1 * tessel_memory_limit_bytes
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} uses over 110% of its --memory-limit."
      - alert: TesselLongTransaction
        expr: tessel_sql_oldest_transaction_seconds > 3600
        labels: {severity: warning}
        annotations:
          summary: "A transaction on {{ $labels.instance }} has been open for an hour. Find it in pg_stat_activity."
      - alert: TesselGarbageCollectionDelayed
        expr: max(tessel_cluster_gc_delay_seconds) > 3600
        labels: {severity: warning}
        annotations:
          summary: Old versions accumulate, because of a long transaction, a backup or an unavailable region.
      - alert: TesselSegmentsFailing
        expr: increase(tessel_segment_failures_total[1h]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has dropped a column segment after an I/O or checksum error. Check its disk."
      - alert: TesselBackupFailed
        expr: max(tessel_backup_failed) > 0
        labels: {severity: critical}
        annotations:
          summary: "The continuous backup has ended, or cannot write a full backup. tessel.continuous_backup has the error."
      - alert: TesselBackupLagging
        expr: max(tessel_backup_lag_seconds) > 60
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The continuous backup is over a minute behind. tessel.continuous_backup has the error."
      - alert: TesselSubscriptionStopped
        expr: max(tessel_subscriptions_stopped) > 0
        labels: {severity: critical}
        annotations:
          summary: "A subscription has stopped, and its publisher keeps all its log. tessel.subscriptions has the remedy."
      - alert: TesselConsumerLagging
        expr: max by (consumer) (tessel_cluster_consumer_lag_seconds) > 600
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.consumer }} is over ten minutes behind, and holds back garbage collection. Resume or drop it."
      - alert: TesselSubscriptionLagging
        expr: max(tessel_subscription_lag_seconds) > 60
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "A subscription is over a minute behind its publisher."
