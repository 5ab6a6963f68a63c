"""What every check shares: a throw-away venue on loopback, and a Hyperliquid-style signer.

Run a check from a checkout that has target/release/kestrel, or set KESTREL to the binary.
A check exits 0 if the right value holds, 1 if it does not, and 2 if it could not be tried.
Its last line says which. Ports are taken in blocks of 20, from the 500 that begin at PORTS (10000 by default).
With CONTROL=1, a check that has a control swaps its harmful input for a harmless one, to show that it can pass.
"""

import contextlib
import functools
import json
import os
import re
import secrets
import shutil
import signal
import socket
import struct
import subprocess
import sys
import tempfile
import threading
import time
import traceback
import urllib.error
import urllib.request
from collections.abc import Callable, Iterable, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import IO, Any, Literal, NoReturn, Self, TypedDict, TypeVar, Unpack, cast, overload

KESTREL = os.path.abspath(os.environ.get("KESTREL", "target/release/kestrel"))
CONTROL = os.environ.get("CONTROL") == "1"
PORTS = int(os.environ.get("PORTS", 10000))
UNIT = 1_000_000  # atoms in one unit of money
DAY_MS = 86_400_000
PATIENCE_S = 60  # with a venue that says to try again
FOR_NOW = (
    "no majority of replicas is reachable|no replica has caught up|is overloaded|there is no leader"
)
DIRECT = urllib.request.build_opener(urllib.request.ProxyHandler({}))

T = TypeVar("T")
R = TypeVar("R")
Json = Any
Point = tuple[int, int]


class Options(TypedDict, total=False):
    """The arguments of a Venue."""

    replica_flags: Iterable[object]
    archive_mib: int
    price_age_ms: int | None
    stock: bool
    gateway_flags: Sequence[object]
    binary: str


class Outcome(TypedDict):
    """What a call of the vault or the lender gives."""

    shares: int
    money: float
    debt: float


class Wrong(Exception):
    """The product gave another value than the right one."""


def expect(what: str, got: object, right: object) -> None:
    if got != right:
        raise Wrong(f"{what}: expected {right!r}, got {got!r}")


def until(probe: Callable[[], T], seconds: float = 15) -> T:
    """Polls until the probe gives something true, and returns its last answer."""
    end = time.monotonic() + seconds
    while not (seen := probe()) and time.monotonic() < end:
        time.sleep(0.1)
    return seen


def at_once(work: Callable[[T], R], items: Iterable[T], threads: int = 16) -> list[R]:
    with ThreadPoolExecutor(threads) as pool:
        return list(pool.map(work, items))


def check(case: Callable[["Venue"], str], **options: Unpack[Options]) -> NoReturn:
    """Runs case(venue), which returns a line on what held, and exits."""
    name = Path(sys.argv[0]).stem
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        with Venue(**options) as venue:
            code, line = 0, f"PASS {name}: {case(venue)}"
    except Wrong as wrong:
        code, line = 1, f"FAIL {name}: {wrong}"
    except Exception as error:
        traceback.print_exc()
        code, line = 2, f"ERROR {name}: {error!r}"
    print(" ".join(line.split()) + " (control)" * CONTROL, flush=True)
    sys.exit(code)


def claim_ports() -> tuple[int, socket.socket]:
    """A block of free ports. The socket on its first keeps other checks away."""
    for base in range(PORTS, PORTS + 500, 20):
        held = []
        try:
            for port in range(base, base + 20):
                held.append(socket.create_server(("127.0.0.1", port)))
            return base, held.pop(0)
        except OSError:
            continue
        finally:
            for each in held:
                each.close()
    raise RuntimeError("no free block of ports")


