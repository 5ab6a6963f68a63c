#!/usr/bin/env bash
# Runs a venue in FOLDER/kestrel-data and kills all its nodes at once, with a checkpoint, a log tail
# that pays funding, deployed programs, and three calls that still wait. FOLDER/hashes-N.txt then
# gets what that build's `verify` makes of replica N.
#
# Under rules 3 a levy is open too: account 15 has paid 400,000 of what a halted mark gave it. Under
# later rules that deficit waits for its market to open.
#
# Folders `1` to `7` here are from the releases: those lists, each replica's archive, checkpoint, log
# and records, and the keys of the operator, the oracle and account 5, which protect nothing.
# From `7` on, the venue ran with `--order-records`, and `orders` has that store.
#
# usage: kill.sh PATH_TO_KESTREL FOLDER [FLAGS_OF_UP]    It exits with 75 if a call settled before the kill.
set -eu
binary=$(realpath "$1")
kestrel() { "$binary" "$@"; }
as() { kestrel "${@:2}" --key "kestrel-data/keys/account-$1.key"; }
mkdir -p "$2" && cd "$2"

"$binary" up --no-oracle "${@:3}" >up.log 2>&1 &
venue=$!
trap 'kill $(jobs -p) 2>/dev/null || true' EXIT
until [ -f kestrel-data/endpoints.json ]; do kill -0 "$venue"; sleep 0.1; done

kestrel admin limits --price-age-ms 600000 --funding-interval-ms 1000
as 1 order sell 1 BTC 65100
as 2 order buy 1 BTC 65100
as 3 order buy 1 BTC 65050
as 1 program deploy --example lender '{"base_rate_ppm": 0, "slope_ppm": 0,
    "collateral": null, "credit": {"accounts": [3]}, "credit_limit": 1000000000}'
if kestrel status | grep -q 'rules [3-9] since'; then
    kestrel admin list X --lot-decimals 0 --tick 1 --mark 100 --maker-fee 0 --taker-fee 0
    kestrel admin open-account --new-key kestrel-data/keys/account-14.key --deposit 600000
    kestrel admin open-account --new-key kestrel-data/keys/account-15.key --deposit 1000000
    as 15 order sell 100000 X 100
    as 14 order buy 100000 X 100
    # The fund can pay a million of the long's deficit. A halt keeps the rest open.
    kestrel admin halt X
    kestrel admin price X 80
    until [ "$(find kestrel-data -name '*.parquet' | wc -l)" -ge 5 ]; do sleep 0.1; done
fi
until ls kestrel-data/replica-{1..5}/checkpoint/manifest >/dev/null 2>&1; do sleep 0.1; done
as 4 order sell 0.2 BTC 65050
# These hold no position, so their calls commit however stale the prices are when they settle.
for account in 5 6 7; do
    "$binary" program call 13 --example lender --spend 100 '{"supply": {"amount": 100000000}}' \
        --key "kestrel-data/keys/account-$account.key" --timeout 60 >/dev/null 2>&1 &
    callers+=($!)
done
# They wait together for about a second, which a busy host may miss.
until kestrel venue --json | grep -q '"queued_calls":3'; do
    if ! kill -0 "${callers[@]}" 2>/dev/null; then
        echo "The calls have settled." && kill -INT "$venue" && wait "$venue"
        exit 75
    fi
    sleep 0.02
done
sleep 0.3
# The supervisor first, or it may start a node again.
mapfile -t nodes < <(pgrep -P "$venue")
kill -9 "$venue" "${nodes[@]}"
kill -9 "${callers[@]}" 2>/dev/null || true
# A process holds its folder's lock until its last thread has let go of its files.
for node in "${nodes[@]}"; do
    while compgen -G "/proc/$node/task/*/fd/*" >/dev/null; do sleep 0.1; done
done
sleep 1
for id in {1..5}; do kestrel verify "kestrel-data/replica-$id" >"hashes-$id.txt"; done
# A leader may have sealed the calls since they were seen, and only the logs can tell.
for id in {1..5}; do
    since_the_calls=$(kestrel log "kestrel-data/replica-$id" | sed -n '/"account":[567],/,$p')
    if grep -q '"Seal".*"calls":[1-9]' <<<"$since_the_calls"; then
        echo "The calls have settled." && exit 75
    fi
    [ -z "$since_the_calls" ] || is_logged=true
done
${is_logged:-false} || { echo "No log has the calls." && exit 1; }
