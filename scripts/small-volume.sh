#!/bin/bash
# Runs five default replicas on one small volume, under load whose records would fill it. Then moves
# those away, fills it from outside, and starts them again. Needs user namespaces, but not root.
# Usage: small-volume.sh KESTREL [VOLUME_MIB] [OPS_PER_S] [SECONDS] [FIRST_PORT]
[ -n "$IN_NAMESPACE" ] || IN_NAMESPACE=1 exec unshare --map-root-user --mount "$0" "$@"
kestrel=$(realpath "$1") mib=${2:-300} ops=${3:-50000} seconds=${4:-60} port=${5:-7900}
work=$(mktemp -d) pids=() failures=0
cd "$work" && mkdir volume && mount -t tmpfs -o "size=${mib}m" none volume || exit 2
mount -t tmpfs none /dev/shm || exit 2

start() {
    for id in 1 2 3 4 5; do
        "$kestrel" replica --cluster c/cluster.toml --id $id --data volume/$id "$@" 2>>"log$id" &
        pids[id]=$!
    done
}
stop() { kill -9 "$@"; wait "$@"; } 2>/dev/null
check() {
    local running=0
    for pid in "${pids[@]}"; do kill -0 "$pid" 2>/dev/null && running=$((running + 1)); done
    echo "--- $1: $running of 5 run, $(df -m --output=avail volume | tail -1 | xargs) MiB free"
    du -sm volume/?{/archive,/checkpoint,/log,.records} | xargs -n 10
    "$kestrel" status
    tail -qn 1 log? | grep '^error'
    [ $running = 5 ] || failures=$((failures + 1))
}
trap 'stop "${pids[@]}" "$gateway"; umount volume; rm -rf "$work"' EXIT

host=127.0.0.1
"$kestrel" init c --replicas $host,$host,$host,$host,$host --gateways $host >/dev/null
for id in 1 2 3 4 5; do sed -i "s/:710$id\"/:$((port + id))\"/" c/cluster.toml; done
sed -i "s/:7201\"/:$((port + 11))\"/; s/:7301\"/:$((port + 21))\"/" c/cluster.toml
export KESTREL_CLUSTER=c/cluster.toml
start --create
"$kestrel" gateway --cluster c/cluster.toml --id 1 2>gateway.log &
gateway=$!
printf 'makers = 500\nresting_orders = 20000\n[[phase]]\nduration_s = %s\nops_per_s = %s\ncalls_per_s = 0\n' \
    "$seconds" "$ops" >load.toml
sleep 2
"$kestrel" status >/dev/null || exit 2
(for _ in $(seq "$seconds"); do sleep 1 && "$kestrel" status 2>&1 | grep -E '^(Taking|Not taking|In trouble|Only)'; done | uniq -c >verdicts) &
timeout $((seconds + 60)) "$kestrel" bench load.toml --cluster c/cluster.toml 2>&1 | tail -1
wait $! && cat verdicts
check "after the load"
"$kestrel" admin open-account --new-key first.key --deposit 5 &&
    "$kestrel" withdraw 1 --key first.key && "$kestrel" cancel-all --key first.key || failures=$((failures + 1))

stop "${pids[@]}"
start --cold-records cold
sleep 20
check "with a cheaper store"

cat /dev/zero >volume/filler 2>/dev/null
sleep 20
check "filled from outside"

stop "${pids[@]}"
cat /dev/zero >>volume/filler 2>/dev/null
start --cold-records cold --archive-mib 20
sleep 15
check "started on the full volume"
"$kestrel" admin open-account --new-key new.key --deposit 1 || failures=$((failures + 1))
exit $failures
