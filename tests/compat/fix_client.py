"""A bare FIX client, written from docs/traders/fix.md, that can also send what no engine would."""

import json
import re
import socket
import tomllib
from collections.abc import Callable
from datetime import UTC, datetime
from pathlib import Path
from time import monotonic

from conftest import Venue, eventually
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

Message = dict[int, str]
ORDERS, COPY = "KESTREL", "KESTREL-COPY"
CURSOR = 20003


class LoggedOutError(Exception):
    pass


def now() -> str:
    return datetime.now(UTC).strftime("%Y%m%d-%H:%M:%S.%f")[:-3]


def parse(text: str) -> Message:
    pairs = (field.split("=", 1) for field in text.split("|") if "=" in field)
    return {int(tag): value for tag, value in pairs if tag.isdigit()}


def order(name: str, side: int, size: str, price: object, symbol: str = "BTC") -> str:
    return f"11={name}|55={symbol}|54={side}|60={now()}|38={size}|40=2|44={price}"


def address(venue: Venue, gateway: int) -> tuple[str, int]:
    listed = json.loads((venue.dir / "endpoints.json").read_text())["fix"]
    host, port = listed[gateway - 1].split(":")
    return host, int(port)


def credentials(key_file: Path, name: str, target: str, time: str) -> str:
    file = tomllib.loads(key_file.read_text())
    key = Ed25519PrivateKey.from_private_bytes(bytes.fromhex(file["secret"]))
    username = f"{file['account']}-{key.public_key().public_bytes_raw().hex()}"
    signature = key.sign(f"kestrel fix logon|{name}|{target}|{username}|{time}".encode())
    return f"553={username}|554={signature.hex()}"


class Fix:
    def __init__(
        self, venue: Venue, target: str = ORDERS, gateway: int = 1, name: str = "BOT"
    ) -> None:
        self.socket = socket.create_connection(address(venue, gateway), timeout=60)
        self.target, self.name, self.number, self.input = target, name, 0, b""

    def frame(self, kind: str, body: str, time: str = "") -> bytes:
        self.number += 1
        head = f"35={kind}|49={self.name}|56={self.target}|34={self.number}|52={time or now()}|"
        text = head + body + "|" * bool(body)
        data = f"8=FIX.4.4|9={len(text)}|{text}".replace("|", "\1").encode()
        return data + b"10=%03d\1" % (sum(data) % 256)

    def send(self, kind: str, body: str = "") -> None:
        self.socket.sendall(self.frame(kind, body))

    def logon(self, key: Path | str, more: str = "", time: str = "") -> bytes:
        """With a key file, or with a token."""
        time = time or now()
        is_token = isinstance(key, str)
        proof = f"554={key}" if is_token else credentials(Path(key), self.name, self.target, time)
        return self.frame("A", f"98=0|108=30|141=Y|{proof}{more}", time)

    def read(self) -> Message:
        """The next message that is no heartbeat."""
        while (end := self.input.find(b"\x0110=")) < 0 or len(self.input) < end + 8:
            data = self.socket.recv(1 << 16)
            assert data, "the connection has ended"
            self.input += data
        frame, self.input = self.input[: end + 8], self.input[end + 8 :]
        message = parse(frame.decode().replace("\1", "|"))
        if message[35] == "5":
            raise LoggedOutError(message[58])
        if message[35] == "1":
            self.send("0", f"112={message[112]}")
        return self.read() if message[35] in "01" else message


def is_passing(text: str) -> bool:
    """Whether a starved venue may rightly say so."""
    words = "try an|try again|majority|overload|too long|in time|lost its place"
    return bool(re.search(words + "|cannot keep up|could not get an answer|far behind", text))


def greet(connect: Callable[[], tuple[Fix, bytes]]) -> tuple[Fix, Message]:
    """Logs on, until the venue has a lasting answer."""

    def attempt() -> tuple[Fix, Message] | None:
        fix, logon = connect()
        fix.socket.sendall(logon)
        try:
            return fix, fix.read()
        except LoggedOutError as error:
            if not is_passing(str(error)):
                raise
            return None

    return eventually(attempt, 120)


class Session:
    """It resumes after an outage, and sends again what has had no answer."""

    def __init__(
        self, connect: Callable[[], Fix], key: Path | str, more: str = "", cursor: str = ""
    ) -> None:
        self.connect, self.key, self.more, self.cursor = connect, key, more, cursor
        self.log_on()

    def log_on(self) -> None:
        def connect() -> tuple[Fix, bytes]:
            fix, resume = self.connect(), f"|{CURSOR}={self.cursor}" * bool(self.cursor)
            self.last_logon = fix.logon(self.key, self.more + resume)
            return fix, self.last_logon

        self.fix, welcome = greet(connect)
        self.cursor = welcome[CURSOR]

    def read(self) -> Message | None:
        """None if it had to log on again."""
        try:
            message = self.fix.read()
        except LoggedOutError as error:
            if not is_passing(str(error)):
                raise
            self.log_on()
            return None
        self.cursor = message.get(CURSOR, self.cursor)
        return message

    def read_until(self, is_last: Callable[[Message], bool]) -> list[Message]:
        messages: list[Message] = []
        while not (messages and is_last(messages[-1])):
            messages += filter(None, [self.read()])
        return messages

    def ask(self, kind: str, body: str, again: str = "97=Y|") -> Message:
        """The first answer that has the request's ClOrdID. A resend begins with `again`."""
        self.fix.send(kind, body)
        deadline = monotonic() + 120
        while True:
            answer = self.read()
            if answer and answer.get(11) != parse(body)[11]:
                continue
            if answer and not is_passing(answer.get(58, "")):
                return answer
            print(f"sent again after {answer or 'a new logon'}")
            assert monotonic() < deadline, "the venue never took it"
            self.fix.send(kind, again + body.removeprefix(again))
