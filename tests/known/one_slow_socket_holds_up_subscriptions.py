"""One slow socket with many subscriptions keeps its caller's other sockets from subscribing at all.

Trigger: on a gateway with --local-accounts, one socket follows the orders of 120 accounts and reads 400 kB a second.
Right: another socket's subscription to an empty account starts within seconds. With CONTROL=1 the first reads at full speed.
"""

import json
import socket
import struct
import threading
import time

from suspects_tools import *
from venue import *

ACCOUNTS, ORDERS, RATE, PATIENCE = 120, 1_000, 400_000, 5


def subscribe(link: socket.socket, kind: str, user: str) -> None:
    text = json.dumps({"method": "subscribe", "subscription": {"type": kind, "user": user}})
    link.sendall(b"\x81" + struct.pack(">BH", 0xFE, len(text)) + bytes(4) + text.encode())


def connect(venue: Venue) -> socket.socket:
    link = socket.socket()
    link.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 65_536)
    link.connect(("127.0.0.1", venue.base + 16))
    link.sendall(
        f"GET /ws HTTP/1.1\r\nHost: 127.0.0.1:{venue.base + 16}\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n"
        f"Sec-WebSocket-Key: {'A' * 22}==\r\nSec-WebSocket-Version: 13\r\n\r\n".encode()
    )
    need(b" 101 " in link.recv(4_096), "no socket")
    return link


def read(link: socket.socket) -> None:
    while data := link.recv(65_536):
        time.sleep(0 if CONTROL else len(data) / RATE)


def case(venue: Venue) -> str:
    venue.market("ETH", 100)
    empty, *traders = at_once(venue.trader, [10**7] * (ACCOUNTS + 1))
    for _ in range(ORDERS // 500):
        at_once(lambda it: it.orders(*[wire(0, True, 1, 90)] * 500), traders, 8)
    slow = connect(venue)
    threading.Thread(target=read, args=(slow,), daemon=True).start()
    for it in traders:
        subscribe(slow, "orderUpdates", it.address)
    time.sleep(3)
    start, sound = time.monotonic(), connect(venue)
    subscribe(sound, "userFills", empty.address)
    sound.settimeout(90)
    while b"subscriptionResponse" not in need(sound.recv(4_096), "the socket was closed"):
        pass
    said = f"an empty account's subscription began after {time.monotonic() - start:.1f} s"
    if time.monotonic() - start > PATIENCE:
        raise Wrong(f"beside one slow socket, {said}")
    return said


run(case)
