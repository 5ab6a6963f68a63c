# Example Prometheus rules. Scrape /metrics on every gateway as the job `kestrel`.
# docs/operators/runbook.md says what to do about each alert.
groups:
  - name: kestrel
    rules:
      # Without it, a wrong job name or a lost scrape target would silence every other rule.
      - alert: KestrelNotScraped
        expr: absent(up{job="kestrel"})
        for: 1m
        labels: { severity: page }
        annotations: { summary: "No gateway is scraped as the job kestrel" }

      # Every trouble that has no rule of its own, so that a newer build's alarms fire too.
      - alert: KestrelAlarm
        expr: max by (name, replica) (kestrel_trouble{name!~"no_leader|no_blocks|stale_marks|calls_stuck|overloaded|hash_differs|replica_down|replica_behind|rules_waiting|markets_closed|gateway_down|backup_behind|withdrawals_held"}) == 1
        for: 10s
        labels: { severity: page }
        annotations: { summary: "Alarm {{ $labels.name }}{{ with $labels.replica }} on replica {{ . }}{{ end }}; see kestrel status" }

      - alert: KestrelGatewayDown
        expr: up{job="kestrel"} == 0
        for: 30s
        labels: { severity: page }
        annotations: { summary: "Gateway {{ $labels.instance }} does not answer" }

      # It may still be scraped, and yet take no clients. The series' instance is the gateway that noticed.
      - alert: KestrelGatewayNotServing
        expr: max by (gateway) (kestrel_trouble{name="gateway_down"}) == 1
        for: 30s
        labels: { severity: page }
        annotations: { summary: "Gateway {{ $labels.gateway }} takes no new clients; see kestrel status" }

      - alert: KestrelNotTrading
        expr: kestrel_markets_trading == 0
        for: 10s
        labels: { severity: page }
        annotations: { summary: "No order can trade through {{ $labels.instance }}; see kestrel status" }

      # An average, since a mark that keeps jumping never stops its market for long.
      - alert: KestrelMarketsNotTrading
        expr: max(avg_over_time(kestrel_trading[2m])) < 0.75 or max(kestrel_trouble{name="markets_closed"}) == 1
        for: 1m
        labels: { severity: warn }
        annotations: { summary: "Some market is closed, or keeps stopping; see kestrel status" }

      - alert: KestrelNoLeader
        expr: kestrel_trouble{name="no_leader"} == 1
        for: 10s
        labels: { severity: page }
        annotations: { summary: "{{ $labels.instance }} sees no leader, and refuses orders" }

      - alert: KestrelBlocksStalled
        expr: kestrel_trouble{name="no_blocks"} == 1
        for: 10s
        labels: { severity: page }
        annotations: { summary: "Blocks reach {{ $labels.instance }} late, or not at all" }

      - alert: KestrelHashMismatch
        expr: max by (replica) (kestrel_trouble{name="hash_differs"}) == 1
        labels: { severity: page }
        annotations: { summary: "The state of replica {{ $labels.replica }} differs" }

      - alert: KestrelOracleStale
        expr: max(kestrel_trouble{name="stale_marks"}) == 1
        for: 10s
        labels: { severity: page }
        annotations: { summary: "Some market has a stale mark, which rejects orders; see kestrel status" }

      - alert: KestrelFeederDown
        expr: up{job="kestrel-feeder"} == 0
        for: 30s
        labels: { severity: warn }
        annotations: { summary: "Feeder {{ $labels.instance }} does not answer" }

      - alert: KestrelFeederLate
        expr: kestrel_feeder_markets_late > 0
        for: 10s
        labels: { severity: page }
        annotations: { summary: "A feeder has no recent price for {{ $value }} markets" }

      - alert: KestrelFeederStuck
        expr: kestrel_feeder_unchanged_seconds > 300
        labels: { severity: page }
        annotations: { summary: "None of a feeder's prices has changed for five minutes" }

      - alert: KestrelInsuranceFalling
        expr: min(kestrel_insurance_fund) < 0 or min(kestrel_insurance_fund) < 0.75 * max(max_over_time(kestrel_insurance_fund[1h]))
        labels: { severity: page }
        annotations: { summary: "The insurance fund is negative, or lost a quarter in an hour" }

      - alert: KestrelDiskLow
        expr: min by (replica) (kestrel_replica_disk_free_bytes) < 5e9 + max by (replica) (kestrel_replica_state_bytes)
        for: 1m
        labels: { severity: page }
        annotations: { summary: "Replica {{ $labels.replica }} is short of disk" }

      - alert: KestrelReplicaDown
        expr: max by (replica) (kestrel_trouble{name="replica_down"}) == 1
        for: 30s
        labels: { severity: warn }
        annotations: { summary: "Some gateway does not hear from replica {{ $labels.replica }}" }

      - alert: KestrelReplicaLagging
        expr: max by (replica) (kestrel_replica_lag_seconds) > 2 or max by (replica) (kestrel_trouble{name="replica_behind"}) == 1
        for: 30s
        labels: { severity: warn }
        annotations: { summary: "Replica {{ $labels.replica }} is cut off, or too far behind to take over" }

      - alert: KestrelBackupBehind
        expr: max by (replica) (kestrel_trouble{name="backup_behind"}) == 1
        for: 30s
        labels: { severity: page }
        annotations: { summary: "Replica {{ $labels.replica }} finds the continuous backup behind; see kestrel status" }

      - alert: KestrelWithdrawalsHeld
        expr: max(kestrel_trouble{name="withdrawals_held"}) == 1
        for: 1m
        labels: { severity: warn }
        annotations: { summary: "Withdrawals are held" }

      - alert: KestrelRulesWaiting
        expr: max(kestrel_trouble{name="rules_waiting"}) == 1
        for: 1d
        labels: { severity: warn }
        annotations: { summary: "An upgrade's rules have not been activated" }

      - alert: KestrelLeaderFlapping
        expr: max(delta(kestrel_replica_term[10m])) > 3
        labels: { severity: warn }
        annotations: { summary: "More than three elections in ten minutes" }

      - alert: KestrelAcknowledgementsSlow
        expr: histogram_quantile(0.99, sum by (le) (rate(kestrel_gateway_stage_seconds_bucket{stage="acknowledge"}[2m]))) > 0.15
        for: 2m
        labels: { severity: warn }
        annotations: { summary: "The slowest 1% of requests wait over 150 ms" }

      - alert: KestrelOverloaded
        expr: sum(rate(kestrel_gateway_refused_overloaded_total[2m])) > 0 or max(kestrel_trouble{name="overloaded"}) == 1
        for: 1m
        labels: { severity: warn }
        annotations: { summary: "Requests are refused for overload" }

      - alert: KestrelLogSyncSlow
        expr: max by (replica) (kestrel_replica_stage_p99_seconds{stage="log_sync"}) > 0.025
        for: 5m
        labels: { severity: warn }
        annotations: { summary: "Replica {{ $labels.replica }} syncs its log slowly" }

      # A call normally waits up to 2 s.
      - alert: KestrelCallBacklog
        expr: max(kestrel_trouble{name="calls_stuck"}) == 1
        for: 30s
        labels: { severity: warn }
        annotations: { summary: "Calls wait for more than five seconds" }

      - alert: KestrelNearCapacity
        expr: max(kestrel_capacity_used_ratio) > 0.8
        for: 5m
        labels: { severity: warn }
        annotations: { summary: "The venue is near its capacity; `kestrel status` says which job binds" }

      - alert: KestrelWindowFull
        expr: max(avg_over_time(kestrel_replica_window_use_ratio[2m])) > 0.9
        for: 2m
        labels: { severity: warn }
        annotations: { summary: "Settling fills its window, so calls slip" }
