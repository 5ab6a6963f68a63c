#!/bin/sh
# Rebuilds the example programs into crates/programs/examples/wasm. They are checked in, so that building
# and testing Kestrel needs no WebAssembly target. This does: rustup target add wasm32-unknown-unknown
#
# usage: build.sh [OTHER_FOLDER]
set -eu
to=$(realpath "${1:-$(dirname "$0")/../crates/programs/examples/wasm}")
cd "$(dirname "$0")"

# Panic locations would otherwise carry this machine's paths into the programs.
remap="\"--remap-path-prefix=$(cd .. && pwd)=.\", \"--remap-path-prefix=${CARGO_HOME:-$HOME/.cargo}/registry/src=.\""
cargo build --release --locked --target-dir target \
    --config "target.wasm32-unknown-unknown.rustflags=[$remap]"

# The tool that adds schemas runs on this machine, so it is built outside this folder's configuration.
cd ..
for name in borrower compute hedger lender liquidator probe reckoner twap vault; do
    install -m 644 "programs/target/wasm32-unknown-unknown/release/$name.wasm" "$to"
    cargo run --quiet --locked --target-dir programs/target/tool --config 'profile.dev.package."*".opt-level=0' \
        -p kestrel-program-build --example add_schema -- programs/target/schema "programs/$name" "$to/$name.wasm"
done
