"""Clients that trade and listen through any failure, and write down all that they see."""

import json
import time
from collections import deque
from collections.abc import Iterator
from contextlib import closing, suppress
from random import Random
from threading import Event
from typing import Any

import requests
import websocket
from chaos_record import DOUBT_AGE, LOST, REFUSED, Action, Attempt, Record
from conftest import eventually
from eth_account import Account
from hyperliquid.utils.signing import sign_l1_action

PATIENCE = 2
"""Seconds. Less than the gateway's own, so that clients also walk away from live requests."""
BROKEN = (OSError, websocket.WebSocketException)


def open_socket(url: str) -> "closing[websocket.WebSocket]":
    return closing(websocket.create_connection(url.replace("http", "ws") + "/ws", PATIENCE))


def over_http(url: str, path: str, body: Any) -> tuple[int, Any]:
    with suppress(*BROKEN):
        response = requests.post(url + path, json=body, timeout=PATIENCE)
        return response.status_code, response.json()
    return LOST, None


def over_socket(url: str, body: Any) -> tuple[int, Any]:
    with suppress(*BROKEN), open_socket(url) as socket:
        request = {"type": "action", "payload": body}
        socket.send(json.dumps({"method": "post", "id": 1, "request": request}))
        while text := socket.recv():
            if (message := json.loads(text))["channel"] == "post":
                response = message["data"]["response"]
                failed = response["type"] == "error"
                return response["payload"]["code"] if failed else 200, response["payload"]
    return LOST, None


def ask(urls: list[str], **question: Any) -> Any:
    """The answer of the first of the gateways that gives one."""

    def answered() -> list[Any]:
        for url in urls:
            status, body = over_http(url, "/info", question)
            assert status in (200, 504, LOST, *REFUSED), f"{question} got {status}: {body}"
            if status == 200:
                return [body]
        return []

    return eventually(answered, 60)[0]


class Trader:
    """Sends one action at a time. It resends most doubts, some refusals and some old successes."""

    def __init__(self, record: Record, wallet: Any, random: Random) -> None:
        self.record, self.wallet, self.random = record, wallet, random
        self.setting, self.urls = record.setting, record.setting.urls
        self.key = Account.from_key(wallet["private_key"])
        self.address = ask(self.urls, type="kestrelAccount", user=wallet["address"])["address"]
        self.nonce = int(time.time() * 1000)
        self.sent: list[Action] = []
        self.recent: deque[Action] = deque()
        self.resting: list[tuple[int, Any]] = []

    def run(self, stop: Event) -> None:
        while not stop.wait(0.02):
            self.nonce += 1
            wire = self.choose()
            # Beyond loopback it has only the operator's token, which lets no action in.
            is_remote = self.urls[0].startswith("https")
            named = self.address if "spend" in wire or is_remote else None
            signature = sign_l1_action(self.key, wire, named, self.nonce, None, False)
            signed = {"action": wire, "nonce": self.nonce, "signature": signature}
            signed["vaultAddress"] = named
            action = Action(self.wallet["account"], signed)
            gateway = self.random.randrange(len(self.urls))
            while (status := self.send(action, gateway)) != 200:
                if self.random.random() < (0.7 if status in REFUSED else 0.3):
                    break
                gateway = (gateway + 1) % len(self.urls)
            self.sent.append(action)
            self.recent.append(action)
            self.record.actions.append(action)
            if action.acknowledged:
                self.follow_up(wire, action.answers[0]["response"], self.urls[gateway])
            if self.random.random() < 0.3:
                again = self.random.choice([action, self.random.choice(self.sent)])
                # What was only ever refused is left alone, to show that it never runs.
                if not again.refused:
                    self.send(again, (gateway + 1) % len(self.urls))
            self.settle_doubts(time.time() - DOUBT_AGE)

    def settle_doubts(self, sent_before: float = float("inf")) -> None:
        while self.recent and self.recent[0].attempts[0].sent < sent_before:
            action, deadline = self.recent.popleft(), time.time() + 60
            while not (action.refused or action.answers or action.past_recall):
                assert time.time() < deadline, f"still in doubt: {action}"
                if self.send(action, self.random.randrange(len(self.urls))) != 200:
                    time.sleep(0.05)

    def send(self, action: Action, gateway: int) -> int:
        url, sent = self.urls[gateway], time.time()
        if self.random.random() < 0.25:
            status, body = over_socket(url, action.signed)
        else:
            status, body = over_http(url, "/exchange", action.signed)
        attempt = Attempt(sent, time.time(), status, body)
        if attempt.past_recall:
            attempt.kept_since = self.kept_since()
        action.attempts.append(attempt)
        return status

    def kept_since(self) -> int:
        """The answer about an order that there never was says how far back the archive goes."""
        question = {"type": "orderStatus", "user": self.wallet["address"], "oid": "0x" + "f" * 32}

        def answered() -> list[int]:
            for url in self.urls:
                with suppress(*BROKEN):
                    if response := requests.post(url + "/info", json=question, timeout=PATIENCE):
                        return [int(response.headers.get("kestrel-since", 0))]
            return []

        return eventually(answered, 60)[0]

    def choose(self) -> dict[str, Any]:
        dice = self.random.random()
        if dice < 0.15:
            return self.deposit()
        if dice < 0.3 and self.resting:
            oid, order = self.random.choice(self.resting)
            return {"type": "modify", "oid": oid, "order": order | self.terms()}
        if dice < 0.6 and self.resting:
            self.random.shuffle(self.resting)
            gone, self.resting = self.resting[:3], self.resting[3:]
            cancels = [{"a": self.setting.market, "o": oid} for oid, _ in gone]
            return {"type": "cancel", "cancels": cancels}
        orders = [self.order(at) for at in range(self.random.randint(1, 4))]
        return {"type": "order", "orders": orders, "grouping": "na"}

    def terms(self) -> dict[str, str]:
        price = self.random.randint(*self.setting.prices)
        return {"p": str(price), "s": str(self.random.randint(1, 9) * self.setting.size_step)}

    def order(self, at: int) -> dict[str, Any]:
        kind = {"limit": {"tif": self.random.choice(["Gtc", "Gtc", "Alo", "Ioc"])}}
        side = {"a": self.setting.market, "b": self.random.random() < 0.5}
        return side | self.terms() | {"r": False, "t": kind, "c": f"0x{self.nonce:031x}{at}"}

    def deposit(self) -> dict[str, Any]:
        """Pays a few whole dollars into the vault. One in three is told to abort at its end."""
        dollars, abort = self.random.randint(1, 99), self.random.random() < 1 / 3
        amount = (dollars * 10**6).to_bytes(16, "little")
        command = bytes([0]) + amount + (1).to_bytes(16, "little") + bytes([0, 0, 0, 0, abort])
        call = {"type": "kestrelCall", "program": self.setting.vault, "input": command.hex()}
        return call | {"gasLimit": 150_000, "lateGasLimit": 150_000, "spend": str(dollars)}

    def follow_up(self, wire: Any, response: Any, url: str) -> None:
        question = None
        if wire["type"] == "kestrelCall":
            question = {"type": "kestrelReceipt", "call": response["data"]["call"]}
        elif wire["type"] == "order":
            for order, status in zip(wire["orders"], response["data"]["statuses"], strict=True):
                if "resting" in status:
                    self.resting.append((status["resting"]["oid"], order))
                    question = {"type": "orderStatus", "oid": order["c"]}
        if question and self.random.random() < 0.5:
            status, body = over_http(url, "/info", question | {"user": self.wallet["address"]})
            if status not in (LOST, *REFUSED):
                self.record.reads.append((f"{question}: {body}", body.get("status", status)))


