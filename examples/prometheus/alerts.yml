groups:
  - name: ltps
    rules:
      - alert: LtpsTrainingStalled
        expr: increase(ltps_steps_total[2m]) == 0 and ltps_running == 1
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: No step has completed for several minutes.
      - alert: LtpsStepsRecomputed
        expr: >-
          delta(ltps_recomputed_steps[10m]) > 0.5 * increase(ltps_steps_total[10m])
          and changes(ltps_generation[10m]) > 1
        labels: {severity: critical}
        annotations:
          summary: Repeated rollbacks undo most of the steps.
      - alert: LtpsWaitingForReaders
        expr: ltps_waiting_for_readers == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: Training waits, because too many data partitions have no reader.
      - alert: LtpsJobDisappeared
        # A job that finishes serves ltps_running = 0 to one more scrape before it exits.
        expr: up == 0 and last_over_time(ltps_running[12h]) == 1
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: The job stopped answering before it finished.
      - alert: LtpsCheckpointOverdue
        # A resumed job starts with an old checkpoint, and a new job with none.
        expr: >-
          (ltps_checkpoint_age_seconds or ltps_training_seconds)
          > 3 * ltps_checkpoint_interval_seconds + 60
          and ltps_running == 1
          unless ltps_training_seconds <= 3 * ltps_checkpoint_interval_seconds + 60
        labels: {severity: critical}
        annotations:
          summary: No checkpoint was saved for {{ $value | humanizeDuration }}.
      - alert: LtpsNonFiniteGradients
        expr: increase(ltps_discarded_blocks_total{reason="non_finite"}[5m]) > 0
        labels: {severity: critical}
        annotations:
          summary: Workers computed non-finite gradients.
      - alert: LtpsLinkDegraded
        expr: ltps_link_degraded == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: The link from {{ $labels.source }} to {{ $labels.destination }} exceeds the loss limit.
      - alert: LtpsSilentBias
        # The series exists only after the monitor has seen the bias persist.
        expr: ltps_bias_applied_ratio
        labels: {severity: warning}
        annotations:
          summary: >-
            The applied share of {{ $labels.subject }} is {{ $value | humanizePercentage }}
            ({{ $labels.cause }}).
      - alert: LtpsDeadlineMisses
        expr: rate(ltps_deadline_misses_total[5m]) / rate(ltps_steps_total[5m]) > 0.01
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value | humanizePercentage }} of the steps miss the deadline."
      - alert: LtpsNodesLost
        expr: ltps_nodes{state="lost"} > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} {{ $labels.role }} nodes have been lost for 2 minutes."
