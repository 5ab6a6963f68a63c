"""The Python package on one real venue. Each test leaves the books empty."""

import asyncio
import copy
import dataclasses
import inspect
import json
import pickle
import re
import signal
import sys
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from decimal import Decimal as D
from pathlib import Path
from subprocess import PIPE, Popen, check_output
from typing import Any

import kestrel
import pytest
from conftest import BINARY, ROOT, Venue, eventually
from kestrel import AsyncClient, Call, Cancel, Client, Modify, Place, Quote
from kestrel.events import events_of
from kestrel.markets import Listing
from venues import PATIENCE, connect, files, quiet_venue, started, take


@pytest.fixture(scope="module")
def venue(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Venue]:
    with quiet_venue(tmp_path_factory.mktemp("venue")) as venue:
        yield venue


def test_both_clients_have_the_same_methods_and_parameters() -> None:
    def methods(client: type) -> dict[str, list[inspect.Parameter]]:
        names = (it for it in dir(client) if not it.startswith("_"))
        return {it: [*inspect.signature(getattr(client, it)).parameters.values()] for it in names}

    assert methods(Client) == methods(AsyncClient)


def test_it_trades_in_exact_decimals(venue: Venue) -> None:
    with connect(venue, 1) as maker, connect(venue, 2) as taker:
        btc = maker.market("BTC")
        rounded = [btc.round_price(65_000.07, "buy"), btc.round_price("65000.01", "sell")]
        assert [*rounded, btc.round_size(1 / 3)] == [65_000, D("65000.1"), D("0.33333")]
        order = maker.place("BTC", "sell", "0.3", D("6.50005E+4"), client_id=7).order
        assert (order.client_id, order.size, order.price) == (7, D("0.3"), D("65000.5"))
        assert maker.modify(order, 0.2, 65_001).events[0] == kestrel.Modified(
            7, "BTC", D("0.2"), D(65_001)
        )
        (fill,) = taker.place("BTC", "buy", 0.00001, 65_010, tif="ioc").fills
        assert (fill.size, fill.price, fill.fee) == (D("0.00001"), 65_001, D("0.000261"))
        assert maker.account().position("BTC") == D("-0.00001")
        assert taker.account().positions["BTC"].cost == D("0.65001")
        assert [it.size for it in maker.orders()] == [D("0.19999")]
        assert maker.cancel(7).events == [kestrel.Removed(7, "BTC", D("0.19999"), "cancelled")]
        assert maker.cancel(7).gone

        stop = maker.run(Place("ETH", "sell", 1, 2_390, stop=2_400)).order
        assert not maker.modify(stop, 2, 2_380).gone
        assert [(it.size, it.price, it.stop) for it in maker.orders()] == [(2, 2_380, 2_400)]
        maker.cancel_all("ETH")
        maker.run(kestrel.SetLeverage("ETH", 3))
        assert (maker.orders(), maker.account().positions["ETH"].leverage) == ([], 3)


def test_a_firm_limits_and_stops_its_own_bot(venue: Venue) -> None:
    with connect(venue, 7) as client:
        client.set_firm_limits(7, largest_order="200.5", markets=["SOL"])
        client.set_firm_limits(largest_position=1_000)
        client.set_firm_limits(7, largest_position=None)
        order = client.place("SOL", "buy", 1, 149).order
        forbidden = client.send([Place("SOL", "buy", 2, 149), Place("ETH", "buy", "0.01", 2_400)])
        reasons = [it.rejections[0].reason for it in forbidden]
        assert reasons == ["order_too_large", "market_not_allowed"]
        assert kestrel.Removed(order.client_id, "SOL", D(1), "firm") in client.kill().events
        with pytest.raises(kestrel.Rejected, match="kill switch"):
            client.place("SOL", "buy", 1, 149)
        assert client.firm_limits() == kestrel.FirmLimits(
            family=kestrel.Limits(True, None, D(1_000), None),
            accounts={7: kestrel.Limits(False, D("200.5"), None, ["SOL"])},
        )
        client.lift()
        client.set_firm_limits(7, largest_order=None, markets=None)
        client.set_firm_limits(largest_position=None)
        assert client.firm_limits().accounts[7] == kestrel.Limits(False, None, None, None)
        with pytest.raises(ValueError, match="give largest_order"):
            client.set_firm_limits()


