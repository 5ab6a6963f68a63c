#!/bin/sh
# Follows docs/programs/guide.md as a new author would: runs its shell blocks in an empty folder,
# against a fresh venue. Needs the WebAssembly target.
#
# usage: check-guide.sh PATH_TO_KESTREL
set -eu
guide=$(cd "$(dirname "$0")/../../../docs" && pwd)/programs/guide.md
PATH=$(cd "$(dirname "$1")" && pwd):$PATH
folder=$(mktemp -d)
cd "$folder"

kestrel up >up.log 2>&1 &
venue=$!
trap 'kill "$venue"; wait "$venue" || true; rm -rf "$folder"' EXIT
until grep -q 'The venue is up' up.log; do
    kill -0 "$venue" || { cat up.log; exit 1; }
    sleep 1
done

sed -n '/^```sh$/,/^```$/{/^```/!p}' "$guide" >guide.sh
sh -eux guide.sh
