"""Connections without a key, all from one address, keep a customer out of a gateway.

Trigger: the gateway may open 400 files, and gets 400 connections that only wait.
Right: a customer can still connect. With CONTROL=1 there are 40.
"""

import shlex
import socket
from contextlib import ExitStack

from suspects_tools import *
from venue import *

FILES = 400


def case(venue: Venue) -> str:
    limited = venue.dir / "limited"
    limited.write_text(f'#!/bin/sh\nulimit -n {FILES} && exec {shlex.quote(KESTREL)} "$@"\n')
    limited.chmod(0o755)
    venue.kill("gateway-1")
    venue.binary = str(limited)
    venue.start_gateway(1)
    address = ("127.0.0.1", venue.base + 11)
    need(until(lambda: venue.cli("venue", "--gateway", 1, must=False), 60), "it does not answer")
    with ExitStack() as held:

        def is_greeted(source: str) -> bool:
            link = held.enter_context(socket.create_connection(address, 60, (source, 0)))
            return bool(link.recv(1))

        for _ in range(40 if CONTROL else FILES):
            is_greeted("127.0.0.2")
        expect("whether another address is greeted", is_greeted("127.0.0.1"), True)
    return "the customer was let in"


run(case)