class Venue:
    """Five voters and two gateways, with no market or account. Marks stay fresh for a day unless price_age_ms is set.

    A stock venue has the product's own replica settings, limits and market terms instead. Unless price_age_ms is
    set, an oracle then repeats each of `marks` every second. Gateways show accounts locally, as `kestrel up` has them.
    """

    processes: dict[str, subprocess.Popen[bytes]]
    markets: dict[str, int]
    witnesses: set[Path]
    marks: dict[str, float]
    pricing: "dict[str, threading.RLock]"
    oracles: list[threading.Thread]

    def __init__(
        self,
        replica_flags: Iterable[object] = (),
        archive_mib: int = 256,
        price_age_ms: int | None = None,
        stock: bool = False,
        gateway_flags: Sequence[object] = ("--local-accounts",),
        binary: str = KESTREL,
    ) -> None:
        self.replica_flags = [
            *replica_flags,
            *(() if stock else ("--planners", 2, "--archive-mib", archive_mib)),
        ]
        self.price_age_ms = price_age_ms or (None if stock else DAY_MS)
        self.stock, self.gateway_flags, self.binary = stock, gateway_flags, binary
        self.processes, self.markets, self.keys_made, self.witnesses = {}, {}, 0, set()
        self.lock, self.closing = threading.Lock(), threading.Event()
        self.marks, self.pricing, self.oracles = {}, {}, []

    def __enter__(self) -> Self:
        self.dir = Path(tempfile.mkdtemp(prefix="kestrel-case-"))
        try:
            self.found()
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, failure: object = None, *_: object) -> None:
        self.closing.set()
        for log in sorted(self.dir.glob("*.log")) if failure not in (None, Wrong) else []:
            print(log.name, *log.read_text(errors="replace").splitlines()[-30:], sep="\n")
        for name in list(self.processes):
            self.kill(name)
        for oracle in self.oracles:
            oracle.join()
        for witness in self.witnesses:
            witness.unlink(missing_ok=True)
        shutil.rmtree(self.dir, ignore_errors=True)

    def found(self) -> None:
        self.base, self.guard = claim_ports()
        self.file = self.dir / "cluster.toml"
        self.tool(
            "init",
            self.dir,
            "--replicas",
            ",".join(["127.0.0.1"] * 5),
            "--gateways",
            "127.0.0.1,127.0.0.1",
        )
        text = self.file.read_text()
        for old, new, count in ((7100, 0, 5), (7200, 10, 2), (7300, 15, 2)):
            for n in range(1, count + 1):
                text = text.replace(f':{old + n}"', f':{self.base + new + n}"')
        self.file.write_text(text)
        self.start_all("--create")
        limits = ("admin", "limits", "--price-age-ms", self.price_age_ms)
        if self.price_age_ms and not self.cli(*limits, must=False):
            # Settings cannot change before rules 4, so the oracle keeps the marks fresh instead.
            if "cluster activate" not in self.said:
                raise RuntimeError(self.said)
            self.price_age_ms = None

    # Processes

    def spawn(self, name: str, *args: object, env: Mapping[str, str] | None = None) -> None:
        with open(self.dir / f"{name}.log", "ab") as log:
            self.processes[name] = subprocess.Popen(
                [self.binary, *map(str, args)],
                stdout=log,
                stderr=log,
                env={**os.environ, **(env or {})},
            )

    def feeder(self, source: str, *flags: object) -> Callable[[str], int]:
        """Starts `kestrel oracle`. Gives a function that writes a message to its standard input."""
        with open(self.dir / "feeder.log", "ab") as log:
            process = self.processes["feeder"] = subprocess.Popen(
                [self.binary, "oracle", source, "--cluster", self.file, *map(str, flags)],
                stdin=subprocess.PIPE,
                stdout=log,
                stderr=log,
                bufsize=0,
            )
        return lambda text: cast(IO[bytes], process.stdin).write(text.encode() + b"\n")

    def data(self, n: int) -> Path:
        return self.dir / f"data-{n}"

    def start_replica(
        self, n: int, *flags: object, env: Mapping[str, str] | None = None, file: Path | None = None
    ) -> None:
        self.spawn(
            f"replica-{n}",
            "replica",
            "--cluster",
            file or self.file,
            "--id",
            n,
            "--data",
            self.data(n),
            *self.replica_flags,
            *flags,
            env=env,
        )

    def start_gateway(self, n: int, file: Path | None = None) -> None:
        self.spawn(
            f"gateway-{n}",
            "gateway",
            "--cluster",
            file or self.file,
            "--id",
            n,
            *self.gateway_flags,
        )

    def start_all(self, *flags: object) -> None:
        for n in range(1, 6):
            self.start_replica(n, *flags)
        for n in (1, 2):
            self.start_gateway(n)
        self.wait_level()
        for n in (1, 2):
            until(functools.partial(self.cli, "venue", "--gateway", n, must=False), 30)

    def kill(self, *names: str, how: signal.Signals = signal.SIGKILL) -> None:
        processes = [self.processes[name] for name in names]
        for process in processes:
            # A replica keeps a witness file outside its folder. Note which, so as to delete only our own.
            with contextlib.suppress(OSError):
                for descriptor in Path(f"/proc/{process.pid}/fd").iterdir():
                    with contextlib.suppress(OSError):
                        if (
                            target := descriptor.readlink()
                        ).parent.name == f"kestrel-{os.geteuid()}":
                            self.witnesses.add(target)
        for process in processes:
            process.send_signal(how)
        for name in names:
            self.processes[name].wait(60)
            del self.processes[name]

    def restore(self, backup: Path) -> None:
        """The runbook's restore, on a stopped venue."""
        for n in range(1, 6):
            shutil.rmtree(self.data(n))
            self.tool(
                "restore",
                "--cluster",
                self.file,
                "--id",
                n,
                "--from",
                backup,
                "--data",
                self.data(n),
                "--accept-unknown",
            )
        self.start_all(*self.after_restore())

    def is_first_release(self) -> bool:
        return "guards" not in self.tool("admin", "--help").stdout

    def after_restore(self) -> tuple[str, ...]:
        """The flags with which the runbook starts a restored replica."""
        return ("--trust-disk",) if self.is_first_release() else ()

    def other_file(self, name: str, text: str) -> Path:
        """Another host's copy of the cluster file, with the keys beside it."""
        shutil.copytree(self.dir / "keys", self.dir / name / "keys")
        (self.dir / name / "cluster.toml").write_text(text)
        return self.dir / name / "cluster.toml"

    def replicas(self) -> dict[int, Json]:
        """Each replica's row of `kestrel status`, by id."""
        rows = self.cli("status", "--timeout", 2, must=False)
        return {n: row for n, row in rows[0]["replicas"] if row} if rows else {}

    def roles(self) -> dict[int, str]:
        return {n: row["role"] for n, row in self.replicas().items()}

    def leader(self) -> int:
        found = until(lambda: [n for n, role in self.roles().items() if role == "leader"])
        if not found:
            raise Wrong(f"no leader: {self.roles()}")
        return found[0]

    def wait_level(self, ids: Sequence[int] = range(1, 6), seconds: float = 30) -> None:
        def level() -> bool:
            roles = list(map(self.roles().get, ids))
            return roles.count("leader") == 1 and all(
                role in ("leader", "follower") for role in roles
            )

        if not until(level, seconds):
            raise Wrong(f"replicas {list(ids)} did not all come to vote: {self.roles()}")

    def expect_same_hashes(self, ids: Sequence[int] = range(1, 6)) -> None:
        """The replicas agree at every boundary that they share, and they share one."""

        def shared() -> dict[int, set[Json]]:
            rows = self.replicas()
            hashes = [dict(rows[n]["hashes"]) if n in rows else {} for n in ids]
            return {at: {each[at] for each in hashes} for at in set.intersection(*map(set, hashes))}

        expect(
            "distinct hashes at shared boundaries",
            {len(seen) for seen in until(shared).values()},
            {1},
        )

    # The command line

    def tool(self, *args: object, must: bool = True) -> subprocess.CompletedProcess[str]:
        """A command that `must` succeed runs again while the venue refuses it for the moment."""
        end = time.monotonic() + PATIENCE_S
        while True:
            done = subprocess.run(
                [self.binary, *map(str, args)], capture_output=True, text=True, timeout=90
            )
            is_for_now = re.search(FOR_NOW, done.stderr) and "in doubt" not in done.stderr
            if not (must and done.returncode and is_for_now and time.monotonic() < end):
                break
            time.sleep(0.1)
        if must and done.returncode:
            raise RuntimeError(f"kestrel {' '.join(map(str, args))}: {done.stdout} {done.stderr}")
        return done

    def first_gateway(self) -> tuple[object, ...]:
        return "--cluster", self.file, "--gateway", 1

    def cli(self, *args: object, must: bool = True) -> list[Json]:
        """The JSON lines that a command prints. Accounts share a gateway, so each sees the others' writes."""
        is_free = "--gateway" in args or args[0] in ("cluster", "status")
        where = ("--cluster", self.file) if is_free else self.first_gateway()
        done = self.tool(*args, "--json", *where, must=must)
        self.said = done.stderr.strip()
        return [json.loads(line) for line in done.stdout.splitlines()]

    def market(
        self, name: str, mark: float, tick: float = 1, lot_decimals: int = 0, **terms: float
    ) -> int:
        """Lists a market, without fees unless the terms say so or the venue is stock. Returns its number."""
        if not self.stock:
            terms = {
                "leverage_max": 20,
                "maintenance": 0.03,
                "backstop": 0.02,
                "liquidation_fee": 0,
                "maker_fee": 0,
                "taker_fee": 0,
                "position_max": 10**9,
                **terms,
            }
        flags = [f"--{key.replace('_', '-')}={value}" for key, value in terms.items()]
        self.cli(
            "admin",
            "list",
            name,
            "--lot-decimals",
            lot_decimals,
            "--tick",
            tick,
            "--mark",
            mark,
            *flags,
        )
        self.marks[name], self.pricing[name] = mark, threading.RLock()
        if not self.price_age_ms:
            self.oracles.append(threading.Thread(target=self.oracle, args=(name,), daemon=True))
            self.oracles[-1].start()
        return self.markets.setdefault(name, len(self.markets))

    def oracle(self, market: str) -> None:
        while not self.closing.wait(1):
            with self.pricing[market]:
                if market in self.marks:
                    self.offer_price(market, self.marks[market])

    def price(self, market: str, price: float) -> None:
        self.cli("admin", "price", market, price)

    def offer_price(self, market: str, price: float) -> None:
        """Sends a price that the venue may refuse. The oracle goes on repeating it."""
        with self.pricing[market]:
            self.marks[market] = price
            self.tool(
                "admin", "price", market, price, "--timeout", 2, "--cluster", self.file, must=False
            )

    def mark(self, market: str) -> float:
        return float(self.info("metaAndAssetCtxs")[1][self.markets[market]]["markPx"])

    def move(self, market: str, price: float, seconds: float = 25) -> bool:
        """Takes the mark to a price: at once, or else in steps of 1%. Says whether it got there."""
        self.offer_price(market, price)
        end = time.monotonic() + seconds
        while (mark := self.mark(market)) != price and time.monotonic() < end:
            self.offer_price(market, round(min(max(price, mark * 0.99), mark * 1.01), 2))
        return mark == price

    def trust(self, market: str) -> Json:
        return self.info("kestrelMarks")["markets"][self.markets[market]]["trust"]

    def trader(self, deposit: float) -> "Trader":
        return Trader(self, deposit)

    def book(self, market: str) -> tuple[list[tuple[int, int]], ...]:
        book = self.cli("book", market, "--depth", 100)[0]
        return tuple(
            [(level["price"], level["lots"]) for level in book[side]] for side in ("bids", "asks")
        )

    # HTTP

    def post(self, path: str, body: object, gateway: int = 1) -> tuple[int, Json]:
        """The status and the decoded answer."""
        url = f"http://127.0.0.1:{self.base + 15 + gateway}{path}"
        request = urllib.request.Request(
            url, json.dumps(body).encode(), {"Content-Type": "application/json"}
        )
        try:
            with DIRECT.open(request, timeout=30) as reply:
                return reply.status, json.load(reply)
        except urllib.error.HTTPError as error:
            return error.code, error.read().decode()

    def post_until_served(self, path: str, body: object, gateway: int = 1) -> tuple[int, Json]:
        """Sends the same body again while the answer is 503, as the manual tells a client to."""
        end = time.monotonic() + PATIENCE_S
        while (reply := self.post(path, body, gateway))[0] == 503 and time.monotonic() < end:
            time.sleep(0.1)
        return reply

    def post_at(self, *plan: tuple[float, Json]) -> list[tuple[float, Json]]:
        """Sends each (milliseconds from now, signed body). Gives each one's real time of sending, and its answer."""
        start = time.monotonic()

        def send(item: tuple[float, Json]) -> tuple[float, Json]:
            time.sleep(max(0, start + item[0] / 1000 - time.monotonic()))
            return (time.monotonic() - start) * 1000, self.post("/exchange", item[1])[1]

        return at_once(send, plan)

    def info(self, kind: str, gateway: int = 1, **fields: object) -> Json:
        status, answer = self.post_until_served("/info", {"type": kind, **fields}, gateway)
        if status != 200:
            raise Wrong(f"/info {kind} gave {status}: {answer}")
        return answer