def test_it_watches_the_marks_and_its_place_in_a_queue(venue: Venue) -> None:
    with connect(venue, 5) as maker, connect(venue, 6) as rival:
        marks = maker.watch_marks().next(PATIENCE) or pytest.fail("no marks")
        assert (marks.is_snapshot, marks.marks["SOL"], marks.funding_rates) == (True, 150, {})
        rival.place("SOL", "buy", 3, "148.5")
        changes, book = maker.watch_orders("SOL"), kestrel.OrderBook()
        own = maker.place("SOL", "buy", 1, "148.5").order
        while len(queue := book.queue("buy", 148.5)) < 2:
            book.apply(changes.next(PATIENCE) or pytest.fail("no change"))
        assert [(it.size, it.order_id == own.order_id) for it in queue] == [(3, False), (1, True)]
        maker.cancel_all()
        rival.cancel_all()
        while book.bids:
            book.apply(changes.next(PATIENCE) or pytest.fail("no change"))


def test_a_batch_has_a_result_for_each_operation(venue: Venue) -> None:
    with connect(venue, 1) as client:
        bid = Place("SOL", "buy", 1, 149)
        results = client.send(
            [
                bid,
                Quote("ETH", bids=[(2_499, 2), (2_498, 10**6)], asks=[("2501.5", 1)]),
                Place("SOL", "sell", 10**8, 151),
                Modify("ETH", "buy", 1, 2_400, client_id=bid.client_id),
                Cancel(bid.client_id),
            ]
        )
        reasons = [[it.reason for it in result.rejections] for result in results]
        assert [len(it) for it in reasons] == [0, 1, 1, 1, 0], results
        assert results[4].events == [kestrel.Removed(bid.client_id, "SOL", D(1), "cancelled")]
        book = client.book("ETH")
        assert (book.bids, book.asks) == ({2_499: 2}, {D("2501.5"): 1})
        client.quote("ETH")
        assert client.orders() == []


@pytest.mark.parametrize(
    ("operation", "message"),
    [
        (Place("BTC", "buy", 0.1 + 0.2, 60_000), "0.30000000000000004` is not a multiple of"),
        (Place("BTC", "buy", 1, "60000.01"), "not a multiple of 0.1"),
        (Place("BTC", "buy", 1, float("nan")), "not a number"),
        (Place("BTC", "buy", -1, 60_000), "lots.*-100000"),
        (Place("BTC", "buy", 1, 2**32), "price"),
        (Place("btc", "buy", 1, 60_000), "no market is named 'btc'"),
        ({"cancel_all": {"markt": 1}}, "unknown field.*markt"),
        ({"cancel_everything": {}}, "unknown variant.*cancel_all"),
        ({"cancel": {"id": "7"}}, r"cancel.id: invalid type.*expected u64$"),
        (Quote("SOL", bids=[(148, 1), (149, 1)]), "best first"),
        (Quote("SOL", asks=[(151, 1), (151, 2)]), "each price once"),
        (Quote("SOL", bids=[(150, 1)], asks=[(149, 1)]), "bids below the asks"),
        (Quote("SOL", asks=[(151 + it, 1) for it in range(501)]), "at most 500 levels"),
    ],
)
def test_bad_input_names_its_fault_and_sends_nothing(
    venue: Venue, operation: kestrel.Operation, message: str
) -> None:
    with connect(venue, 3) as client:
        with pytest.raises(ValueError, match=message):
            client.send([Place("BTC", "buy", 1, 60_000), operation])
        client.cancel(1)
        assert client.orders() == []


@pytest.mark.parametrize("count", [0, 1_001])
def test_a_batch_of_the_wrong_size_is_bad_input(venue: Venue, count: int) -> None:
    with connect(venue, 3) as client, pytest.raises(ValueError, match=f"1 to 1000.*not {count}"):
        client.send([Cancel(1)] * count)


