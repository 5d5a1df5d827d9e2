# Run with `make monitoring-test`. Each test lists every alert that fires.
rule_files: [alerts.yml]
tests:
  - name: a healthy cluster and a failover of one scrape fire nothing
    interval: 1m
    input_series:
      - {series: 'up{job="torpor", instance="s1", zone="a"}', values: 1x60}
      - {series: 'torpor_serving{job="torpor", instance="s1"}', values: 1x60}
      - {series: 'torpor_resolved_lag_seconds{job="torpor", instance="s1"}', values: 0.3x9 4 0.3x49}
      - {series: 'torpor_disk_used_ratio{job="torpor", instance="s1"}', values: 0.8x60}
      - {series: 'torpor_placement_leader{job="torpor", instance="p1"}', values: 1x60}
      - {series: 'torpor_placement_leader{job="torpor", instance="p2"}', values: 0x60}
      - {series: 'torpor_regions_under_replicated{job="torpor", instance="p2"}', values: 9x60}
      - {series: 'torpor_feed_lag_seconds{job="torpor", instance="p2", feed="billing"}', values: 900x60}
    promql_expr_test:
      - expr: count_over_time(ALERTS{alertstate="firing"}[45m])
        eval_time: 45m
        exp_samples: []
  - name: one node down is not a zone down
    interval: 1m
    input_series:
      - {series: 'up{job="torpor", instance="s1", zone="a"}', values: 0x60}
      - {series: 'up{job="torpor", instance="s2", zone="a"}', values: 1x60}
      - {series: 'torpor_serving{job="torpor", instance="s2"}', values: 0x60}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 45m
        exp_samples:
          - {labels: '{alertname="TorporNodeDown"}', value: 1}
          - {labels: '{alertname="TorporNodeNotServing"}', value: 1}
  - name: a zone is down
    interval: 1m
    input_series:
      - {series: 'up{job="torpor", instance="s1", zone="a"}', values: 0x60}
      - {series: 'up{job="torpor", instance="s2", zone="b"}', values: 1x60}
      - {series: 'torpor_placement_leader{job="torpor", instance="p1"}', values: 1x60}
      - {series: 'torpor_regions_under_replicated{job="torpor", instance="p1"}', values: 9x60}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 45m
        exp_samples:
          - {labels: '{alertname="TorporNodeDown"}', value: 1}
          - {labels: '{alertname="TorporZoneDown"}', value: 1}
          - {labels: '{alertname="TorporRegionsUnderReplicated"}', value: 1}
  - name: the surviving placement member has no majority
    interval: 1m
    input_series:
      - {series: 'torpor_placement_leader{job="torpor", instance="p1"}', values: 0x60}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 45m
        exp_samples:
          - {labels: '{alertname="TorporNoPlacementLeader"}', value: 1}
  - name: no placement member is scraped
    interval: 1m
    input_series:
      - {series: 'torpor_timestamps_missing{job="torpor", instance="s1"}', values: 1x60}
      - {series: 'torpor_resolved_lag_seconds{job="torpor", instance="s1"}', values: 0+60x60}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 45m
        exp_samples:
          - {labels: '{alertname="TorporNoPlacementLeader"}', value: 1}
          - {labels: '{alertname="TorporResolvedTimestampLate"}', value: 1}
  - name: a restarted store does not know its lag
    interval: 1m
    input_series:
      - {series: 'torpor_catching_up{job="torpor", instance="s1"}', values: 1x60}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 45m
        exp_samples:
          - {labels: '{alertname="TorporStoreCatchingUp"}', value: 1}
  - name: a disk is full
    interval: 1m
    input_series:
      - {series: 'torpor_disk_used_ratio{job="torpor", instance="s1"}', values: 0.96x60}
      - {series: 'torpor_disk_full{job="torpor", instance="s1"}', values: 1x60}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 45m
        exp_samples:
          - {labels: '{alertname="TorporDiskFilling"}', value: 1}
          - {labels: '{alertname="TorporDiskFull"}', value: 1}
  - name: a slow disk overloads a store
    interval: 1m
    input_series:
      - {series: 'torpor_log_sync_duration_seconds_bucket{job="torpor", instance="s1", le="0.1"}', values: 0+50x60}
      - {series: 'torpor_log_sync_duration_seconds_bucket{job="torpor", instance="s1", le="1"}', values: 0+100x60}
      - {series: 'torpor_log_sync_duration_seconds_bucket{job="torpor", instance="s1", le="+Inf"}', values: 0+100x60}
      - {series: 'torpor_queue_full_refusals_total{job="torpor", instance="s1"}', values: 0+600x60}
      - {series: 'torpor_overloads_total{job="torpor", instance="s1"}', values: 0x60}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 45m
        exp_samples:
          - {labels: '{alertname="TorporLogSyncSlow"}', value: 1}
          - {labels: '{alertname="TorporOverloaded"}', value: 1}
  - name: a consumer has stopped
    interval: 1m
    input_series:
      - {series: 'torpor_placement_leader{job="torpor", instance="p1"}', values: 1x60}
      - {series: 'torpor_feed_lag_seconds{job="torpor", instance="p1", feed="billing"}', values: 0+60x60}
      - {series: 'torpor_feed_failed_shards{job="torpor", instance="p1"}', values: 1x60}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 45m
        exp_samples:
          - {labels: '{alertname="TorporFeedConsumerLate"}', value: 1}
          - {labels: '{alertname="TorporFeedFailed"}', value: 1}
  - name: a certificate expires in a day
    interval: 1m
    input_series:
      - {series: 'torpor_certificate_expiry_time_seconds{job="torpor", instance="s1"}', values: 86400x60}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 45m
        exp_samples:
          - {labels: '{alertname="TorporCertificateExpiring"}', value: 1}
  - name: every node answers scrapes, and every request is refused
    interval: 1m
    input_series:
      - {series: 'torpor_placement_leader{job="torpor", instance="p1"}', values: 1x60}
      - {series: 'torpor_regions_without_majority{job="torpor", instance="p1"}', values: 9x60}
      - {series: 'torpor_request_failures_total{job="torpor", instance="s1", code="unavailable"}', values: 0+6000x60}
      - {series: 'torpor_request_duration_seconds_count{job="torpor", instance="s1", kind="commit"}', values: 500x60}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 45m
        exp_samples:
          - {labels: '{alertname="TorporRegionsWithoutMajority"}', value: 1}
          - {labels: '{alertname="TorporRequestsFailing"}', value: 1}
  - name: a clock is wrong, and an application leaks connections
    interval: 1m
    input_series:
      - {series: 'torpor_placement_leader{job="torpor", instance="p1"}', values: 1x60}
      - {series: 'torpor_clock_offset_seconds{job="torpor", instance="p1"}', values: 7200x60}
      - {series: 'torpor_client_connections{job="torpor", instance="s1"}', values: 500x60}
      - {series: 'torpor_client_connection_limit{job="torpor", instance="s1"}', values: 540x60}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 45m
        exp_samples:
          - {labels: '{alertname="TorporClockOffset"}', value: 1}
          - {labels: '{alertname="TorporConnectionsNearLimit"}', value: 1}
