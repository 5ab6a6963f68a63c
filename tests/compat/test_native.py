"""The manual of the native protocol's bytes, by a client that is written from it."""

import re
import socket

import pytest
from conftest import ROOT, Venue
from wire_client import Client, Fill, Order, Rejected, Side, TimeInForce, connect

BUY, IMMEDIATE = Side.BUY, TimeInForce.IMMEDIATE_OR_CANCEL


def test_it_sends_and_reads_the_bytes_of_the_manuals_example() -> None:
    page = (ROOT / "docs/reference/messages.md").read_text()
    example = page.split("```")[1].removeprefix("text\n")
    said = {"client": b"", "gateway": b""}
    for frame in example.split("\n\n"):
        digits = re.findall(r"^ ((?: [0-9a-f]{2})+)", frame, re.MULTILINE)
        said[frame.split(":")[0]] += bytes.fromhex("".join(digits))
    link, gateway = socket.socketpair()
    with link, gateway:
        gateway.sendall(said["gateway"])
        client = Client(link, 1, b"\1" * 32, 2**60)
        fills = client.place(Order(7, 0, BUY, 650_000, 1_000, IMMEDIATE))
        assert gateway.recv(1_000) == said["client"]
    assert fills == [Fill(1, 650_000, 1_000, 260_000, 1_000)]


def test_it_logs_on_places_an_order_and_reads_its_fills(venue: Venue) -> None:
    for price in (65_000, 65_001):
        venue.exchange(1).order("BTC", False, 0.004, price, {"limit": {"tif": "Gtc"}})
    files = [venue.dir / "cluster.toml", venue.key(0)]
    client = connect(*files)
    with pytest.raises(Rejected, match="^2$"):
        client.place(Order(1, 999, BUY, 650_010, 1_000, IMMEDIATE))
    fills = client.place(Order(2, 0, BUY, 650_010, 1_000, IMMEDIATE))
    traded = [(it.price, it.lots, it.position) for it in fills]
    assert traded == [(650_000, 400, 400), (650_010, 400, 800)]
    told = venue.info(type="userFills", user=venue.wallets[0]["address"])
    fees = {it["kestrelTrade"]: round(float(it["fee"]) * 1e6) for it in told}
    assert {it.trade: it.fee for it in fills} == fees
    assert client.place(Order(3, 0, BUY, 650_010, 1_000, IMMEDIATE)) == []