class Trader:
    """An account with a key for the command line and a wallet for HTTP."""

    def __init__(self, venue: Venue, deposit: float) -> None:
        self.venue, self.secret, self.nonce = venue, 1 + secrets.randbelow(ORDER - 1), 0
        with venue.lock:
            venue.keys_made += 1
            self.key = venue.dir / f"trader-{venue.keys_made}.key"
        x, y = multiply(self.secret)
        self.address = "0x" + keccak(word(x) + word(y))[12:].hex()
        venue.cli(
            "admin",
            "open-account",
            "--new-key",
            self.key,
            "--owner",
            self.address,
            "--deposit",
            deposit,
        )
        self.id = int(self.key.read_text().split("account = ")[1].split()[0])

    def cli(self, *args: object, must: bool = True) -> list[Json]:
        return self.venue.cli(*args, "--key", self.key, must=must)

    def account(self) -> Json:
        return self.cli("account")[0]

    def events(self, kind: str, *flags: object) -> list[Json]:
        """The account's events of one kind, oldest first."""
        updates = [
            line["item"]["update"] for line in self.cli("events", *(flags or ("--after", 0)))
        ]
        return [event[kind] for update in updates for event in update["events"] if kind in event]

    def info(self, kind: str, gateway: int = 1, **fields: object) -> Json:
        return self.venue.info(kind, gateway, user=self.address, **fields)

    def position(self, market: str) -> float:
        rows = self.info("clearinghouseState")["assetPositions"]
        return sum(
            float(row["position"]["szi"]) for row in rows if row["position"]["coin"] == market
        )

    def sign(self, action: dict[str, Json], nonce: int | None = None) -> dict[str, Json]:
        if nonce is None:
            with self.venue.lock:
                nonce = self.nonce = max(self.nonce + 1, int(time.time() * 1000))
        digest = keccak(pack(action) + nonce.to_bytes(8, "big") + b"\0")
        agent = keccak(AGENT + keccak(b"b") + digest)
        z, k = (
            int.from_bytes(keccak(b"\x19\x01" + DOMAIN + agent), "big"),
            1 + secrets.randbelow(ORDER - 1),
        )
        r, y = multiply(k)
        s, odd = pow(k, -1, ORDER) * (z + r * self.secret) % ORDER, y & 1
        if s > ORDER // 2:
            s, odd = ORDER - s, odd ^ 1
        signature = {"r": "0x" + word(r).hex(), "s": "0x" + word(s).hex(), "v": 27 + odd}
        return {"action": action, "nonce": nonce, "signature": signature}

    def act(self, action: dict[str, Json], gateway: int = 1) -> Json:
        status, answer = self.venue.post_until_served("/exchange", self.sign(action), gateway)
        return answer if status == 200 else {"status": status, "response": answer}

    def orders(self, *orders: dict[str, Json]) -> Json:
        """Sends one batch, and returns each order's status."""
        return statuses(self.act(batch(*orders)))

    def flood(self, order: dict[str, Json], count: int) -> int:
        """Places up to this many copies of an order, and stops once the venue refuses them. Returns how many rest."""
        placed = 0
        while placed < count:
            answers = at_once(self.act, [batch(*[order] * 500)] * 20)
            resting = sum(
                "resting" in it
                for answer in answers
                if answer["status"] == "ok"
                for it in statuses(answer)
            )
            placed += resting
            if not resting:
                break
        return placed

    def program(self, *args: object) -> dict[str, Json]:
        """The receipt of a `kestrel program` command. Its `refused` is why it had no effect, or None."""
        done = self.venue.tool(
            "program", *args, "--json", *self.venue.first_gateway(), "--key", self.key, must=False
        )
        receipt = json.loads(done.stdout.splitlines()[0]) if done.stdout.strip() else {}
        said = done.stderr.strip().rpartition("\n")[2]
        if done.returncode not in (0, 1) or re.search(
            "(?<!mark is )in doubt|timed out|not what this example takes", said
        ):
            raise RuntimeError(f"kestrel program {args[:2]}: {said}")
        return {**receipt, "refused": said if done.returncode else None}

    def deploy(self, code: bytes) -> dict[str, Json]:
        path = self.venue.dir / f"{secrets.token_hex(4)}.wasm"
        path.write_bytes(code)
        return self.program("deploy", "--code", path)

    def queue(
        self,
        program: int,
        data: bytes = b"",
        gas: int = 200_000,
        late_gas: int = 100_000,
        spend: float = 0,
    ) -> int | None:
        """Queues a call over HTTP. Returns its number, or None if the venue refuses it."""
        answer = self.act(
            {
                "type": "kestrelCall",
                "program": program,
                "input": data.hex(),
                "gasLimit": gas,
                "lateGasLimit": late_gas,
                "spend": str(spend),
            }
        )
        if answer["status"] not in ("ok", "err", 429):
            raise Wrong(f"a call got {answer}")
        return answer["response"]["data"]["call"] if answer["status"] == "ok" else None

    def receipt(self, call: int, seconds: float) -> Json:
        """The call's receipt, or None if it has none within that time."""

        def settled() -> Json:
            status, answer = self.venue.post(
                "/info", {"type": "kestrelReceipt", "user": self.address, "call": call}
            )
            return (
                answer if status == 200 and answer["status"] not in ("queued", "unknown") else None
            )

        return until(settled, seconds)


