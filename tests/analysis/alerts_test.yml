rule_files: [../../examples/prometheus/alerts.yml]
tests:
  - name: healthy
    interval: 1m
    input_series:
      - {series: ltps_running, values: 1x10}
      - {series: ltps_steps_total, values: 0+150x10}
      - {series: ltps_deadline_misses_total, values: 0x5 1x4}
      - {series: ltps_checkpoint_age_seconds, values: 75x10}
      - {series: ltps_checkpoint_interval_seconds, values: 60x10}
      - {series: 'ltps_discarded_blocks_total{reason="non_finite"}', values: 0+0x10}
      - {series: 'ltps_nodes{role="worker",state="lost"}', values: _x9 1 1}
    promql_expr_test:
      - {expr: 'ALERTS{alertstate="firing"}', eval_time: 10m, exp_samples: []}
  - name: one failure per instance
    interval: 1m
    input_series:
      - {series: 'ltps_running{instance="stalled"}', values: 1x10}
      - {series: 'ltps_steps_total{instance="stalled"}', values: 0+150x4 600x5}
      - {series: 'ltps_running{instance="unsaved"}', values: 1x10}
      - {series: 'ltps_checkpoint_age_seconds{instance="unsaved"}', values: 0+60x10}
      - {series: 'ltps_checkpoint_interval_seconds{instance="unsaved"}', values: 60x10}
      - {series: 'ltps_steps_total{instance="late"}', values: 0+150x10}
      - {series: 'ltps_deadline_misses_total{instance="late"}', values: 0+5x10}
      - {series: 'ltps_link_degraded{instance="lossy"}', values: 1x10}
      - {series: 'ltps_bias_applied_ratio{instance="lossy"}', values: 0.85x10}
      - {series: 'ltps_discarded_blocks_total{instance="nan",reason="non_finite"}', values: 0x8 7 7}
      - {series: 'ltps_nodes{instance="small",state="lost"}', values: 2x10}
      - {series: 'up{instance="killed"}', values: 1x3 0x6}
      - {series: 'ltps_running{instance="killed"}', values: 1x3 stale}
      - {series: 'up{instance="finished"}', values: 1x3 0x6}
      - {series: 'ltps_running{instance="finished"}', values: 1x2 0 stale}
      - {series: 'ltps_running{instance="resumed"}', values: 1x10}
      - {series: 'ltps_checkpoint_age_seconds{instance="resumed"}', values: 86400+60x10}
      - {series: 'ltps_checkpoint_interval_seconds{instance="resumed"}', values: 60x10}
      - {series: 'ltps_training_seconds{instance="resumed"}', values: 0x8 10 70}
      - {series: 'ltps_running{instance="never_saved"}', values: 1x10}
      - {series: 'ltps_checkpoint_interval_seconds{instance="never_saved"}', values: 60x10}
      - {series: 'ltps_training_seconds{instance="never_saved"}', values: 0+60x10}
      - {series: 'ltps_waiting_for_readers{instance="unread"}', values: 1x10}
      - {series: 'ltps_steps_total{instance="looping"}', values: 0+100x10}
      - {series: 'ltps_recomputed_steps{instance="looping"}', values: 0+90x10}
      - {series: 'ltps_generation{instance="looping"}', values: 1+1x10}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples:
          - {labels: '{alertname="LtpsTrainingStalled",instance="stalled"}', value: 1}
          - {labels: '{alertname="LtpsCheckpointOverdue",instance="unsaved"}', value: 1}
          - {labels: '{alertname="LtpsDeadlineMisses",instance="late"}', value: 1}
          - {labels: '{alertname="LtpsLinkDegraded",instance="lossy"}', value: 1}
          - {labels: '{alertname="LtpsSilentBias",instance="lossy"}', value: 1}
          - {labels: '{alertname="LtpsNonFiniteGradients",instance="nan"}', value: 1}
          - {labels: '{alertname="LtpsNodesLost",instance="small"}', value: 1}
          - {labels: '{alertname="LtpsJobDisappeared",instance="killed"}', value: 1}
          - {labels: '{alertname="LtpsCheckpointOverdue",instance="never_saved"}', value: 1}
          - {labels: '{alertname="LtpsWaitingForReaders",instance="unread"}', value: 1}
          - {labels: '{alertname="LtpsStepsRecomputed",instance="looping"}', value: 1}
