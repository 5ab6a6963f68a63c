"""Measures how far the continuous backup is behind under a scenario, with MinIO made far away."""

import argparse
import asyncio
import json
import os
import subprocess
import tempfile
import threading
import time
from contextlib import suppress
from pathlib import Path

import pytest
from conftest import BINARY
from test_continuous_backup import PLACE, kestrel, status
from test_records import s3_server, use_s3

PIECE_BYTES = 64 << 10
Ends = tuple[asyncio.StreamReader, asyncio.StreamWriter]


async def carry(ends: Ends, delay_s: float, bytes_per_s: float) -> None:
    (reader, writer), loop, free_at = ends, asyncio.get_running_loop(), 0.0
    with suppress(OSError):
        while piece := await reader.read(PIECE_BYTES):
            free_at = max(free_at, loop.time()) + len(piece) / bytes_per_s
            loop.call_at(free_at + delay_s, writer.write, piece)
    loop.call_at(max(free_at, loop.time()) + delay_s + 0.001, writer.close)


def start_relay(address: str, round_trip_s: float, bytes_per_s: float) -> int:
    async def serve(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        host, port = address.split(":")
        answers, requests = await asyncio.open_connection(host, port)
        ways = [(reader, requests), (answers, writer)]
        await asyncio.gather(*(carry(it, round_trip_s / 2, bytes_per_s) for it in ways))

    loop = asyncio.new_event_loop()
    server = loop.run_until_complete(asyncio.start_server(serve, "127.0.0.1", 0))
    threading.Thread(target=loop.run_forever, daemon=True).start()
    return int(server.sockets[0].getsockname()[1])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario")
    parser.add_argument("--round-trip-ms", type=float, default=150)
    parser.add_argument("--connection-mb-s", type=float, default=5, help="of each connection")
    args = parser.parse_args()
    address = use_s3(pytest.MonkeyPatch())
    with tempfile.TemporaryDirectory() as scratch, s3_server(Path(scratch), address) as bucket:
        bucket.make_bucket("venue")
        port = start_relay(address, args.round_trip_ms / 1e3, args.connection_mb_s * 1e6)
        far, folder = {"AWS_ENDPOINT_URL": f"http://127.0.0.1:{port}"}, Path(scratch, "venue")
        flags = [f"--keep={folder}", f"--replica-arg=--backup-to={PLACE}"]
        lags, shippers = [], set()
        with subprocess.Popen(
            [BINARY, "bench", args.scenario, *flags], env=os.environ | far
        ) as run:
            while run.poll() is None:
                time.sleep(0.2)
                for _, it in json.loads(status(folder) or "{}").get("replicas", []):
                    # The shipper knows what has arrived. The others hear of it later.
                    if it and it["backup_shipper"] == it["id"]:
                        lags.append(it["backup_lag_ms"])
                        shippers.add(it["id"])
        print(f"shippers {sorted(shippers)}")
        print(f"median {sorted(lags)[len(lags) // 2]} ms, longest {max(lags)} ms")
        files = list(bucket.list_objects("venue", recursive=True))
        for kind in ("/log/", "/files/", "/records/"):
            size = sum(it.size or 0 for it in files if kind in str(it.object_name))
            print(f"{kind}: {size / 1e6:.1f} MB")
        print(kestrel("verify", PLACE).stderr)


if __name__ == "__main__":
    main()
