"""An order whose expiry passes while no majority has it is in the book after the outage.

Trigger: three followers freeze. Straight after, a bid is sent that expires in 2 s. They are killed,
and return 8 s later.
This is tried up to four times, since the leader logs nothing while it waits at a boundary.

Right, by docs/contributors/replication.md and docs/traders/native-api.md: the bid is refused or expires, and never rests.
With CONTROL=1 it is sent 1.5 s into the outage.
Shows: before a majority was back, rests
"""

import secrets
import signal
import time

from venue import (
    AGENT,
    CONTROL,
    DOMAIN,
    ORDER,
    Json,
    Trader,
    Venue,
    Wrong,
    batch,
    check,
    keccak,
    multiply,
    pack,
    until,
    wire,
    word,
)


def sign(trader: Trader, action: dict[str, Json], expires: int) -> dict[str, Json]:
    nonce = int(time.time() * 1000)
    digest = keccak(pack(action) + nonce.to_bytes(8, "big") + b"\0\0" + expires.to_bytes(8, "big"))
    z = int.from_bytes(keccak(b"\x19\x01" + DOMAIN + keccak(AGENT + keccak(b"b") + digest)), "big")
    k = 1 + secrets.randbelow(ORDER - 1)
    r, y = multiply(k)
    s, odd = pow(k, -1, ORDER) * (z + r * trader.secret) % ORDER, y & 1
    if s > ORDER // 2:
        s, odd = ORDER - s, odd ^ 1
    signature = {"r": "0x" + word(r).hex(), "s": "0x" + word(s).hex(), "v": 27 + odd}
    return {"action": action, "nonce": nonce, "expiresAfter": expires, "signature": signature}


def case(venue: Venue) -> str:
    market, trader = venue.market("BTC", 100), venue.trader(10_000)
    for attempt in range(1, 5):
        leader = venue.leader()
        down = [n for n in range(1, 6) if n != leader][:3]
        body = sign(trader, batch(wire(market, True, 1, 99)), int(time.time() * 1000) + 2_000)
        for n in down:
            venue.processes[f"replica-{n}"].send_signal(signal.SIGSTOP)
        time.sleep(1.5 * CONTROL)
        status, _ = venue.post("/exchange", body)
        venue.kill(*[f"replica-{n}" for n in down])
        time.sleep(8)
        for n in down:
            venue.start_replica(n)
        venue.wait_level()
        until(lambda: trader.act(batch(wire(market, True, 1, 50, "Ioc")))["status"] == "ok")
        if bids := venue.book("BTC")[0]:
            raise Wrong(
                f"at try {attempt}, a bid that got {status}, and expired 6 s before a majority was back, rests: {bids}"
            )
    return "no expired bid rests after four outages"


check(case)
