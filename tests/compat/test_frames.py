"""Bytes that no client's library would send. Each harms only its own socket."""

import json
import socket
from contextlib import closing
from urllib.parse import urlsplit

from conftest import Venue
from test_makers import Maker

PING = b'{"method":"ping"}'
PONG = b'{"channel":"pong","data":null}'


def frame(head: int, payload: bytes) -> bytes:
    """A short one, with a mask of zeros."""
    return bytes([head, 0x80 | len(payload), 0, 0, 0, 0]) + payload


def opened(venue: Venue, first: bytes) -> socket.socket:
    """A socket whose first bytes come with the request that opens it."""
    url = urlsplit(venue.url)
    link = socket.create_connection((url.hostname, url.port or 80), 60)
    request = (
        f"GET {url.path}/ws HTTP/1.1\r\nHost: localhost\r\nConnection: Upgrade\r\n"
        "Upgrade: websocket\r\nSec-WebSocket-Version: 13\r\n"
        "Sec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\n\r\n"
    )
    link.sendall(request.encode() + first)
    return link


def heard_until(link: socket.socket, end: bytes, count: int = 1) -> bytes:
    heard = b""
    while heard.count(end) < count:
        more = link.recv(1 << 16)
        assert more, heard[-200:]
        heard += more
    return heard


def test_a_bad_frame_closes_only_its_own_socket(venue: Venue) -> None:
    bad = [
        (b"\x81\x02hi", 1002),
        (frame(0x81, b"\xff\xfe"), 1007),
        (frame(0x80, PING), 1002),
        (frame(0x83, b""), 1002),
        (frame(0xC1, PING), 1002),
        (b"\x81\xff" + b"\x7f" * 8 + bytes(4), 1009),
    ]
    with closing(Maker(venue)) as neighbour:
        for it, code in bad:
            with closing(opened(venue, it)) as link, link.makefile("rb") as heard:
                close = heard.read().partition(b"\r\n\r\n")[2]
            assert close[:4] == bytes([0x88, len(close) - 2]) + code.to_bytes(2) and close[4:]
            neighbour.do("noop")


def test_messages_may_be_cut_anywhere_or_come_in_a_heap(venue: Venue) -> None:
    pieces = frame(0x01, PING[:5]) + frame(0x89, b"here") + frame(0x80, PING[5:])
    with closing(opened(venue, pieces[:3])) as link:
        for byte in pieces[3:]:
            link.sendall(bytes([byte]))
        assert b"\x8a\x04here" in heard_until(link, PONG)
        link.sendall(frame(0x81, PING) * 2_000)
        heard_until(link, PONG, 2_000)
        long = json.dumps({"method": "ping"}).encode().ljust(60_000)
        link.sendall(b"\x81\xfe" + len(long).to_bytes(2) + bytes(4) + long + frame(0x81, PING))
        heard_until(link, PONG, 2)