class Example:
    """A deployed copy of the vault or the lender that the binary ships."""

    def __init__(self, deployer: Trader, name: str, terms: dict[str, Json]) -> None:
        receipt = deployer.program("deploy", "--example", name, json.dumps(terms))
        if receipt["refused"]:
            raise RuntimeError(f"cannot deploy the {name}: {receipt['refused']}")
        self.name, self.terms, self.id = name, terms, receipt["program"]

    @overload
    def call(
        self,
        sender: Trader,
        command: str,
        spend: float = ...,
        must: Literal[True] = ...,
        verb: str = ...,
        **fields: object,
    ) -> Outcome: ...
    @overload
    def call(
        self,
        sender: Trader,
        command: str,
        spend: float = ...,
        must: bool = ...,
        verb: str = ...,
        **fields: object,
    ) -> Outcome | None: ...
    def call(
        self,
        sender: Trader,
        command: str,
        spend: float = 0,
        must: bool = True,
        verb: str = "call",
        **fields: object,
    ) -> Outcome | None:
        """Gives the outcome's shares, money and debt; or None if it was refused, and `must` is off."""
        text = json.dumps({command: fields.get("items", fields)})
        receipt = sender.program(verb, self.id, "--example", self.name, text, "--spend", spend)
        if receipt["refused"] and must:
            raise RuntimeError(f"{self.name} {command}: {receipt['refused']}")
        if not receipt["refused"]:
            output = bytes(receipt["outcome"]["Ok"])
            shares, amount, debt = (
                int.from_bytes(output[at : at + 16], "little", signed=True) for at in (0, 16, 32)
            )
            return {"shares": shares, "money": amount / UNIT, "debt": debt / UNIT}
        return None

    def balance(self, holder: Trader) -> Outcome:
        return self.call(holder, "balance", verb="dry-run", account=holder.id)


