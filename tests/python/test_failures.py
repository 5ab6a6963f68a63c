"""The Python package while nodes fail."""

import os
import signal
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

import kestrel
import pytest
from conftest import Venue, eventually, freeze
from kestrel import Cancel, Client, InDoubt, Pending, Place, Refused, Result
from venues import PATIENCE, connect, files, quiet_venue, take


@pytest.fixture
def venue(tmp_path: Path) -> Iterator[Venue]:
    with quiet_venue(tmp_path) as venue:
        yield venue


def settled(pending: Pending[list[Result]]) -> list[Result]:
    """None of a refused request ran."""
    try:
        try:
            return pending.result()
        except InDoubt as doubt:
            results: list[Result] = doubt.pending.result(PATIENCE)
            return results
    except Refused:
        return []


def test_each_order_runs_once_through_a_killed_leader_and_gateway(venue: Venue) -> None:
    with connect(venue, 1, None) as maker, connect(venue, 2, None) as taker:
        maker.place("SOL", "sell", 10_000, 150)
        updates, trades = taker.updates(), taker.trades("SOL")

        def buy() -> list[Pending[list[Result]]]:
            return [taker.submit([Place("SOL", "buy", 1, 150, tif="ioc")] * 3) for _ in range(20)]

        # Account 2 is at home on the first gateway. Both faults come with requests under way.
        sent = buy()
        settled(sent[-1])
        sent += buy()
        venue.kill("gateway-1")
        sent += buy()
        settled(sent[-1])
        leader = eventually(lambda: taker.status()["leader"], PATIENCE)
        sent += buy()
        venue.kill(f"replica-{leader}")
        sent += buy()

        def trades_again() -> bool:
            sent.extend(buy())
            return any(it.fills for it in settled(sent[-1]))

        eventually(trades_again, PATIENCE)
        answered = [fill for it in sent for result in settled(it) for fill in result.fills]
        assert [it.position for it in answered] == list(range(1, len(answered) + 1))
        assert taker.account().position("SOL") == len(answered)
        # Its gateway may be behind the taker's, but not behind an answer of its own.
        settled(maker.submit([Cancel(1)]))
        assert maker.account().position("SOL") == -len(answered)
        streamed: list[kestrel.Fill] = []
        while len(streamed) < len(answered):
            streamed += take(updates).fills
        assert streamed == answered
        assert [take(trades).number for _ in answered] == [it.trade for it in answered]


def test_a_doubt_is_no_refusal_and_its_answer_follows(venue: Venue) -> None:
    gateways = [venue.pid("gateway-1"), venue.pid("gateway-2")]

    def log_on() -> Client | None:
        with suppress(kestrel.Unreachable, kestrel.ReadFailed):
            return Client.connect(*files(venue, 1), gateway=1, timeout=2)
        return None

    with connect(venue, 1, None) as patient, eventually(log_on, PATIENCE) as hasty:
        try:
            for it in gateways:
                freeze(it)
            abandoned = patient.submit([Cancel(1)])
            with pytest.raises(InDoubt) as doubt:
                hasty.place("SOL", "buy", 1, 140, client_id=7)
            with pytest.raises(kestrel.Unreachable):
                hasty.orders()
            patient.close()
            with pytest.raises(InDoubt) as final:
                abandoned.result()
            assert (final.value.reason, final.value.pending) == ("closed", None)
        finally:
            for it in gateways:
                os.kill(it, signal.SIGCONT)
        assert doubt.value.pending.result(PATIENCE).order.client_id == 7
    with connect(venue, 1) as client:
        assert [it.client_id for it in client.orders()] == [7]


def test_a_request_that_was_in_doubt_is_not_so_again_while_the_venue_is_away(venue: Venue) -> None:
    def log_on() -> Client | None:
        with suppress(kestrel.Unreachable, kestrel.ReadFailed):
            return Client.connect(*files(venue, 1), gateway=1, timeout=2)
        return None

    gateway = venue.pid("gateway-1")
    with eventually(log_on, PATIENCE) as hasty:
        try:
            freeze(gateway)
            pending = hasty.submit([Place("SOL", "buy", 1, 140, client_id=7)])
            with pytest.raises(InDoubt):
                pending.result(0.1)
            # The client's own timeout passes meanwhile.
            with pytest.raises(InDoubt, match="nothing came"):
                pending.result(4)
        finally:
            os.kill(gateway, signal.SIGCONT)
        assert pending.result(PATIENCE)[0].order.client_id == 7
