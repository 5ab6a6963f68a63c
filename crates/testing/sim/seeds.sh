#!/bin/sh
# Runs many seeds, and prints the failures and the sum of the counts.
# Usage: crates/testing/sim/seeds.sh FIRST COUNT [PROCESSES]
# It uses processes, since threads would contend for their one address space.
set -eu
first=$1 count=$2 processes=${3:-$(nproc)}
cd "$(git rev-parse --show-toplevel)"
logs=$(mktemp -d)
trap 'rm -rf "$logs"' EXIT
cargo test --release -p kestrel-sim --test seeds --no-run 2> "$logs/build" || { cat "$logs/build"; exit 2; }
binary=$(sed -n 's/.*Executable.*(\(.*\))/\1/p' "$logs/build")
export binary logs end=$((first + count)) step=250

status=0
seq "$first" "$step" $((end - 1)) | xargs -P "$processes" -I FROM sh -c '
    IS_BATCH=1 JOBS=1 SEEDS=FROM..$((FROM + step < end ? FROM + step : end)) "$binary" --nocapture promises > "$logs/FROM.log" 2>&1 ||
        { grep "^SEEDS=" "$logs/FROM.log" || echo "the seeds from FROM crashed"; exit 1; }' || status=1
awk '/^ +[0-9]+ / { times = $1; $1 = ""; sum[$0] += times }
    END { for (what in sum) printf "%13.0f%s\n", sum[what], what }' "$logs"/*.log | sort -k 2
# About one run in 400 is excused. The longer the range, the nearer to that its limit can be.
excused=$(awk '/^ +[0-9]+ runs (cut short|that lost a client)$/ { sum += $1 } END { print sum + 0 }' "$logs"/*.log)
if [ "$excused" -gt $((count / 250 + 2)) ] || [ "$excused" -gt $(((count + 99) / 100)) ]; then
    echo "too many were excused: $excused of $count"
    status=1
fi
exit $status
