#!/usr/bin/env bash
# Saves a venue that has been restored once, in every way that it can be kept: NEW_FOLDER gets a
# `backup`, a `continuous` backup, and a killed replica's `folder` and `records`. NEW_FOLDER/said gets
# what that build's `verify` prints of them, and what its commands show of the venue.
#
# usage: save.sh PATH_TO_KESTREL NEW_FOLDER
set -eu
binary=$(realpath "$1") saved=$(realpath "$2") root=$(realpath "$(dirname "$0")/../../../../..")
kestrel() { "$binary" "$@"; }
as() { kestrel "${@:2}" --key "kestrel-data/keys/account-$1.key"; }
scratch=$(mktemp -d)
cd "$scratch"
trap 'kill $(jobs -p) 2>/dev/null || true; rm -rf "$scratch"' EXIT

up() {
    "$binary" up --no-oracle --backup-to "$scratch/continuous" >>up.log 2>&1 &
    venue=$!
    until [ -f kestrel-data/endpoints.json ]; do kill -0 "$venue"; sleep 0.1; done
    kestrel cluster wait
}
trade() { as 1 order sell "$1" BTC 65000 && as 2 order buy "$1" BTC 65000; }
files() { find kestrel-data/replica-1.records -name '*.parquet' | wc -l; }
record() {
    local wanted=$(($(files) + 2))
    until [ "$(files)" -ge "$wanted" ]; do sleep 0.1; done
}
down() { kill -INT "$venue" && wait "$venue"; }

up
python3 "$root/scripts/hold_ports.py" kestrel-data/cluster.toml &
kestrel admin limits --price-age-ms 600000
trade 0.05
as 2 withdraw 12.5 --reference wire-1
source "$root/crates/replication/replica/tests/saved/rules-5.sh"
source "$root/crates/replication/replica/tests/saved/rules-6.sh"
source "$root/crates/replication/replica/tests/saved/rules-7.sh"
sleep 1 && kestrel backup --data kestrel-data/replica-1 --to early

# The restore takes the trade back, and makes amends for the rest.
trade 0.06
as 2 key add 0x1111111111111111111111111111111111111111
kestrel admin open-account --new-key abandoned.key --deposit 300
# Without this deposit, account 9 owes account 10, which owes the venue.
kestrel admin deposit 9 3000000
as 9 transfer 3000000 --to 10
as 10 withdraw 3000000 --to somewhere --reference owed
record && down
for id in {1..5}; do
    mv "kestrel-data/replica-$id" "old-$id"
    kestrel restore --cluster kestrel-data/cluster.toml --id "$id" --from early \
        --data "kestrel-data/replica-$id" --abandoned "old-$id"
done
up
trade 0.07
record && record

mkdir -p "$saved/said"
kestrel backup --data kestrel-data/replica-1 --to "$saved/backup"
operator=(--json --key kestrel-data/keys/operator.key)
for account in 0 1 2 5 6 7 9 10; do
    kestrel records show "$account" "${operator[@]}" >"$saved/said/account-$account.jsonl"
done
# Each of these takes two lines: the command, and its answer.
for command in "admin withdrawals" "admin withdrawals pending" "admin account "{5,8} \
    "orders $sub" "fees 1" "program schema $twap"; do
    echo "$command"
    # shellcheck disable=SC2086
    kestrel $command "${operator[@]}" | paste -s -d ' '
done >"$saved/said/commands.txt"

# shellcheck disable=SC2046
kill -9 $(pgrep -P "$venue") "$venue"
sleep 1
cp -r continuous "$saved/continuous"
cp -r kestrel-data/replica-1 "$saved/folder"
cp -r kestrel-data/replica-1.records "$saved/records"
# The first two are only padding, and the others name paths of this host.
rm -f "$saved"/folder/{ballast,log_reserve,cluster.json,records.json}
for place in backup continuous folder; do kestrel verify "$saved/$place" >"$saved/said/$place.txt"; done
echo '* -text' >"$saved/.gitattributes"
