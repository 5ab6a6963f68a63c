# The way back after an activation, as docs/operators/upgrading.md gives it. `run` sources this.
# shellcheck disable=SC2046

# Leaves in the records and the old folders each kind of event that a restore reads, and each that the newest rules add.
use_the_newest_rules() {
    as() { "$bin/this" "${@:2}" --key "kestrel-data/keys/account-$1.key"; }
    "$bin/this" admin withdrawals two-step on
    as 8 withdraw 10 --to DE02 --reference asked
    "$bin/this" admin withdrawals confirm 8 asked --reference paid
    "$bin/this" admin deposit 8 5 --reference wire
    as 8 sub-account open desk
    as 8 risk kill
    "$bin/this" admin account 3 frozen
    # Account 2 has a position, which its closing offers.
    "$bin/this" admin price BTC 65000
    as 7 order buy 2 BTC 65000
    "$bin/this" admin close-account 2 --to DE02
    shows "confirm request" "$bin/this" admin closing 2
    "$bin/this" admin withdrawals confirm 2 $("$bin/this" admin closing 2 | grep -oP 'confirm request \K\S+') --reference last
    shows "is closed" "$bin/this" admin closing 2
    python3 "$here/fix_replace.py" kestrel-data kestrel-data/keys/account-6.key
    # The first are then in files of the records, and these only in the notes of the last seconds.
    let_blocks_pass 150
    as 4 risk kill
}

back_by_a_restore() {
    local -A pids
    local -x KESTREL_GATEWAY_FIX=true
    local replicas=(replica-{1..5}) gateways=(gateway-{1..2}) flags=(--order-records orders --backup-to shipped)
    start_all() {
        for node in "${replicas[@]}"; do start "$1" "$node" "${flags[@]}" "${@:2}"; done
        for node in "${gateways[@]}"; do start "$1" "$node"; done
        "$bin/$1" cluster wait
    }
    stop_all() { kill "${pids[@]}" && wait "${pids[@]}"; }
    is_sound_on_the_last() {
        "$bin/last" cluster wait
        shows "rules $last_rules since" "$bin/last" status
        "$bin/last" admin withdrawals release --accept-unknown
        said=$("$bin/last" status --json) || fail "it gives no status"
        grep -P '"name":"(carrying_over|records_|order_records_)' <<<"$said" && fail "it has alarms"
        grep -P 'waiting for its records|unreadable|is damaged' replica-?.log && fail "it cannot read its stores"
        refuses "kill switch" "$bin/last" order buy 0.01 BTC 60000 --key kestrel-data/keys/account-4.key
        shows frozen "$bin/last" admin account 3
        supply "$bin/last" 5
        "$bin/last" statement --key kestrel-data/keys/account-8.key
        "$bin/last" records show 8 --key kestrel-data/keys/account-8.key >/dev/null
    }
    kill_venue
    start_all this
    local last_rules
    last_rules=$("$bin/this" status | grep -oP 'rules \K\d+(?= since)' | head -1)
    "$bin/this" backup --data kestrel-data/replica-1 --to backup
    "$bin/this" cluster activate
    use_the_newest_rules
    stop_all

    for id in {1..5}; do mv "kestrel-data/replica-$id" "old-$id"; done
    for id in {1..5}; do
        "$bin/this" restore --keep-rules --cluster kestrel-data/cluster.toml --id "$id" --from backup \
            --data "kestrel-data/replica-$id" --abandoned "old-$id"
    done
    start_all this
    "$bin/this" admin withdrawals release --accept-unknown
    for node in "${gateways[@]}"; do restart last "$node"; done
    for node in "${replicas[@]}"; do restart last "$node" "${flags[@]}"; done
    is_sound_on_the_last

    # Without their summaries the replicas read every abandoned file and note, as `--trust-disk` does.
    stop_all
    find kestrel-data -name _amends -delete
    start_all last
    is_sound_on_the_last
    kill -9 "${pids[@]}" && { wait "${pids[@]}" || true; }
    start_all last --trust-disk
    is_sound_on_the_last
    stop_all
    "$bin/last" verify kestrel-data/replica-1 >/dev/null
}