@pytest.mark.parametrize(
    "misuse",
    [
        lambda client: client.quote("SOL", bids=["91", "82"]),
        lambda client: client.cancel_on_disconnect(3, "BTC"),
        lambda client: client.open_account("ab" * 20, reference="text"),
    ],
)
def test_a_string_is_not_taken_for_a_list(venue: Venue, misuse: Any) -> None:
    with connect(venue, 3) as client, pytest.raises(TypeError, match="expected a (pair|list) of"):
        misuse(client)


def test_a_market_can_be_copied_and_sent_to_another_process(venue: Venue) -> None:
    with connect(venue, 3) as client:
        btc = client.market("BTC")
    for twin in pickle.loads(pickle.dumps(btc)), copy.deepcopy(btc):
        assert (twin, twin.ticks("0.5"), twin.size(3)) == (btc, 5, D("0.00003"))
    assert dataclasses.asdict(btc)["tick"] == D("0.1")


def test_a_held_order_that_is_rejected_is_removed_with_the_cause(venue: Venue) -> None:
    removed = {"client_id": 7, "market": 0, "lots": 1, "reason": {"rejected": "would_increase"}}
    with connect(venue, 3) as client:
        events = events_of([{"removed": removed}], Listing(client.query("markets")))
    assert events == [kestrel.Removed(7, "BTC", D("0.00001"), "would_increase")]


def test_a_bad_cursor_of_ones_own_account_fails_only_the_read(venue: Venue) -> None:
    with connect(venue, 3) as client:
        with pytest.raises(kestrel.ReadFailed) as raised:
            take(client.updates(after="999999"))
        assert raised.value.reason == "beyond_end" and client.cancel(1).gone


def test_a_request_on_an_ended_session_is_in_no_doubt(venue: Venue, tmp_path: Path) -> None:
    cluster, owners_key = files(venue, 3)
    key = tmp_path / "trader.key"
    made = check_output([BINARY, "key", "new", key, "--account", "3"], text=True)
    venue.command("key", "add", re.findall("[0-9a-f]{64}", made)[-1], "--key", owners_key)
    with connect(venue, 3) as owner, Client.connect(cluster, key, timeout=PATIENCE) as trader:
        owner.run({"revoke_key": owner.query({"keys": 3})[-1][0]})

        def has_ended() -> bool:
            try:
                trader.markets()
            except kestrel.SessionEnded:
                return True
            return False

        eventually(has_ended, PATIENCE)
        requests: list[Callable[[], object]] = [
            lambda: trader.place("BTC", "buy", "0.1", 60_000),
            lambda: trader.withdraw(1, reference="late"),
            lambda: trader.call(Call(11, b"")),
            lambda: trader.control("Status"),
            trader.cancel_on_disconnect,
        ]
        for request in requests:
            with pytest.raises(kestrel.SessionEnded):
                request()


def test_each_failure_has_its_exception(venue: Venue, tmp_path: Path) -> None:
    def failure(kind: type[kestrel.KestrelError], method: Any, *args: Any, **named: Any) -> str:
        with pytest.raises(kind) as raised:
            method(*args, **named)
        return raised.value.reason

    cluster, key = files(venue, 3)
    with connect(venue, 3) as client, Client.connect(cluster, timeout=PATIENCE) as guest:
        assert (
            failure(kestrel.Rejected, client.place, "BTC", "buy", 999, 65_000) == "position_limit"
        )
        assert failure(kestrel.Rejected, client.deposit, 3, 1, reference="a") == "not_permitted"
        assert failure(kestrel.Refused, guest.cancel, 1) == "no_key"
        assert failure(kestrel.ReadFailed, guest.orders, 3) == "not_permitted"
        too_far = failure(kestrel.ReadFailed, lambda: take(guest.trades("BTC", after="9999")))
        assert too_far == "beyond_end"
    assert failure(kestrel.SessionEnded, client.cancel, 1) == "closed"
    assert failure(kestrel.SessionEnded, client.account) == "closed"
    logon = Client.connect
    assert (
        failure(kestrel.SessionEnded, logon, cluster, key, account=4, timeout=PATIENCE)
        == "UnknownKey"
    )
    with pytest.raises(ValueError, match="missing.toml"):
        Client.connect(tmp_path / "missing.toml")