class Vault(Example):
    """The example vault, with any `limits`. The first release has none."""

    def __init__(self, manager: Trader, **limits: int) -> None:
        terms: dict[str, Json] = {"band_ppm": 50_000, "anyone_may_trade": False}
        if limits and not manager.venue.is_first_release():
            terms["limits"] = {**terms.get("limits", {}), **limits}
        super().__init__(manager, "vault", {**terms, "manager": manager.id})
        self.manager = manager

    @overload
    def deposit(self, holder: Trader, money: int, must: Literal[True] = ...) -> Outcome: ...
    @overload
    def deposit(self, holder: Trader, money: int, must: bool) -> Outcome | None: ...
    def deposit(self, holder: Trader, money: int, must: bool = True) -> Outcome | None:
        return self.call(holder, "deposit", money, must, amount=money * UNIT, min_shares=0)

    def redeem(self, holder: Trader, shares: int) -> Outcome | None:
        return self.call(holder, "redeem", must=False, shares=shares, min_amount=0)

    def trade(self, market: str, *orders: tuple[int, float], must: bool = True) -> Outcome | None:
        """One call of immediate orders, each (signed lots, price), in a market whose tick is 0.01."""
        items = [
            dict(
                client_id=1 + at,
                market=self.manager.venue.markets[market],
                sell=lots < 0,
                lots=abs(lots),
                price=round(price * 100),
                immediate=True,
            )
            for at, (lots, price) in enumerate(orders)
        ]
        return self.call(self.manager, "trade", must=must, items=items)


