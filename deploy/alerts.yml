# Example Prometheus rules. Scrape /metrics on every gateway as the job `kestrel`.
# `cargo reference` copies the comment above each alert to docs/reference/alarms.md.
groups:
  - name: kestrel
    rules:
      # No gateway is scraped as the job `kestrel`, so no other alert can fire.
      - alert: KestrelNotScraped
        expr: absent(up{job="kestrel"})
        for: 1m
        labels: { severity: page }
        annotations: { summary: "No gateway is scraped as the job kestrel" }

      # There is a trouble without an alert of its own, perhaps of a newer build. Run `kestrel status`, and do what it
      # says.
      - alert: KestrelAlarm
        expr: max by (name, replica) (kestrel_trouble{name!~"no_leader|no_blocks|stale_marks|calls_stuck|overloaded|hash_differs|replica_down|replica_behind|rules_waiting|markets_closed|gateway_down|backup_behind|withdrawals_held"}) == 1
        for: 10s
        labels: { severity: page }
        annotations: { summary: "Alarm {{ $labels.name }}{{ with $labels.replica }} on replica {{ . }}{{ end }}; see kestrel status" }

      # The gateway does not answer. Restart it; it stores nothing.
      - alert: KestrelGatewayDown
        expr: up{job="kestrel"} == 0
        for: 30s
        labels: { severity: page }
        annotations: { summary: "Gateway {{ $labels.instance }} does not answer" }

      # The gateway takes no new clients, although it may still be scraped. Restart the one in the label `gateway`,
      # since `instance` is the one that noticed.
      - alert: KestrelGatewayNotServing
        expr: max by (gateway) (kestrel_trouble{name="gateway_down"}) == 1
        for: 30s
        labels: { severity: page }
        annotations: { summary: "Gateway {{ $labels.gateway }} takes no new clients; see kestrel status" }

      # No market trades. Run `kestrel status`.
      - alert: KestrelNotTrading
        expr: kestrel_markets_trading == 0
        for: 10s
        labels: { severity: page }
        annotations: { summary: "No order can trade through {{ $labels.instance }}; see kestrel status" }

      # A market is closed, or has not traded for a quarter of the last two minutes, as when its mark keeps jumping.
      # Run `kestrel status`.
      - alert: KestrelMarketsNotTrading
        expr: max(avg_over_time(kestrel_trading[2m])) < 0.75 or max(kestrel_trouble{name="markets_closed"}) == 1
        for: 1m
        labels: { severity: warn }
        annotations: { summary: "Some market is closed, or keeps stopping; see kestrel status" }

      # Orders are refused. Run `kestrel status`, where each replica says what it waits for.
      - alert: KestrelNoLeader
        expr: kestrel_trouble{name="no_leader"} == 1
        for: 10s
        labels: { severity: page }
        annotations: { summary: "{{ $labels.instance }} sees no leader, and refuses orders" }

      # Blocks reach the gateway late, or not at all. Run `kestrel status`.
      - alert: KestrelBlocksStalled
        expr: kestrel_trouble{name="no_blocks"} == 1
        for: 10s
        labels: { severity: page }
        annotations: { summary: "Blocks reach {{ $labels.instance }} late, or not at all" }

      # A replica's state differs from the others'. See `docs/operators/runbook.md`.
      - alert: KestrelHashMismatch
        expr: max by (replica) (kestrel_trouble{name="hash_differs"}) == 1
        labels: { severity: page }
        annotations: { summary: "The state of replica {{ $labels.replica }} differs" }

      # A market takes no new risk. Its positions are not liquidated, and hold back withdrawals. Restart the feeder,
      # or delist the market.
      - alert: KestrelOracleStale
        expr: max(kestrel_trouble{name="stale_marks"}) == 1
        for: 10s
        labels: { severity: page }
        annotations: { summary: "Some market has a stale mark, which rejects orders; see kestrel status" }

      # An oracle feeder does not answer. Read its `/health`, and check its source.
      - alert: KestrelFeederDown
        expr: up{job="kestrel-feeder"} == 0
        for: 30s
        labels: { severity: warn }
        annotations: { summary: "Feeder {{ $labels.instance }} does not answer" }

      # A feeder has no recent price for some market. Read its `/health`, and check its source.
      - alert: KestrelFeederLate
        expr: kestrel_feeder_markets_late > 0
        for: 10s
        labels: { severity: page }
        annotations: { summary: "A feeder has no recent price for {{ $value }} markets" }

      # None of a feeder's prices has changed for five minutes. Check its source.
      - alert: KestrelFeederStuck
        expr: kestrel_feeder_unchanged_seconds > 300
        labels: { severity: page }
        annotations: { summary: "None of a feeder's prices has changed for five minutes" }

      # The insurance fund is negative, or has lost a quarter in an hour. Add to it, and review the margin rates.
      - alert: KestrelInsuranceFalling
        expr: min(kestrel_insurance_fund) < 0 or min(kestrel_insurance_fund) < 0.75 * max(max_over_time(kestrel_insurance_fund[1h]))
        labels: { severity: page }
        annotations: { summary: "The insurance fund is negative, or lost a quarter in an hour" }

      # There may be no room for a checkpoint. Add space.
      - alert: KestrelDiskLow
        expr: min by (replica) (kestrel_replica_disk_free_bytes) < 5e9 + max by (replica) (kestrel_replica_state_bytes)
        for: 1m
        labels: { severity: page }
        annotations: { summary: "Replica {{ $labels.replica }} is short of disk" }

      # The venue can survive one failure fewer. Restart the replica.
      - alert: KestrelReplicaDown
        expr: max by (replica) (kestrel_trouble{name="replica_down"}) == 1
        for: 30s
        labels: { severity: warn }
        annotations: { summary: "Some gateway does not hear from replica {{ $labels.replica }}" }

      # The replica is cut off, or too far behind to take over. Find what slows it.
      - alert: KestrelReplicaLagging
        expr: max by (replica) (kestrel_replica_lag_seconds) > 2 or max by (replica) (kestrel_trouble{name="replica_behind"}) == 1
        for: 30s
        labels: { severity: warn }
        annotations: { summary: "Replica {{ $labels.replica }} is cut off, or too far behind to take over" }

      # Losing every replica would cost more than the last 10 s. Repair the backup's store or the link to it.
      - alert: KestrelBackupBehind
        expr: max by (replica) (kestrel_trouble{name="backup_behind"}) == 1
        for: 30s
        labels: { severity: page }
        annotations: { summary: "Replica {{ $labels.replica }} finds the continuous backup behind; see kestrel status" }

      # An operator or a restore has held withdrawals. Release them once that is safe.
      - alert: KestrelWithdrawalsHeld
        expr: max(kestrel_trouble{name="withdrawals_held"}) == 1
        for: 1m
        labels: { severity: warn }
        annotations: { summary: "Withdrawals are held" }

      # An upgrade has not been activated. Activate it, or go back.
      - alert: KestrelRulesWaiting
        expr: max(kestrel_trouble{name="rules_waiting"}) == 1
        for: 1d
        labels: { severity: warn }
        annotations: { summary: "An upgrade's rules have not been activated" }

      # There were over three elections in ten minutes, so the network or a disk is failing. Hand the lead to a
      # healthy replica.
      - alert: KestrelLeaderFlapping
        expr: max(delta(kestrel_replica_term[10m])) > 3
        labels: { severity: warn }
        annotations: { summary: "More than three elections in ten minutes" }

      # The slowest 1% of requests wait over 150 ms. `kestrel status` names the busiest job.
      - alert: KestrelAcknowledgementsSlow
        expr: histogram_quantile(0.99, sum by (le) (rate(kestrel_gateway_stage_seconds_bucket{stage="acknowledge"}[2m]))) > 0.15
        for: 2m
        labels: { severity: warn }
        annotations: { summary: "The slowest 1% of requests wait over 150 ms" }

      # Requests are refused for overload. `kestrel status` names the busiest job.
      - alert: KestrelOverloaded
        expr: sum(rate(kestrel_gateway_refused_overloaded_total[2m])) > 0 or max(kestrel_trouble{name="overloaded"}) == 1
        for: 1m
        labels: { severity: warn }
        annotations: { summary: "Requests are refused for overload" }

      # A replica syncs its log slowly. If it leads, hand the lead to a healthy one.
      - alert: KestrelLogSyncSlow
        expr: max by (replica) (kestrel_replica_stage_p99_seconds{stage="log_sync"}) > 0.025
        for: 5m
        labels: { severity: warn }
        annotations: { summary: "Replica {{ $labels.replica }} syncs its log slowly" }

      # Calls wait for over 5 s, where up to 2 s is normal. Look for heavy late gas among the receipts.
      - alert: KestrelCallBacklog
        expr: max(kestrel_trouble{name="calls_stuck"}) == 1
        for: 30s
        labels: { severity: warn }
        annotations: { summary: "Calls wait for more than five seconds" }

      # The venue is near its capacity. `kestrel status` names the busiest job.
      - alert: KestrelNearCapacity
        expr: max(kestrel_capacity_used_ratio) > 0.8
        for: 5m
        labels: { severity: warn }
        annotations: { summary: "The venue is near its capacity; `kestrel status` says which job binds" }

      # Settling fills its window, so calls slip to later blocks. Look for heavy late gas among the receipts.
      - alert: KestrelWindowFull
        expr: max(avg_over_time(kestrel_replica_window_use_ratio[2m])) > 0.9
        for: 2m
        labels: { severity: warn }
        annotations: { summary: "Settling fills its window, so calls slip" }
