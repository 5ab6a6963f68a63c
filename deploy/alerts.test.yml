# promtool test rules deploy/alerts.test.yml
rule_files: [alerts.yml]
evaluation_interval: 15s
tests:
  # Every series is healthy for 10 minutes, and then in trouble.
  - interval: 1m
    input_series:
      - { series: 'up{job="kestrel"}', values: 1x10 0x10 }
      - { series: 'kestrel_trouble{name="no_leader"}', values: 0x10 1x10 }
      - { series: kestrel_trading, values: 1x10 0x10 }
      - { series: kestrel_markets_trading, values: 3x10 0x10 }
      - { series: 'kestrel_trouble{name="gateway_down",gateway="2"}', values: _x11 1x10 }
      - { series: 'kestrel_trouble{name="no_blocks"}', values: 0x10 1x10 }
      - { series: 'kestrel_trouble{name="hash_differs",replica="1"}', values: _x11 1x10 }
      - { series: 'kestrel_trouble{name="stale_marks"}', values: 0x10 1x10 }
      - { series: 'kestrel_trouble{name="wrong_clock",replica="1"}', values: _x11 1x10 }
      - { series: kestrel_insurance_fund, values: 100x10 70x10 }
      - { series: 'kestrel_replica_disk_free_bytes{replica="1"}', values: 50e9x10 9e9x10 }
      - { series: 'kestrel_replica_state_bytes{replica="1"}', values: 8e9x21 }
      - { series: 'kestrel_trouble{name="replica_down",replica="1"}', values: _x11 1x10 }
      - { series: 'kestrel_replica_lag_seconds{replica="1"}', values: 0x10 4x10 }
      - { series: 'kestrel_replica_term{replica="1"}', values: 2x10 3+1x10 }
      - { series: 'kestrel_gateway_stage_seconds_bucket{stage="acknowledge",le="0.115"}', values: 0+100x10 1000x10 }
      - { series: 'kestrel_gateway_stage_seconds_bucket{stage="acknowledge",le="0.5"}', values: 0+100x21 }
      - { series: 'kestrel_gateway_stage_seconds_bucket{stage="acknowledge",le="+Inf"}', values: 0+100x21 }
      - { series: kestrel_gateway_refused_overloaded_total, values: 0x10 5+5x10 }
      - { series: 'kestrel_replica_stage_p99_seconds{replica="1",stage="log_sync"}', values: 0.005x10 0.1x10 }
      - { series: 'kestrel_trouble{name="calls_stuck"}', values: 0x10 1x10 }
      - { series: 'kestrel_replica_window_use_ratio{replica="1"}', values: 0.3x10 1x10 }
    promql_expr_test:
      - expr: ALERTS
        eval_time: 10m
        exp_samples: []
      - expr: count(count by (alertname) (ALERTS{alertstate="firing"}))
        eval_time: 20m
        exp_samples: [{ labels: "{}", value: 19 }]

  # Troubles that leave everything else looking healthy.
  - interval: 15s
    input_series:
      - { series: 'up{job="kestrel"}', values: 1x8 }
      - { series: 'kestrel_replica_lag_seconds{replica="2"}', values: 0+15x8 }
      - { series: 'kestrel_trouble{name="replica_behind",replica="3"}', values: 1x8 }
      - { series: 'kestrel_trouble{name="from_a_newer_build",replica="4",instance="a"}', values: 1x8 }
      - { series: 'kestrel_trouble{name="from_a_newer_build",replica="4",instance="b"}', values: 1x8 }
      - { series: 'kestrel_trouble{name="gateway_clock"}', values: 1x8 }
      - { series: 'kestrel_trouble{name="replica_down",replica="5",instance="b"}', values: 1x8 }
      - { series: 'kestrel_trouble{name="calls_stuck"}', values: 0 1x7 }
    alert_rule_test:
      - alertname: KestrelReplicaDown
        eval_time: 1m
        exp_alerts:
          - exp_labels: { severity: warn, replica: "5" }
            exp_annotations: { summary: "Some gateway does not hear from replica 5" }
      - alertname: KestrelReplicaLagging
        eval_time: 1m
        exp_alerts:
          - exp_labels: { severity: warn, replica: "2" }
            exp_annotations: { summary: "Replica 2 is cut off, or too far behind to take over" }
          - exp_labels: { severity: warn, replica: "3" }
            exp_annotations: { summary: "Replica 3 is cut off, or too far behind to take over" }
      - alertname: KestrelAlarm
        eval_time: 1m
        exp_alerts:
          - exp_labels: { severity: page, name: from_a_newer_build, replica: "4" }
            exp_annotations: { summary: "Alarm from_a_newer_build on replica 4; see kestrel status" }
          - exp_labels: { severity: page, name: gateway_clock }
            exp_annotations: { summary: "Alarm gateway_clock; see kestrel status" }
      - alertname: KestrelCallBacklog
        eval_time: 1m
        exp_alerts:
          - exp_labels: { severity: warn }
            exp_annotations: { summary: "Calls wait for more than five seconds" }

  # Two gateways have died, and only the survivor can tell.
  - interval: 15s
    input_series:
      - { series: 'kestrel_trouble{name="gateway_down",gateway="2",instance="survivor"}', values: 1x8 }
      - { series: 'kestrel_trouble{name="gateway_down",gateway="3",instance="survivor"}', values: 1x8 }
    alert_rule_test:
      - alertname: KestrelGatewayNotServing
        eval_time: 1m
        exp_alerts:
          - exp_labels: { severity: page, gateway: "2" }
            exp_annotations: { summary: "Gateway 2 takes no new clients; see kestrel status" }
          - exp_labels: { severity: page, gateway: "3" }
            exp_annotations: { summary: "Gateway 3 takes no new clients; see kestrel status" }

  # A mark that jumps again and again.
  - interval: 15s
    input_series:
      - { series: 'up{job="kestrel"}', values: 1x12 }
      - { series: kestrel_trading, values: 0 1 0 1 0 1 0 1 0 1 0 1 0 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 3m
        exp_samples: [{ labels: '{alertname="KestrelMarketsNotTrading"}', value: 1 }]

  # An upgrade may be tried for a while before its rules are activated.
  - interval: 5m
    input_series:
      - { series: 'up{job="kestrel"}', values: 1x300 }
      - { series: 'kestrel_trouble{name="rules_waiting"}', values: 1x300 }
    promql_expr_test:
      - expr: ALERTS{alertstate="firing"}
        eval_time: 23h
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 25h
        exp_samples: [{ labels: '{alertname="KestrelRulesWaiting"}', value: 1 }]

  # A feeder whose source fails, and one whose source is stuck.
  - interval: 1m
    input_series:
      - { series: 'up{job="kestrel"}', values: 1x5 }
      - { series: 'kestrel_feeder_markets_late{instance="a"}', values: 3x5 }
      - { series: 'kestrel_feeder_unchanged_seconds{instance="b"}', values: 301x5 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 2m
        exp_samples:
          - { labels: '{alertname="KestrelFeederLate"}', value: 1 }
          - { labels: '{alertname="KestrelFeederStuck"}', value: 1 }

  # The backup's store hangs.
  - interval: 1m
    input_series:
      - { series: 'up{job="kestrel"}', values: 1x5 }
      - { series: 'kestrel_replica_backup_lag_seconds{replica="1"}', values: 1+60x5 }
      - { series: 'kestrel_trouble{name="backup_behind",replica="1"}', values: _ 1x4 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 3m
        exp_samples: [{ labels: '{alertname="KestrelBackupBehind"}', value: 1 }]

  # Nothing is scraped at all.
  - promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 2m
        exp_samples: [{ labels: '{alertname="KestrelNotScraped"}', value: 1 }]

  # Withheld money that cannot be returned is a debt, although the fund is not negative.
  - interval: 15s
    input_series:
      - { series: 'up{job="kestrel"}', values: 1x8 }
      - { series: 'up{job="kestrel-feeder"}', values: 0x8 }
      - { series: kestrel_insurance_fund, values: 5x8 }
      - { series: 'kestrel_trouble{name="bad_debt"}', values: 1x8 }
      - { series: 'kestrel_trouble{name="withdrawals_held",replica="1"}', values: 1x8 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 2m
        exp_samples:
          - { labels: '{alertname="KestrelAlarm"}', value: 1 }
          - { labels: '{alertname="KestrelFeederDown"}', value: 1 }
          - { labels: '{alertname="KestrelWithdrawalsHeld"}', value: 1 }