class Socket:
    """A WebSocket with one subscription. A thread adds each message's data to `seen`, until it is `closed`."""

    seen: list[Json]

    def __init__(self, venue: Venue, kind: str, **fields: object) -> None:
        self.seen, self.closed, self.kind = [], False, kind
        self.socket = socket.create_connection(("127.0.0.1", venue.base + 16))
        self.socket.sendall(
            f"GET /ws HTTP/1.1\r\nHost: 127.0.0.1:{venue.base + 16}\r\nUpgrade: websocket\r\n"
            f"Connection: Upgrade\r\nSec-WebSocket-Key: {'A' * 22}==\r\n"
            "Sec-WebSocket-Version: 13\r\n\r\n".encode()
        )
        self.stream = self.socket.makefile("rb")
        if b" 101 " not in (line := self.stream.readline()):
            raise RuntimeError(f"no WebSocket: {line!r}")
        while self.stream.readline().strip():
            pass
        text = json.dumps(
            {"method": "subscribe", "subscription": {"type": kind, **fields}}
        ).encode()
        size = bytes([0x80 | len(text)]) if len(text) < 126 else struct.pack(">BH", 0xFE, len(text))
        self.socket.sendall(b"\x81" + size + bytes(4) + text)
        threading.Thread(target=self.listen, daemon=True).start()

    def listen(self) -> None:
        with contextlib.suppress(OSError):
            text = b""
            while len(head := self.stream.read(2)) == 2 and head[0] & 15 != 8:
                size = (
                    head[1]
                    if head[1] < 126
                    else int.from_bytes(self.stream.read(2 if head[1] == 126 else 8), "big")
                )
                payload = self.stream.read(size)
                if head[0] & 15 < 8:
                    text += payload
                    if head[0] & 0x80:
                        message, text = json.loads(text), b""
                        if message["channel"] == self.kind:
                            self.seen.append(message["data"])
        self.closed = True


