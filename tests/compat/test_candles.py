"""Market history is that of the real trades, at every gateway and after any restart."""

import asyncio
import os
import shutil
import signal
from collections.abc import Iterator
from contextlib import suppress
from dataclasses import replace
from decimal import Decimal
from typing import Any

import ccxt.pro
import pytest
import requests
from conftest import Venue, eventually, freeze, running
from hyperliquid.info import Info
from test_aged import age_out
from trading import IOC, connect, now, rest, status

MINUTES = {"1m": 1, "3m": 3, "5m": 5, "15m": 15, "30m": 30, "1h": 60, "2h": 120, "4h": 240}
MINUTES |= {"8h": 480, "12h": 720, "1d": 1_440, "3d": 4_320, "1w": 10_080, "1M": 43_200}


@pytest.fixture
def venue(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Venue]:
    with running(tmp_path_factory.mktemp("venue"), "--archive-mib", "1") as venue:
        yield venue


def trade(venue: Venue, coin: str, size: float, price: float) -> None:
    rest(venue.exchange(0), coin, False, size, [price])
    assert "filled" in status(venue.exchange(1).order(coin, True, size, price, IOC))


def day(venue: Venue, coin: str) -> list[Any]:
    meta, contexts = venue.info(type="metaAndAssetCtxs")
    own = contexts[[it["name"] for it in meta["universe"]].index(coin)]
    return [own[key] for key in ("prevDayPx", "dayNtlVlm", "dayBaseVlm")]


def candles_of(trades: list[Any], interval: str) -> list[Any]:
    """Those that have any of these trades, which come oldest first."""
    length, rows = MINUTES[interval] * 60_000, []
    for start in sorted({it["time"] // length * length for it in trades}):
        own = [it for it in trades if start <= it["time"] < start + length]
        prices, size = [it["px"] for it in own], sum(Decimal(it["sz"]) for it in own)
        rows.append(
            {"t": start, "T": start + length - 1, "s": own[0]["coin"], "i": interval}
            | {"o": prices[0], "h": max(prices, key=float), "l": min(prices, key=float)}
            | {"c": prices[-1], "v": str(size), "n": len(own)}
        )
    return rows


def test_candles_and_daily_figures_outlive_the_archive_and_every_process(venue: Venue) -> None:
    info = venue.exchange(0).info
    assert info.candles_snapshot("ETH", "1m", 0, now()) == []
    eventually(lambda: day(venue, "ETH") == ["2500.0", "0.0", "0.0"])
    for size, price in [(0.5, 2501), (1.2, 2510), (0.3, 2490), (2.1, 2502)]:
        trade(venue, "ETH", size, price)
    trades = venue.info(type="recentTrades", coin="ETH")[::-1]
    gateways = [replace(venue, urls=[url]) for url in venue.urls]

    def check(gateway: Venue) -> bool:
        with suppress(requests.RequestException):
            for interval in MINUTES:
                ask = {"coin": "ETH", "interval": interval, "startTime": -1}
                rows = gateway.info(type="candleSnapshot", req=ask)
                assert [it for it in rows if it["n"]] == candles_of(trades, interval)
                assert [it["t"] for it in rows[1:]] == [it["T"] + 1 for it in rows[:-1]]
            return day(gateway, "ETH") == ["2501.0", "10263.7", "4.1"]
        return False

    eventually(lambda: all(map(check, gateways)))
    client = connect(venue, 0)
    assert client.fetch_ticker("ETH/USDC:USDC")["quoteVolume"] == 10263.7
    for interval in client.timeframes:
        rows = client.fetch_ohlcv("ETH/USDC:USDC", interval, limit=5_000)
        assert (rows[0][1], rows[-1][4], round(sum(it[5] for it in rows), 1)) == (2501, 2502, 4.1)

    age_out(venue, venue.exchange(2), venue.wallets[0]["address"])
    replicas = [it.name for it in venue.dir.glob("replica-?")]
    pids = [venue.pid(it) for it in [*replicas, "gateway-1", "gateway-2"]]
    for pid in pids:
        freeze(pid)
    for name in replicas:
        shutil.rmtree(venue.dir / name / "candles", ignore_errors=True)
    for pid in pids:
        os.kill(pid, signal.SIGKILL)
    eventually(lambda: all(map(check, gateways)), 120)
    venue.run("cluster", "wait")
    assert info.candles_snapshot("ETH", "1M", 0, now())[0] == candles_of(trades, "1M")[0]


def test_both_clients_follow_a_candle(venue: Venue) -> None:
    heard: list[Any] = []
    trade(venue, "SOL", 1, 151)
    info = Info(venue.url)

    async def watch() -> None:
        client = connect(venue, 0, ccxt.pro)
        try:
            assert (await client.watch_ohlcv("SOL/USDC:USDC", "1m"))[-1][4] == 151
            await asyncio.to_thread(trade, venue, "SOL", 2, 149)
            while client.ohlcvs["SOL/USDC:USDC"]["1m"][-1][4] != 149:
                await asyncio.sleep(0.05)
        finally:
            await client.close()

    try:
        info.subscribe({"type": "candle", "coin": "SOL", "interval": "1m"}, heard.append)
        assert eventually(lambda: heard)[0]["data"]["c"] == "151.0"
        asyncio.run(asyncio.wait_for(watch(), 60))
        eventually(lambda: heard[-1]["data"]["c"] == "149.0")
    finally:
        info.disconnect_websocket()


def test_funding_history_has_every_interval_once(venue: Venue) -> None:
    info, start = venue.exchange(0).info, now()
    rest(venue.exchange(3), "ETH", True, 200, [2572])
    venue.command("admin", "limits", "--funding-interval-ms", "1000")

    def paid() -> list[Any]:
        return [it for it in info.funding_history("ETH", start) if it["fundingRate"] == "0.000001"]

    rows = eventually(lambda: it if len(it := paid()) >= 3 else None)[:3]
    assert {(it["coin"], it["premium"]) for it in rows} == {("ETH", "0.0288")}
    assert len({it["time"] // 1000 for it in rows}) == 3
    assert info.funding_history("ETH", rows[1]["time"], rows[1]["time"]) == [rows[1]]
    first = connect(venue, 0).fetch_funding_rate_history("ETH/USDC:USDC", rows[0]["time"])[0]
    assert (first["timestamp"], first["fundingRate"]) == (rows[0]["time"], 0.000001)


def test_bad_requests_for_candles_are_told_why(venue: Venue) -> None:
    def ask(**changes: Any) -> str:
        usual = {"coin": "ETH", "interval": "1m", "startTime": 0}
        return venue.post("/info", {"type": "candleSnapshot", "req": usual | changes}).text

    assert "one of 1m, 3m" in ask(interval="2m")
    assert "Unknown coin" in ask(coin="NONE")
    assert ask(startTime=2**63 - 1) == ask(startTime=now(), endTime=5) == "[]"
