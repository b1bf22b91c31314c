# Prometheus alert rules. They assume one scrape job for each cluster.
groups:
  - name: towline
    rules:
      - alert: TowlineNoActiveController
        # The second term keeps the alert firing when no controller answers a scrape.
        expr: >-
          (sum by (job) (towline_controller_active)
          or 0 * count by (job) (last_over_time(towline_controller_active[1d]))) != 1
        for: 1m
        labels:
          severity: critical
        annotations:
          description: 'The quorum does not have exactly one active Towline controller. While a stock controller may lead, use ActiveControllerCount over both kinds instead.'
      - alert: TowlineNodeDown
        expr: up == 0 and on (job, instance) last_over_time(towline_ready[1d])
        for: 2m
        labels:
          severity: warning
        annotations:
          description: '{{ $labels.instance }} does not answer scrapes.'
      - alert: TowlineNodeNotReady
        expr: towline_ready == 0
        for: 5m
        labels:
          severity: warning
        annotations:
          description: 'Node {{ $labels.node }} is not ready. Its /ready endpoint gives the reason.'
      - alert: TowlineMetadataOutdated
        expr: towline_metadata_current == 0
        for: 2m
        labels:
          severity: warning
        annotations:
          description: '{{ $labels.instance }} has no contact with a working quorum leader, or has not caught up since its start.'
      - alert: TowlineVoterRecovering
        expr: towline_quorum_recovering == 1
        for: 2m
        labels:
          severity: warning
        annotations:
          description: '{{ $labels.instance }} may have lost data and does not vote. Its log says what it waits for.'
      - alert: TowlineFrequentElections
        expr: max by (job) (changes(towline_quorum_epoch[15m])) > 3
        labels:
          severity: warning
        annotations:
          description: 'The quorum had {{ $value }} elections in 15 minutes.'
      - alert: TowlineOfflinePartitions
        expr: max by (job) (towline_offline_partitions) > 0
        for: 1m
        labels:
          severity: critical
        annotations:
          description: '{{ $value }} partitions have no leader.'
      - alert: TowlineUnderMinIsr
        expr: sum by (job) (towline_broker_under_min_isr_partitions) > 0
        for: 1m
        labels:
          severity: critical
        annotations:
          description: '{{ $value }} partitions refuse acks=all writes.'
      - alert: TowlineUnderReplicatedPartitions
        expr: max by (job) (towline_under_replicated_partitions) > 0
        for: 15m
        labels:
          severity: warning
        annotations:
          description: '{{ $value }} partitions have a replica outside the ISR.'
      - alert: TowlineFencedBrokers
        expr: max by (job) (towline_fenced_brokers) > 0
        for: 5m
        labels:
          severity: warning
        annotations:
          description: '{{ $value }} registered brokers are fenced.'
      - alert: TowlineReplicaLagging
        expr: towline_replica_lagging == 1
        for: 2m
        labels:
          severity: warning
        annotations:
          description: 'The {{ $labels.role }} {{ $labels.replica }} is behind the metadata log.'
      - alert: TowlineSlowMetadataDisk
        expr: towline_quorum_sync_latency_seconds{percentile="99"} > 0.1
        for: 5m
        labels:
          severity: warning
        annotations:
          description: 'The 99th percentile of fdatasync on {{ $labels.instance }} is above 100 ms.'
      - alert: TowlineControllerErrors
        expr: increase(towline_controller_errors_total[10m]) > 0
        labels:
          severity: warning
        annotations:
          description: 'An operation failed unexpectedly on {{ $labels.instance }}. See its log.'
      - alert: TowlineUncleanElection
        expr: increase(towline_controller_unclean_elections_total[10m]) > 0
        labels:
          severity: critical
        annotations:
          description: 'A replica that may lack acknowledged records became a leader.'
      - alert: TowlineOfflineDirectory
        expr: towline_broker_offline_directories > 0
        labels:
          severity: critical
        annotations:
          description: 'A log directory of {{ $labels.instance }} has failed.'
      - alert: TowlineCertificateExpiry
        expr: towline_certificate_expiry_timestamp_seconds - time() < 14 * 86400
        labels:
          severity: warning
        annotations:
          description: 'The certificate of listener {{ $labels.listener }} on {{ $labels.instance }} expires within 14 days.'
      - alert: TowlineFrequentIsrShrinks
        expr: increase(towline_broker_isr_shrinks_total[5m]) > 0
        for: 30m
        labels:
          severity: warning
        annotations:
          description: 'ISRs on {{ $labels.instance }} have kept shrinking for 30 minutes.'
      - alert: TowlineProduceFailures
        expr: increase(towline_broker_produce_failures_total[2m]) > 0
        for: 10m
        labels:
          severity: warning
        annotations:
          description: '{{ $labels.instance }} keeps refusing batches.'
      - alert: TowlineSlowDataDisk
        expr: towline_broker_sync_time_seconds{percentile="99"} > 0.1
        for: 5m
        labels:
          severity: warning
        annotations:
          description: 'The 99th percentile of syncs in {{ $labels.directory }} on {{ $labels.instance }} is above 100 ms.'
      - alert: TowlineDiskSpaceLow
        expr: towline_broker_disk_level == 1
        for: 1m
        labels:
          severity: warning
        annotations:
          description: '{{ $labels.directory }} on {{ $labels.instance }} has little free space, and will refuse producers. See "Full broker disk" in recovery.md.'
      - alert: TowlineDiskFull
        expr: max_over_time(towline_broker_disk_level[1m]) == 2
        labels:
          severity: critical
        annotations:
          description: '{{ $labels.directory }} on {{ $labels.instance }} is full and refuses producers. See "Full broker disk" in recovery.md.'
      - alert: TowlineUncleanablePartitions
        expr: towline_broker_uncleanable_partitions > 0
        for: 15m
        labels:
          severity: warning
        annotations:
          description: '{{ $value }} partitions on {{ $labels.instance }} cannot be compacted. See its log.'
      - alert: TowlineMovesStuck
        expr: towline_blocked_reassignments > 0 or towline_broker_stalled_copies > 0 or towline_balancer_blocked > 0
        for: 15m
        labels:
          severity: warning
        annotations:
          description: '{{ $labels.instance }} reports partitions that cannot move. Run towline status.'
