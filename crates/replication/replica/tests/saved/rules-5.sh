# shellcheck shell=bash
# Leaves each kind of state that rules 5 added in a running `kestrel up`. The scripts that save
# folders source this, after they have defined `as`.

# Tiers, a sub-account, a transfer, a status and a ceiling.
kestrel admin fee-tiers --tier 0.005%/0.035% --tier -0.005%/0.03%
kestrel admin fee-tier 1 2
sub=$(as 5 sub-account open hedging | grep -oE '[0-9]+' | head -n 1)
as 5 sub-account deposit "$sub" 5000
as 5 order buy 0.01 BTC 61000 --as-account "$sub"
as 5 transfer 250 --to 6 --reference invoice-1
kestrel admin account 8 no-withdrawals
kestrel admin limits --account 8 --open-orders 50
as 8 permission deny unbound-actions

# Withdrawals that are pending, confirmed and voided, and a reversed deposit.
kestrel admin withdrawals two-step on
for name in pending paid voided; do as 6 withdraw 25 --to somewhere --reference "$name"; done
kestrel admin withdrawals confirm 6 paid
kestrel admin withdrawals void 6 voided
kestrel admin deposit 6 700 --reference mistake
kestrel admin reverse mistake

# A key with one role, whose proposal waits.
kestrel admin roles "$(kestrel key new custody.key --account 0)" custody
kestrel key add "$(kestrel key new second.key --account 0)" --role operator \
    --key kestrel-data/keys/operator.key
kestrel admin safeguards --daily-cap 90000000 --approval-above 10000000
kestrel admin deposit 6 20000000 --key custody.key 2>&1 | grep 'waits for a second key'

# An owned program with a schema and an announced upgrade, and a job whose next wake-up is far off.
deploy() { as 7 program deploy "$@" | sed -n 's/.*deployed as program \([0-9]*\).*/\1/p'; }
vault=$(deploy --example vault '{"manager": 7, "band_ppm": 50000, "anyone_may_trade": false}')
twap=$(deploy --example twap)
as 7 program upgrade "$vault" --example vault
as 7 program grant "$twap" --buy 0.05@BTC --for 36000
as 7 program call "$twap" --spend 1 \
    '{"start": {"market": 0, "lots": 300, "slices": 3, "interval_ms": 3600000}}'