def test_anything_else_goes_by_its_name_in_the_protocol(venue: Venue) -> None:
    with connect(venue, 4) as client, connect(venue, "operator") as operator:
        at = client.venue_time() + 3_600_000
        client.run({"set_dead_man": {"at": at}})
        assert client.query({"account": 4})["dead_man"] == at
        assert operator.control("Status") and operator.status()["replicas"]

        # The client has logged on before this market is listed, and meets it first in an answer.
        spec = client.query("markets")[0]["spec"] | {"name": "NEW"}
        operator.run({"admin": {"list_market": {"spec": spec, "mark": 1_000}}})
        with connect(venue, 4) as other:
            stream = other.subscribe({"account": 4})
            order = other.place("NEW", "buy", 1, 99).order
            assert take(stream)[1]["events"][0]["placed"]["order"]["price"] == 990
        assert client.cancel_all().events[1:] == [
            kestrel.Removed(order.client_id, "NEW", D(1), "cancel_all")
        ]


def test_streams_follow_a_book_and_resume_from_a_cursor(venue: Venue) -> None:
    with connect(venue, 5) as maker, connect(venue, 6) as taker:
        maker.quote("SOL", [(149, 3), (148, 4)], [(151, 5)])
        changes, trades = taker.book_updates("SOL"), taker.trades("SOL")
        book = take(changes)
        assert (book.bid, book.ask, changes.next(0.01)) == (149, 151, None)
        taker.place("SOL", "sell", 4, 148, tif="ioc")
        book.apply(take(changes))
        assert (book.bids, book.asks) == ({148: 3}, {151: 5})
        assert take(trades).price == 149
        later = take(taker.trades("SOL", after=trades.cursor))
        assert (later.side, later.size, later.price) == ("sell", 1, 148)
        assert take(taker.blocks()).number >= book.block.number
        fills = [it.event for it in maker.records(kinds=["fill"])]
        assert [it.position for it in fills if isinstance(it, kestrel.Fill)] == [3, 4]
        maker.cancel_all()


def test_it_calls_a_program_by_its_schema(venue: Venue) -> None:
    vault = json.loads((venue.dir / "endpoints.json").read_text())["vault"]
    args = {"deposit": {"amount": kestrel.atoms(250), "min_shares": 1}}
    with connect(venue, 7) as client:
        before = client.account().collateral
        trial = client.dry_run(Call(vault, args, spend=250))
        receipt = client.call(Call(vault, args, spend=250))
        assert int(receipt.result["shares"]) == int(trial.result["shares"]) > 0
        assert client.account().collateral == before - 250 - receipt.fee
        with pytest.raises(kestrel.Reverted) as reverted:
            client.call(Call(vault, args, spend=249))
        assert reverted.value.receipt.fee > 0
        with pytest.raises(ValueError, match="depsit"):
            client.call(Call(vault, {"depsit": {}}))


def test_a_back_office_moves_money_once_and_follows_custody(venue: Venue) -> None:
    with connect(venue, "operator") as office, connect(venue, 8) as customer:
        feed = office.custody(after=[*office.custody()][-1].cursor, follow=True)
        opened = office.open_account(["0x" + "ab" * 20], "0.5", reference="new-1").account
        moves = [office.deposit(8, "100.000001", reference="wire-1") for _ in range(2)]
        assert [it.repeat for it in moves] == [False, True]
        assert (office.movement("wire-1"), office.movement("wire-2")) == (moves[0], None)
        customer.withdraw(20, reference="out-1")
        office.run({"admin": {"set_two_step_withdrawals": {"on": True}}})
        customer.withdraw(30, reference="out-2", to="DE02")
        customer.withdraw(40, reference="out-3", to="DE03")
        first, second = office.pending_withdrawals()
        office.confirm_withdrawal(first, reference="sepa-1")
        office.void_withdrawal(second, reference="void-1")
        lines = [take(feed) for _ in range(7)]
        assert [(it.kind, it.account, it.amount, it.reference, it.under) for it in lines] == [
            ("deposit", opened, D("0.5"), "new-1", None),
            ("deposit", 8, D("100.000001"), "wire-1", None),
            ("withdrawal", 8, 20, "out-1", None),
            ("requested", 8, 30, "out-2", None),
            ("requested", 8, 40, "out-3", None),
            ("confirmed", 8, 30, "out-2", "sepa-1"),
            ("voided", 8, 40, "out-3", "void-1"),
        ]
        assert [*office.custody(after=lines[4].cursor)] == lines[5:]
        with pytest.raises(kestrel.ReadFailed, match="no record has the cursor"):
            office.custody(after=f"{feed.cursor}9").next()


