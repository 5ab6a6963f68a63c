#!/usr/bin/env bash
# Pins the version that is not yet released: its fingerprint and recorded logs, and the data folders,
# backups and records that every later build must open whole. Run it again whenever that
# version changes. It takes a few minutes, and runs `kestrel up`.
#
# usage: scripts/save-formats.sh     (CARGO names another cargo)
set -eu
version=8 cargo=${CARGO:-cargo}
cd "$(dirname "$0")/.."
folder=crates/replication/replica/tests/saved/$version-every-operation
backup=crates/kestrel/tests/promises/backups/saved-$version
binary=${CARGO_TARGET_DIR:-target}/debug/kestrel

# This test fails with the new fingerprint if the rules have changed.
said=$("$cargo" test --workspace --lib each_version_of_the_rules 2>&1) || {
    found=$(sed -n "s/^rules $version now give \(0x[0-9a-f]*\).*/\1/p" <<<"$said")
    [ -n "$found" ] || { echo "$said" >&2 && exit 1; }
    sed -i "s/\(const OPEN: u128 = \).*/\1$found;/" crates/engine/machine/src/fingerprint.rs
}
"$cargo" test --workspace --test differential save_recorded_logs -- --ignored

"$cargo" test --workspace --test promises --no-run
rm -rf "$folder" "$backup"
crates/replication/replica/tests/saved/save.sh "$binary" "$folder"
crates/kestrel/tests/promises/backups/save.sh "$binary" "$backup"
SAVE_CONTENTS=1 "$cargo" test --workspace --test saved_folder "version_$version"