def batch(*orders: dict[str, Json]) -> dict[str, Json]:
    return {"type": "order", "orders": list(orders), "grouping": "na"}


def statuses(answer: Json) -> Json:
    if answer["status"] != "ok":
        raise Wrong(f"the action was refused: {answer}")
    return answer["response"]["data"]["statuses"]


def wire(
    market: int,
    buy: bool,
    size: float,
    price: float,
    tif: str = "Gtc",
    reduce_only: bool = False,
    trigger: tuple[float, str, bool] | None = None,
    cloid: int | None = None,
) -> dict[str, Json]:
    """An order as /exchange takes it. A trigger is (level, "tp" or "sl", whether it is a market order)."""
    kind: dict[str, Json] = {"limit": {"tif": tif}}
    if trigger:
        kind = {
            "trigger": {"isMarket": trigger[2], "triggerPx": str(trigger[0]), "tpsl": trigger[1]}
        }
    order = {"a": market, "b": buy, "p": str(price), "s": str(size), "r": reduce_only, "t": kind}
    return order if cloid is None else {**order, "c": f"0x{cloid:032x}"}


def trade(market: str, buyer: Trader, seller: Trader, size: float, price: float) -> None:
    """The seller rests and the buyer takes."""
    seller.cli("order", "sell", size, market, price)
    buyer.cli("order", "buy", size, market, price, "--fok")


# WebAssembly, from bytes.

LOOP, IF, END, DROP = b"\x03\x40", b"\x04\x40", b"\x0b", b"\x1a"


def leb(number: int) -> bytes:
    """Signed LEB128, which also spells a size or an index."""
    low, rest = number & 127, number >> 7
    return bytes([low]) if rest == -(low >> 6) else bytes([low | 128]) + leb(rest)


def i32(number: int) -> bytes:
    return b"\x41" + leb(number)


def host(
    op: int,
    head: tuple[int, int] = (0, 0),
    tail: tuple[int, int] = (0, 0),
    out: tuple[int, int] = (0, 0),
) -> bytes:
    """A host call, numbered as in crates/programs/abi, whose status is dropped. Each part is (address, length)."""
    return b"".join(map(i32, (op, *head, *tail, *out))) + b"\x10\0" + DROP


def module(body: bytes) -> bytes:
    """A program whose `call` is this code. It has a page of memory, locals 0 and 1 of i32, and local 2 of i64."""
    sized: Callable[[bytes], bytes] = lambda data: leb(len(data)) + data
    sections = {
        1: b"\2\x60\7" + b"\x7f" * 7 + b"\1\x7f\x60\0\0",
        2: b"\1\7kestrel\7host_v1\0\0",
        3: b"\1\1",
        5: b"\1\0\1",
        7: b"\2\6memory\2\0\4call\0\1",
        10: b"\1" + sized(b"\2\2\x7f\1\x7e" + body + END),
    }
    return b"\0asm\1\0\0\0" + b"".join(
        bytes([number]) + sized(data) for number, data in sections.items()
    )


# Signing, for throw-away test keys only: MessagePack, Keccak-256 and secp256k1.