def test_asyncio_keeps_the_order_of_requests_and_survives_cancellation(venue: Venue) -> None:
    async def trade() -> None:
        async with await AsyncClient.connect(*files(venue, 3), timeout=PATIENCE) as client:
            updates = await client.updates()
            reader = asyncio.ensure_future(updates.next())
            await asyncio.sleep(0)
            reader.cancel()
            ids = list(range(1, 201))
            await asyncio.gather(*(client.place("SOL", "buy", 1, 140, client_id=n) for n in ids))
            told: list[int] = []
            async for update in updates:
                told += [it.client_id for it in update.events if isinstance(it, kestrel.Order)]
                if len(told) == len(ids):
                    break
            assert told == ids
            await client.cancel_all()
            waiting = asyncio.ensure_future((await client.trades("BTC")).next())
            await asyncio.sleep(0)
        with pytest.raises(kestrel.SessionEnded):
            await waiting

    asyncio.run(asyncio.wait_for(trade(), PATIENCE))


def test_calls_keep_their_places_among_other_requests(venue: Venue) -> None:
    vault = json.loads((venue.dir / "endpoints.json").read_text())["vault"]
    deposit = Call(vault, {"deposit": {"amount": kestrel.atoms(10), "min_shares": 1}}, spend=10)

    async def run() -> None:
        async with await AsyncClient.connect(*files(venue, 6), timeout=PATIENCE) as client:
            receipts = await asyncio.gather(*(client.call(deposit) for _ in range(12)))
            assert [it.call for it in receipts] == sorted(it.call for it in receipts)
            misspelt, updates = Call(vault, {"depsit": {}}), await client.updates()
            made = [client.call(misspelt), client.call(deposit), client.kill(), client.lift()]
            outcomes = await asyncio.gather(*made, return_exceptions=True)
            assert isinstance(outcomes[0], ValueError), outcomes
            first = (await anext(updates)).events[0]
            assert getattr(first, "kind", None) == "queued", first

    asyncio.run(asyncio.wait_for(run(), PATIENCE))


def test_a_request_keeps_its_place_while_a_new_market_is_read(tmp_path: Path) -> None:
    async def run(venue: Venue, blocking: Client) -> None:
        async with await AsyncClient.connect(*files(venue, 3), gateway=1, timeout=PATIENCE) as it:
            venue.run(*"admin list DOGE --lot-decimals 0 --tick 0.01 --mark 1".split())
            unknown = it.submit([Place("DOGGY", "buy", 100, "0.99")])
            placed = it.submit([Place("DOGE", "buy", 100, "0.99", client_id=7)])
            assert not (await it.cancel(7)).gone
            assert (await placed.result())[0].order.client_id == 7
            with pytest.raises(kestrel.UnknownMarket):
                await unknown.result()
        assert blocking.submit([Place("DOGE", "buy", 100, "0.99")]).result()[0].order

    with quiet_venue(tmp_path) as venue, connect(venue, 3) as blocking:
        asyncio.run(asyncio.wait_for(run(venue, blocking), PATIENCE))


def test_a_request_that_is_cancelled_before_it_starts_holds_up_no_other(venue: Venue) -> None:
    async def run() -> None:
        async with await AsyncClient.connect(*files(venue, 3), timeout=PATIENCE) as client:
            others = asyncio.all_tasks()
            pending = client.submit([Place("DOGGY", "buy", 1, 1)])
            (reading,) = asyncio.all_tasks() - others
            reading.cancel()
            assert (await client.cancel(1)).gone
            with pytest.raises(asyncio.CancelledError):
                await pending.result()

    asyncio.run(asyncio.wait_for(run(), PATIENCE))