def listen(url: str, subscription: Any, record: Record, stop: Event) -> Iterator[Any]:
    """The data of one socket's messages, until it closes or falls silent."""
    with suppress(*BROKEN), open_socket(url) as socket:
        socket.send(json.dumps({"method": "subscribe", "subscription": subscription}))
        while not stop.is_set() and (text := socket.recv()):
            message = json.loads(text)
            if message["channel"] == "error":
                # After an error, a socket that stays open would pass for a quiet one.
                with suppress(websocket.WebSocketConnectionClosedException, OSError):
                    try:
                        socket.recv()
                    except websocket.WebSocketTimeoutException:
                        record.socket_errors.append(f"{subscription}: {message['data']}")
                return
            if message["channel"] != "subscriptionResponse":
                yield message["data"]


def hops(record: Record, stop: Event) -> Iterator[str]:
    while not stop.wait(0.05):
        yield from record.setting.urls


def follow_stream(record: Record, name: str, stop: Event) -> None:
    """Resumes on the other gateway whenever the socket fails, and also after every 25 items."""
    items, (kind, owner) = record.followed.setdefault(name, []), name.split()
    for url in hops(record, stop):
        after = items[-1]["number"] if items else 0
        subscription = {"type": "kestrelStream", "stream": {kind: int(owner)}, "after": after}
        for _, item in zip(range(25), listen(url, subscription, record, stop), strict=False):
            items.append(item)


def follow_fills(record: Record, wallet: Any, kind: str, stop: Event) -> None:
    for url in hops(record, stop):
        messages = listen(url, {"type": kind, "user": wallet["address"]}, record, stop)
        fills = [fill for message in messages for fill in message.get("fills", [])]
        record.heard_fills.append((wallet["account"], fills))


def collect_hashes(record: Record, stop: Event) -> None:
    for url in hops(record, stop):
        status, body = over_http(url, "/info", {"type": "kestrelBoundaries"})
        for replica in body["replicas"] if status == 200 else []:
            record.hashes.update((it["boundary"], it["hash"]) for it in replica["hashes"])
        stop.wait(0.25)