def pack(value: Json) -> bytes:
    if value is None or isinstance(value, bool):
        return {None: b"\xc0", False: b"\xc2", True: b"\xc3"}[value]
    if isinstance(value, int):
        if -32 <= value < 128:
            return struct.pack("b", value)
        for at, code in enumerate("BHIQ" if value > 0 else "bhiq"):
            try:
                return bytes([(0xCC if value > 0 else 0xD0) + at]) + struct.pack(">" + code, value)
            except struct.error:
                continue
    size = len(value)
    if isinstance(value, str):
        head = (
            bytes([0xA0 + size])
            if size < 32
            else bytes([0xD9, size])
            if size < 256
            else struct.pack(">BH", 0xDA, size)
        )
        return head + value.encode("ascii")
    if isinstance(value, list):
        return (bytes([0x90 + size]) if size < 16 else struct.pack(">BH", 0xDC, size)) + b"".join(
            map(pack, value)
        )
    return bytes([0x80 + size]) + b"".join(pack(key) + pack(item) for key, item in value.items())


def keccak_tables() -> tuple[list[tuple[int, int, int]], list[int], list[tuple[int, int, int]]]:
    moves, x, y = [(0, 0, 0)], 1, 0
    for step in range(24):
        moves.append((x + 5 * y, y + 5 * ((2 * x + 3 * y) % 5), (step + 1) * (step + 2) // 2 % 64))
        x, y = y, (2 * x + 3 * y) % 5
    constants, bits = [0] * 24, 1
    for step in range(24 * 7):
        constants[step // 7] |= (bits & 1) << (1 << step % 7) - 1
        bits = (bits << 1 ^ (bits >> 7) * 0x71) & 255
    return (
        moves,
        constants,
        [(i, i - i % 5 + (i + 1) % 5, i - i % 5 + (i + 2) % 5) for i in range(25)],
    )


MOVES, CONSTANTS, ROWS = keccak_tables()
MASK = 2**64 - 1


def keccak(data: bytes | bytearray) -> bytes:
    data = bytearray(data + b"\x01" + bytes(-(len(data) + 1) % 136))
    data[-1] |= 0x80
    cut = max(0, len(data) - 272)  # a large action that is signed again differs only in its end
    start = absorb_once(bytes(data[:cut])) if cut else [0] * 25
    return struct.pack("<4Q", *absorb(data[cut:], start)[:4])


@functools.lru_cache(8)
def absorb_once(data: bytes) -> list[int]:
    return absorb(data, [0] * 25)


def absorb(data: bytes | bytearray, state: list[int]) -> list[int]:
    a, b = list(state), [0] * 25
    for start in range(0, len(data), 136):
        for at, lane in enumerate(struct.unpack_from("<17Q", data, start)):
            a[at] ^= lane
        for constant in CONSTANTS:
            c = [a[x] ^ a[x + 5] ^ a[x + 10] ^ a[x + 15] ^ a[x + 20] for x in range(5)]
            d = [c[x - 1] ^ (c[x - 4] << 1 | c[x - 4] >> 63) & MASK for x in range(5)] * 5
            for source, target, turn in MOVES:
                lane = a[source] ^ d[source]
                b[target] = (lane << turn | lane >> 64 - turn) & MASK
            a = [b[i] ^ ~b[j] & b[k] for i, j, k in ROWS]
            a[0] ^= constant
    return a


PRIME = 2**256 - 2**32 - 977
ORDER = 0xFFFFFFFFFFFFFFFFFFFFFFFFFFFFFFFEBAAEDCE6AF48A03BBFD25E8CD0364141
DOUBLES = [
    (
        0x79BE667EF9DCBBAC55A06295CE870B07029BFCDB2DCE28D959F2815B16F81798,
        0x483ADA7726A3C4655DA4FBFC0E1108A8FD17B448A68554199C47D08FFB10D4B8,
    )
]


def add(p: Point, q: Point) -> Point:
    rise, run = (3 * p[0] ** 2, 2 * p[1]) if p == q else (q[1] - p[1], q[0] - p[0])
    slope = rise * pow(run, -1, PRIME) % PRIME
    x = (slope * slope - p[0] - q[0]) % PRIME
    return x, (slope * (p[0] - x) - p[1]) % PRIME


while len(DOUBLES) < 256:
    DOUBLES.append(add(DOUBLES[-1], DOUBLES[-1]))


def multiply(scalar: int) -> Point:
    total: Point | None = None
    for bit, point in enumerate(DOUBLES):
        if scalar >> bit & 1:
            total = add(total, point) if total else point
    return cast(Point, total)


def word(number: int) -> bytes:
    return number.to_bytes(32, "big")


AGENT = keccak(b"Agent(string source,bytes32 connectionId)")
DOMAIN = keccak(
    keccak(b"EIP712Domain(string name,string version,uint256 chainId,address verifyingContract)")
    + keccak(b"Exchange")
    + keccak(b"1")
    + word(1337)
    + word(0)
)
