# Example alert rules. They assume that the job "quorumlog" scrapes /metrics on every node of one cluster,
# and that another job scrapes /metrics/lag on a controller.
groups:
  - name: quorumlog
    rules:
      - alert: QuorumlogNoActiveController
        expr: (sum(quorumlog_controller_active) or vector(0)) == 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: No controller is active. Healthy leaders still serve, but a broker failure cannot be handled.
      - alert: QuorumlogPartitionsUnavailable
        expr: max by (condition) (quorumlog_cluster_partitions{condition=~"leaderless|below_min_isr|leader_disk_full"} and on (instance) quorumlog_controller_active == 1) > 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} partitions are {{ $labels.condition }} and refuse writes."
      - alert: QuorumlogWritesRefusedForDiskSpace
        expr: quorumlog_broker_disk_nearly_full == 1
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} refuses producers until disk space is free."
      - alert: QuorumlogPartitionsUnderReplicated
        expr: max(quorumlog_cluster_partitions{condition="under_replicated"} and on (instance) quorumlog_controller_active == 1) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} partitions have a replica that is not in sync."
      - alert: QuorumlogNodeDown
        expr: up{job="quorumlog"} == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer."
      - alert: QuorumlogFrequentElections
        expr: max(changes(quorumlog_controller_epoch[15m])) > 5
        labels: {severity: warning}
        annotations:
          summary: The controllers keep holding elections. Their logs give the cause of each.
      - alert: QuorumlogSlowSyncs
        expr: histogram_quantile(0.99, rate(quorumlog_sync_duration_seconds_bucket[5m])) > 0.05
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Syncs on {{ $labels.instance }} are slow, which delays every write that it replicates."
      - alert: QuorumlogDiskFilling
        expr: quorumlog_disk_free_bytes / quorumlog_disk_size_bytes < 0.15
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Less than 15% of the disk of {{ $labels.instance }} is free."
      - alert: QuorumlogCertificateExpiring
        expr: quorumlog_certificate_expiry_timestamp_seconds - time() < 14 * 86400
        labels: {severity: warning}
        annotations:
          summary: "A certificate in the {{ $labels.store }} store of {{ $labels.instance }} expires within 14 days."
      - alert: QuorumlogConsumerLagGrowing
        # Only the upper bound counts partitions without a commit. Exclude groups that store their offsets elsewhere.
        expr: >-
          (quorumlog_group_lag > 100000 and deriv(quorumlog_group_lag[10m]) > 0)
          or (quorumlog_group_lag_lower_bound > 100000 and deriv(quorumlog_group_lag_lower_bound[10m]) > 0)
          or (quorumlog_group_lag_upper_bound > 100000 and deriv(quorumlog_group_lag_upper_bound[10m]) > 0)
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Group {{ $labels.group }} falls behind in topic {{ $labels.topic }}, or does not commit."
      - alert: QuorumlogTransactionHangs
        # The default of transaction.max.timeout.ms.
        expr: quorumlog_lag_oldest_transaction_seconds > 900
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "A transaction has blocked the read_committed consumers of a partition for {{ $value }} s."
      - alert: QuorumlogGroupsUnavailable
        expr: quorumlog_lag_unavailable_offsets_partitions > 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} partitions of the offsets topic have no coordinator, so the lag of their groups is unknown."
