"""Runs all the clients of a record, and reads back what the venue holds."""

from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from random import Random
from threading import Event

import chaos_clients as clients
from chaos_clients import ask
from chaos_record import Record
from conftest import eventually


@contextmanager
def recording(record: Record, random: Random, read_back_s: float | None = None) -> Iterator[None]:
    """Clients trade and listen for as long as the context lasts, and then settle their doubts.

    With `read_back_s`, histories are read that often, for a run that outlasts the archive.
    """
    stop, wallets = Event(), record.setting.wallets
    traders = [clients.Trader(record, it, Random(random.random())) for it in wallets]

    def keep_reading_back(copy: int) -> None:
        urls = record.setting.urls
        while not stop.wait(read_back_s):
            read_back(record, copy, urls[copy:] + urls[:copy])

    with ThreadPoolExecutor(2 * len(wallets) + 8) as pool:
        jobs = [pool.submit(it.run, stop) for it in traders]
        jobs.append(pool.submit(clients.collect_hashes, record, stop))
        jobs += [pool.submit(keep_reading_back, it) for it in range(2)]
        for name in record.setting.streams[:3]:
            jobs.append(pool.submit(clients.follow_stream, record, name, stop))
        for wallet, kind in zip(wallets, ["userFills", "userEvents"] * 2, strict=False):
            jobs.append(pool.submit(clients.follow_fills, record, wallet, kind, stop))
        for job in jobs:
            # So that a long run shows at once that it has lost a client.
            job.add_done_callback(lambda it: it.result())
        try:
            yield
        finally:
            stop.set()
            for job in jobs:
                job.result()
        list(pool.map(clients.Trader.settle_doubts, traders))


def read_back(record: Record, copy: int, urls: list[str]) -> None:
    """Brings one of the two copies of every history up to date."""
    for name in record.setting.streams:
        items, (kind, owner) = record.histories[copy].setdefault(name, []), name.split()
        while page := ask(urls, type="kestrelHistory", stream={kind: int(owner)}, after=len(items)):
            items += page


def read_the_end(record: Record) -> None:
    """Reads what the venue ended with. The market must be halted, so that nothing more can fill."""
    urls, wallets = record.setting.urls, record.setting.wallets
    calls = (it for it in record.actions if it.signed["action"]["type"] == "kestrelCall")
    newest = max(it.answers[0]["response"]["data"]["call"] for it in calls if it.acknowledged)
    question = {"type": "kestrelReceipt", "user": wallets[0]["address"], "call": newest}
    eventually(lambda: all(ask([url], **question)["status"] != "queued" for url in urls), 60)
    for copy in range(2):
        read_back(record, copy, [urls[copy]])
    for url in urls:
        for wallet in wallets:
            orders = ask([url], type="openOrders", user=wallet["address"])
            state = ask([url], type="clearinghouseState", user=wallet["address"])
            record.holdings.append((wallet["account"], orders, state))
