# A unit test for promtool: the backlog of a group without commits grows, and that of another is constant.
rule_files: [../../../../../config/prometheus-alerts.yml]
tests:
  - interval: 1m
    input_series:
      - {series: 'quorumlog_group_lag_lower_bound{group="growing",topic="orders"}', values: 0x30}
      - {series: 'quorumlog_group_lag_upper_bound{group="growing",topic="orders"}', values: 200000+1000x30}
      - {series: 'quorumlog_group_lag_upper_bound{group="constant",topic="orders"}', values: 200000x30}
    alert_rule_test:
      - alertname: QuorumlogConsumerLagGrowing
        eval_time: 25m
        exp_alerts:
          - exp_labels: {severity: warning, group: growing, topic: orders}
            exp_annotations: {summary: "Group growing falls behind in topic orders, or does not commit."}
