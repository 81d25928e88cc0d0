groups:
  - name: streamscale
    rules:
      - alert: StreamscaleNoLeader
        expr: absent(streamscale_controller_leader == 1)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: No controller is the leader. Jobs keep running, but nothing is rescaled.

      - alert: StreamscaleJobUnhealthy
        expr: streamscale_job_healthy == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.job_name }} is stalled, failing, unreported or rejecting its input. See `streamscale status`."

      - alert: StreamscaleLateRecords
        expr: streamscale_job_late_records_ratio > 0.1
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.job_name }} drops {{ $value | humanizePercentage }} of its records as late. See `streamscale status`."

      - alert: StreamscaleFreshnessOverTarget
        expr: streamscale_job_freshness_seconds > streamscale_job_freshness_target_seconds
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "The output of {{ $labels.job_name }} is {{ $value | humanizeDuration }} behind. See `streamscale explain`."

      - alert: StreamscaleClusterFull
        expr: >-
          sum without (state) (streamscale_nodes) >= streamscale_max_nodes
          and streamscale_reserved_slots > 0.9 * streamscale_slots
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: The cluster holds --max-nodes nodes, and over 90% of their slots are reserved.

      - alert: StreamscaleProvisioningFailing
        expr: streamscale_provisioning_failing == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Node requests are failing. See the controller's log.

      - alert: StreamscaleRescalesAborting
        expr: increase(streamscale_rescales_total{outcome="aborted"}[30m]) > 5
        labels: {severity: warning}
        annotations:
          summary: More than 5 rescales were aborted in 30 minutes. See `streamscale history`.

      - alert: StreamscaleEvaluationFailing
        expr: streamscale_evaluation_age_seconds > 30 or increase(streamscale_evaluation_errors_total[5m]) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The controller is not evaluating every job. See its log.