def test_a_stop_can_be_modified_after_it_has_fired(venue: Venue) -> None:
    with connect(venue, 3) as client:
        mark = client.market("SOL").mark
        stop = client.run(Place("SOL", "sell", 1, mark + 2, stop=mark + 1)).order
        eventually(lambda: client.orders()[0].stop is None, PATIENCE)
        client.modify(stop, 2, mark + 3)
        assert [(it.size, it.price) for it in client.orders()] == [(2, mark + 3)]
        client.cancel_all()


def test_any_query_of_the_protocol_can_be_asked(venue: Venue) -> None:
    with connect(venue, 8) as client:
        assert client.query({"largest_trades": {"account": 8, "market": 0}})


def test_other_threads_run_while_one_waits(venue: Venue) -> None:
    with connect(venue, 3) as client, ThreadPoolExecutor() as threads:
        # The package waits in short turns, which would hide a wait that held the GIL.
        feed = client.updates()._inner._feed
        assert feed
        task = feed.read()
        threads.submit(lambda: (client.account(), client.cancel(1)))
        task.wait(PATIENCE)
        assert task.outcome()


def test_a_forked_process_does_not_keep_a_killed_makers_quotes(venue: Venue) -> None:
    script = """if True:
        import kestrel, os, sys
        client = kestrel.Client.connect(sys.argv[1], sys.argv[2], gateway=1, timeout=120)
        client.cancel_on_disconnect(within=60)
        client.quote("SOL", bids=[(140, 1)])
        if not os.fork():
            print("forked", flush=True)
        sys.stdin.read()"""
    command = [sys.executable, "-c", script, *map(str, files(venue, 3))]
    # The child lives until its input is closed.
    with Popen(command, stdin=PIPE, stdout=PIPE) as maker, connect(venue, 3) as client:
        assert maker.stdout and maker.stdout.readline() == b"forked\n"
        assert len(client.orders()) == 1
        maker.kill()
        eventually(lambda: client.orders() == [], 35)


def test_two_threads_can_fork_at_once() -> None:
    script = """if True:
        import os, threading, time
        # Like the hooks of `logging`, it lets other threads run during a fork.
        os.register_at_fork(before=lambda: time.sleep(0.2))
        import kestrel
        threads = [threading.Thread(target=lambda: os.fork() or os._exit(0)) for _ in range(2)]
        [it.start() for it in threads]
        [it.join() for it in threads]
        print("forked")"""
    assert check_output([sys.executable, "-c", script], timeout=PATIENCE) == b"forked\n"


def test_a_forked_process_has_its_own_ids_and_leaves_its_parents_client_alone(venue: Venue) -> None:
    script = """if True:
        import kestrel, os, sys
        client = kestrel.Client.connect(sys.argv[1], timeout=120)
        if os.fork():
            os.wait()
        try:
            print(client.market("BTC").name)
        except RuntimeError as error:
            print(error)
        print(kestrel.Place("BTC", "buy", 1, 1).client_id)"""
    with started([sys.executable, "-c", script, str(files(venue, 1)[0])]) as process:
        refusal, childs_id, read, parents_id = process.communicate(timeout=PATIENCE)[0].splitlines()
    assert "a client of its own" in refusal and read == "BTC" and childs_id != parents_id


def test_ctrl_c_ends_a_blocking_wait(venue: Venue) -> None:
    script = """if True:
        import kestrel, sys
        trades = kestrel.Client.connect(sys.argv[1], timeout=120).trades("BTC")
        trades.next(0)
        print("waiting", flush=True)
        trades.next()"""
    command = [sys.executable, "-c", script, str(files(venue, 1)[0])]
    with started(command) as process:
        assert process.stdout and process.stdout.readline() == "waiting\n"
        process.send_signal(signal.SIGINT)
        assert process.wait(PATIENCE) == -signal.SIGINT


def test_the_example_quotes_until_ctrl_c_and_its_lease_then_pulls_the_quotes(venue: Venue) -> None:
    command = [sys.executable, str(ROOT / "examples/native_quoter.py"), *map(str, files(venue, 2))]
    with connect(venue, 2) as client, started(command) as quoter:
        eventually(lambda: {it.market for it in client.orders()} >= {"BTC", "SOL"}, PATIENCE)
        quoter.send_signal(signal.SIGINT)
        assert quoter.wait(PATIENCE) == 0
        eventually(lambda: client.orders() == [], PATIENCE)
