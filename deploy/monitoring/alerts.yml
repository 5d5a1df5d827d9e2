# Prometheus alert rules. They expect one job named torpor, with a zone label on each target.
groups:
  - name: torpor
    rules:
      - alert: TorporNodeDown
        expr: up{job="torpor"} == 0
        for: 1m
        labels:
          severity: warning
        annotations:
          summary: "{{ $labels.instance }} does not answer scrapes."
          runbook: docs/runbook.md#store-down
      - alert: TorporNodeNotServing
        expr: torpor_serving == 0
        for: 5m
        labels:
          severity: warning
        annotations:
          summary: "{{ $labels.instance }} does not serve; its /readyz says why."
          runbook: docs/runbook.md#store-down
      - alert: TorporZoneDown
        expr: max by (job, zone) (up{job="torpor", zone!=""}) == 0
        for: 1m
        labels:
          severity: critical
        annotations:
          summary: "No node in zone {{ $labels.zone }} answers."
          runbook: docs/runbook.md#zone-down
      - alert: TorporNoPlacementLeader
        expr: max by (job) (torpor_placement_leader) == 0 or min by (job) (torpor_timestamps_missing) == 1
        for: 30s
        labels:
          severity: critical
        annotations:
          summary: "The placement service issues no timestamps."
          runbook: docs/runbook.md#placement-service-down
      - alert: TorporResolvedTimestampLate
        expr: torpor_resolved_lag_seconds > 3
        for: 30s
        labels:
          severity: critical
        annotations:
          summary: "A replica on {{ $labels.instance }} is {{ $value }} s behind; run torpor status."
          runbook: docs/runbook.md#late-feed
      - alert: TorporStoreCatchingUp
        expr: torpor_catching_up == 1
        for: 30s
        labels:
          severity: critical
        annotations:
          summary: "A replica on {{ $labels.instance }} has not caught up since the store's restart; run torpor status."
          runbook: docs/runbook.md#late-feed
      - alert: TorporRegionsUnderReplicated
        expr: max by (job) (torpor_regions_under_replicated and torpor_placement_leader == 1) > 0
        for: 30m
        labels:
          severity: warning
        annotations:
          summary: "{{ $value }} regions have fewer than three live voters."
          runbook: docs/runbook.md#store-down
      - alert: TorporRegionsWithoutMajority
        expr: max by (job) (torpor_regions_without_majority and torpor_placement_leader == 1) > 0
        for: 30s
        labels:
          severity: critical
        annotations:
          summary: "{{ $value }} regions have fewer than two live voters, and serve nothing."
          runbook: docs/runbook.md#zone-down
      - alert: TorporRequestsFailing
        expr: sum by (job) (rate(torpor_request_failures_total{code=~"unavailable|outcome_unknown"}[2m])) > 0.1 * sum by (job) (rate(torpor_request_duration_seconds_count[2m])) + 1
        for: 5m
        labels:
          severity: critical
        annotations:
          summary: "{{ $value }} tries a second fail; run torpor status."
          runbook: docs/runbook.md#slow-requests
      - alert: TorporConnectionsNearLimit
        expr: torpor_client_connections > 0.9 * torpor_client_connection_limit or rate(torpor_connections_refused_total[5m]) > 0
        for: 1m
        labels:
          severity: warning
        annotations:
          summary: "{{ $labels.instance }} refuses connections, or soon will."
          runbook: docs/runbook.md#refused-connections
      - alert: TorporClockOffset
        expr: max by (job) (torpor_clock_offset_seconds and torpor_placement_leader == 1) > 5
        for: 1m
        labels:
          severity: warning
        annotations:
          summary: "A placement member's clock is {{ $value }} s from the timestamps; run torpor status."
          runbook: docs/runbook.md#wrong-clock
      - alert: TorporDiskFilling
        expr: torpor_disk_used_ratio > 0.85
        for: 10m
        labels:
          severity: warning
        annotations:
          summary: "The disk of {{ $labels.instance }} is {{ $value | humanizePercentage }} full."
          runbook: docs/runbook.md#disk-full
      - alert: TorporDiskFull
        expr: torpor_disk_full == 1
        for: 1m
        labels:
          severity: critical
        annotations:
          summary: "{{ $labels.instance }} refuses new data."
          runbook: docs/runbook.md#disk-full
      - alert: TorporLogSyncSlow
        expr: histogram_quantile(0.99, rate(torpor_log_sync_duration_seconds_bucket[5m])) > 0.1 or torpor_disk_stalled == 1
        for: 5m
        labels:
          severity: warning
        annotations:
          summary: "Log syncs on {{ $labels.instance }} are slow or stalled."
          runbook: docs/runbook.md#slow-requests
      - alert: TorporOverloaded
        expr: rate(torpor_queue_full_refusals_total[5m]) + rate(torpor_overloads_total[5m]) > 1
        for: 5m
        labels:
          severity: warning
        annotations:
          summary: "{{ $labels.instance }} refuses requests as overloaded."
          runbook: docs/runbook.md#slow-requests
      - alert: TorporFeedConsumerLate
        expr: max by (job, feed) (torpor_feed_lag_seconds and ignoring (feed) torpor_placement_leader == 1) > 300
        for: 5m
        labels:
          severity: warning
        annotations:
          summary: "Feed {{ $labels.feed }} has acknowledged nothing newer than {{ $value }} s; run torpor feed status."
          runbook: docs/runbook.md#late-feed
      - alert: TorporFeedFailed
        expr: max by (job) (torpor_feed_failed_shards and torpor_placement_leader == 1) > 0
        for: 1m
        labels:
          severity: critical
        annotations:
          summary: "A named feed has exceeded its maximum hold, and holds no history."
          runbook: docs/runbook.md#late-feed
      - alert: TorporCertificateExpiring
        expr: torpor_certificate_expiry_time_seconds - time() < 14 * 86400
        for: 10m
        labels:
          severity: warning
        annotations:
          summary: "The certificate of {{ $labels.instance }} expires within 14 days."
          runbook: docs/runbook.md#expiring-certificate
