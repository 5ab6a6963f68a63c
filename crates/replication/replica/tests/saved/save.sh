#!/usr/bin/env bash
# Saves one replica's data folder, after a venue has run every kind of operation. Some of them are
# meant to be rejected. `scripts/save-formats.sh` runs this, and has the test write contents.txt.
#
# usage: save.sh PATH_TO_KESTREL NEW_FOLDER
set -eu
PATH=$(cd "$(dirname "$1")" && pwd):$PATH
here=$(realpath "$(dirname "$0")")
mkdir "$2" && saved=$(cd "$2" && pwd)
scratch=$(mktemp -d)
cd "$scratch"

kestrel up --no-oracle >up.log 2>&1 &
venue=$!
trap 'kill "$venue" 2>/dev/null || true; rm -rf "$scratch"' EXIT
until [ -f kestrel-data/endpoints.json ]; do kill -0 "$venue"; sleep 0.1; done
as() { kestrel "${@:2}" --key "kestrel-data/keys/account-$1.key"; }
rejected() { if "$@"; then exit 1; fi; }

kestrel admin limits --price-age-ms 600000 --funding-interval-ms 5000
kestrel admin guards --funding-depth 100
kestrel admin list DOGE --lot-decimals 0 --tick 0.001 --mark 0.1
kestrel admin terms ETH --maker-fee=-0.0001
kestrel admin open-account --new-key kestrel-data/keys/account-13.key --deposit 300
kestrel admin deposit 13 50
kestrel admin insure 1000
as 2 key add 0x1111111111111111111111111111111111111111
as 2 key revoke 2
as 2 withdraw 10
kestrel cluster hand-over
kestrel cluster remove 5 || { kestrel cluster hand-over 1 && sleep 1 && kestrel cluster remove 5; }

# Orders of every kind, of which some stay, and a bid above the mark, which sets a funding rate.
as 1 order sell 1 BTC 65200 --id 1
as 1 replace 1 0.9 65100
as 1 order buy 1 BTC 65050 --post-only
as 1 order buy 1 BTC 61000 --id 2
as 1 cancel 2
as 1 cancel 2 || true
as 2 order buy 0.1 BTC 65100 --fok
as 2 order buy 0.1 BTC 60000 --ioc
as 2 order sell 0.05 BTC --stop 63000 --reduce-only
as 2 order sell 0.05 BTC --take-profit 70000 --reduce-only
rejected as 2 order buy 1 BTC 65100 --post-only
as 3 leverage ETH 5 --isolated
as 3 isolate ETH 5000
as 4 order sell 3 ETH 2500
as 3 order buy 1 ETH
as 4 order buy 0.5 ETH
as 4 cancel-all ETH
as 5 order buy 1 SOL 140
as 5 dead-man 1
as 6 dead-man 3600
as 7 order sell 200 DOGE 0.1
as 8 order buy 100 DOGE
as 13 order buy 0.1 BTC 65100

# Makers' tools: quotes that stay, a protection that a fill trips, and a lease.
as 9 quote BTC --bid 0.1@60990 --bid 0.2@60980 --ask 0.1@66010
as 9 protect BTC --size 500000 --net 200000
as 10 quote SOL --ask 1@151 --ask 1@152
as 10 protect SOL --size 100 --freeze-ms 600000
as 9 order buy 1 SOL 151
as 10 quote ETH --bid 1@2400
timeout 3 kestrel cancel-on-disconnect ETH --key kestrel-data/keys/account-10.key || true
kestrel admin hold-takers DOGE off

# Calls that store, add to counters, trade and revert.
terms='{"manager": 1, "band_ppm": 50000, "anyone_may_trade": false}'
as 1 program deploy --example vault --copy 11 "$terms"
as 2 program call 14 --example vault --spend 9000 '{"deposit": {"amount": 9000000000, "min_shares": 0}}'
as 1 program call 14 --example vault '{"rebalance": {"market": 2, "orders": 12, "depth_ticks": 50,
    "take_lots": 5, "sell_ppm": 500000, "reserve_lots": 1, "seed": 1}}'
rejected as 3 program call 14 --example vault '{"cancel": {"market": 0}}'
as 1 program deploy --example lender '{"base_rate_ppm": 50000, "slope_ppm": 100000,
    "collateral": null, "credit": {"accounts": [3]}, "credit_limit": 1000000000}'
as 2 program call 15 --example lender --spend 500 '{"supply": {"amount": 500000000}}'
as 3 viewer add 15
as 3 program call 15 --example lender '{"borrow": {"amount": 100000000}}'
as 2 token new
rejected as 2 program cancel 999
kestrel admin pause-program 14
kestrel admin withdraw-fees 1

source "$here/rules-5.sh"
source "$here/rules-6.sh"
source "$here/rules-7.sh"

# A fall that fires the stop and liquidates account 13, and markets in every status.
kestrel admin price BTC 62000
kestrel admin settle DOGE 0.12
kestrel admin halt SOL
kestrel admin cancel-only ETH

# A checkpoint comes within this time, and so holds all of the above.
sleep 10
as 3 program call 15 --example lender --spend 200 '"repay"'
as 2 order buy 0.01 BTC 65100
sleep 1
kill -INT "$venue" && wait "$venue"
cp -r kestrel-data/replica-1/{archive,checkpoint,log} "$saved"
