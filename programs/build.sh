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

for name in compute hedger lender liquidator probe reckoner twap vault; do
    install -m 644 "target/wasm32-unknown-unknown/release/$name.wasm" "$to"
done
