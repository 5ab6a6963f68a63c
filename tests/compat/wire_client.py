"""A client of the native protocol that shares no code with Kestrel.

It is written from docs/reference/messages.md, and so tests that page. It only places orders.
"""

import io
import ipaddress
import secrets
import socket
import ssl
import time
import tomllib
from collections.abc import Callable
from dataclasses import dataclass
from enum import IntEnum
from pathlib import Path
from typing import TypeVar

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

T = TypeVar("T")
VERSION = 5
LOGON, REQUEST = 0, 1
HELLO, BYE, WELCOME, ANSWERED, REFUSED, IN_DOUBT = 0, 1, 2, 5, 6, 7


class Side(IntEnum):
    BUY = 0
    SELL = 1


class TimeInForce(IntEnum):
    GOOD_TILL_CANCEL = 0
    IMMEDIATE_OR_CANCEL = 1
    POST_ONLY = 2
    FILL_OR_KILL = 3


@dataclass(frozen=True)
class Order:
    client_id: int
    market: int
    side: Side
    price: int
    lots: int
    tif: TimeInForce


@dataclass(frozen=True)
class Fill:
    trade: int
    price: int
    lots: int
    fee: int
    position: int


class Rejected(Exception):
    """The order had no effect. It holds the number of a `Reject`."""


def varints(*numbers: int) -> bytes:
    """Also encodes variants' numbers, counts, flags and the first byte of an option."""
    out = bytearray()
    for number in numbers:
        while number > 127:
            out.append(number & 127 | 128)
            number >>= 7
        out.append(number)
    return bytes(out)


class Reader:
    def __init__(self, data: bytes) -> None:
        self.take = io.BytesIO(data).read

    def varint(self) -> int:
        [byte] = self.take(1)
        return byte if byte < 128 else byte & 127 | self.varint() << 7

    def varints(self, count: int) -> list[int]:
        return [self.varint() for _ in range(count)]

    def signed(self) -> int:
        number = self.varint()
        return ~(number >> 1) if number & 1 else number >> 1

    def sized(self) -> bytes:
        return self.take(self.varint())

    def each(self, read: Callable[[], T]) -> list[T]:
        """Reads a list, or an option, which is encoded as a list of at most one."""
        return [read() for _ in range(self.varint())]


def skip_extras(reader: Reader) -> None:
    if reader.varint():
        reader.each(reader.varint)
        reader.each(lambda: reader.varints(2))


def read_fill(reader: Reader) -> Fill:
    if len(reader.each(reader.varint)) == 2:  # The form of its names is also how many ids follow.
        reader.each(reader.varint)
    _market, trade, _side, price, lots, _lots_left, _kind = reader.varints(7)
    fee, _realised, position = (reader.signed() for _ in range(3))
    return Fill(trade, price, lots, fee, position)


def read_event(reader: Reader) -> Fill | None:
    """Reads any event that the answer to an order can have, and gives it if it is a fill."""
    match reader.varint():
        case 0:  # Placed
            reader.varints(8)
            skip_extras(reader)
        case 4:  # Rejected
            reader.each(reader.varint)
            raise Rejected(reader.varint())
        case 11:  # Filled
            return read_fill(reader)
        case 12:  # Removed
            reader.varints(4)
        case 14:  # Transfer, and the fields of its reason
            reader.signed()
            reader.varints({2: 1, 4: 1, 6: 3, 7: 1, 8: 1}.get(reader.varint(), 0))
        case 23:  # Frozen
            reader.each(reader.varint)
            reader.each(reader.varint)
        case 26:  # An envelope
            for event in [reader.sized(), *reader.each(reader.sized)]:
                try:
                    return read_event(Reader(event))
                except LookupError:
                    continue
        case number:
            raise LookupError(f"this client cannot read event {number}")
    return None


class Client:
    def __init__(self, link: socket.socket, account: int, secret: bytes, session: int) -> None:
        self.link, self.input, self.session, self.seq = link, link.makefile("rb"), session, 0
        hello = self.receive(HELLO)
        hello.varint()
        text = b"\x0dkestrel logon" + varints(1) + hello.take(32) + varints(account, session)
        key = Ed25519PrivateKey.from_private_bytes(secret)
        credentials = varints(account) + key.public_key().public_bytes_raw() + varints(session)
        no_block, answers_only = varints(0, 0), varints(0)
        credentials += key.sign(text) + answers_only
        self.send(varints(LOGON, VERSION) + no_block + varints(1) + credentials)
        self.receive(WELCOME)

    def send(self, message: bytes) -> None:
        self.link.sendall(len(message).to_bytes(4, "little") + message)

    def receive(self, wanted: int) -> Reader:
        """Waits for one kind of message, and gives what follows its number."""
        while len(header := self.input.read(4)) == 4:
            reader = Reader(self.input.read(int.from_bytes(header, "little")))
            kind = reader.varint()
            if kind == wanted:
                return reader
            if kind == BYE:
                raise ConnectionError(f"the gateway said Goodbye {reader.varint()}")
            if kind == REFUSED:
                raise RuntimeError(f"the order will never run: Refusal {reader.varints(2)[1]}")
            if kind == IN_DOUBT and (doubt := reader.varints(2)[1]) != 0:
                raise ConnectionError(f"the order may have run: Doubt {doubt}")
        raise ConnectionError("the connection has ended")

    def place(self, order: Order) -> list[Fill]:
        """Returns once the order is durable, with what it has traded so far."""
        self.seq += 1
        terms = order.client_id, order.market, order.side, order.price, order.lots, order.tif
        place, resend, expires, reduce_only, extras = 0, 0, 0, 0, 0
        operation = varints(place, *terms, reduce_only, extras)
        self.send(varints(REQUEST, self.seq, resend, expires, 1) + operation)
        update = self.receive(ANSWERED)
        _account, _number, _is_answer, _key, session, seq, _ordinal = update.varints(7)
        assert (session, seq) == (self.session, self.seq)
        return [fill for fill in update.each(lambda: read_event(update)) if fill]


def connect(cluster_file: Path, key_file: Path) -> Client:
    cluster, key = (tomllib.loads(file.read_text()) for file in (cluster_file, key_file))
    home = cluster["gateway"][key["account"] % 120 % len(cluster["gateway"])]
    host, _, port = home["address"].rpartition(":")
    link = socket.create_connection((host.strip("[]"), int(port)), timeout=60)
    link.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    if not ipaddress.ip_address(link.getpeername()[0]).is_loopback:
        tls = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        tls.load_verify_locations(cadata=cluster["authority"])
        link = tls.wrap_socket(link, server_hostname=f"gateway-{home['id']}.kestrel")
    session = time.time_ns() // 1_000_000 << 20 | secrets.randbits(20)
    return Client(link, key["account"], bytes.fromhex(key["secret"]), session)
