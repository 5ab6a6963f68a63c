# promtool test rules deploy/alerts.test.yml
rule_files: [alerts.yml]
evaluation_interval: 15s
tests:
  # Every series is healthy for 10 minutes, and then in trouble.
  - interval: 1m
    input_series:
      - { series: 'up{job="kestrel"}', values: 1x10 0x10 }
      - { series: kestrel_has_leader, values: 1x10 0x10 }
      - { series: kestrel_block_age_seconds, values: 0.1x10 9x10 }
      - { series: 'kestrel_replica_hash_agrees{replica="1"}', values: 1x10 0x10 }
      - { series: kestrel_oracle_age_seconds, values: 1x10 9x10 }
      - { series: kestrel_oracle_age_max_seconds, values: 5x21 }
      - { series: kestrel_insurance_fund, values: 100x10 70x10 }
      - { series: 'kestrel_replica_disk_free_bytes{replica="1"}', values: 50e9x10 9e9x10 }
      - { series: 'kestrel_replica_state_bytes{replica="1"}', values: 8e9x21 }
      - { series: 'kestrel_replica_up{replica="1"}', values: 1x10 0x10 }
      - { series: 'kestrel_replica_lag_seconds{replica="1"}', values: 0x10 4x10 }
      - { series: 'kestrel_replica_term{replica="1"}', values: 2x10 3+1x10 }
      - { series: 'kestrel_gateway_stage_seconds_bucket{stage="acknowledge",le="0.115"}', values: 0+100x10 1000x10 }
      - { series: 'kestrel_gateway_stage_seconds_bucket{stage="acknowledge",le="0.5"}', values: 0+100x21 }
      - { series: 'kestrel_gateway_stage_seconds_bucket{stage="acknowledge",le="+Inf"}', values: 0+100x21 }
      - { series: kestrel_gateway_refused_overloaded_total, values: 0x10 5+5x10 }
      - { series: 'kestrel_replica_stage_p99_seconds{replica="1",stage="log_sync"}', values: 0.005x10 0.1x10 }
      - { series: 'kestrel_replica_queued_calls{replica="1"}', values: 2000x10 9000x10 }
      - { series: kestrel_venue_calls_total, values: 0+60000x21 }
      - { series: 'kestrel_replica_window_use_ratio{replica="1"}', values: 0.3x10 1x10 }
    promql_expr_test:
      - expr: ALERTS
        eval_time: 10m
        exp_samples: []
      - expr: count(count by (alertname) (ALERTS{alertstate="firing"}))
        eval_time: 20m
        exp_samples: [{ labels: "{}", value: 15 }]
