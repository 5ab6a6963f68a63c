"""Remote bots on a venue that is deployed as docs/operators/deployment.md says, with TLS."""

import asyncio
import json
import os
import re
import shutil
import subprocess
import time
import tomllib
from collections.abc import Iterator
from contextlib import ExitStack, closing, suppress
from dataclasses import dataclass
from decimal import Decimal
from pathlib import Path
from typing import Any

import ccxt
import ccxt.pro
import pytest
import requests
import websocket
from chaos_clients import over_http, over_socket
from conftest import BINARY, FIRST_GATEWAY, eventually, free_port, output_of
from eth_account import Account
from hyperliquid.exchange import Exchange
from hyperliquid.info import Info
from hyperliquid.utils.error import ClientError
from reconcile import await_funding, by_ccxt, by_the_sdk
from test_guards import signed
from trading import GTC, IOC, cancel, now, rest

# A gateway serves this spelling of loopback with TLS, as it does any outside address.
HOST = "[::ffff:127.0.0.1]"
BTC = "BTC/USDC:USDC"


@dataclass
class Deployment:
    dir: Path

    @property
    def authority(self) -> str:
        return str(self.dir / "authority.crt")

    def run(self, *words: str) -> str:
        cluster = {"KESTREL_CLUSTER": str(self.dir / "prod/cluster.toml")}
        return output_of([BINARY, *words], cwd=self.dir, env=os.environ | cluster)

    def command(self, *words: str) -> str:
        return self.run(*words, *FIRST_GATEWAY)

    def start(self, stack: ExitStack, kind: str, number: int, *flags: str) -> None:
        """Runs a node from its own host's folder. Gateways log all that they can."""
        (key,) = self.dir.glob(f"prod/hosts/*/keys/{kind}-{number}.pem")
        words = [kind, "--cluster", str(key.parents[1] / "cluster.toml"), "--id", str(number)]
        level = {"KESTREL_LOG": "trace" if kind == "gateway" else "info"}
        with (self.dir / f"{kind}-{number}.log").open("w") as log:
            node = subprocess.Popen([BINARY, *words, *flags], stderr=log, env=os.environ | level)
        stack.callback(node.wait)
        stack.callback(node.kill)


class Bot:
    """A customer with an owner's key file, a trading address and a token."""

    def __init__(self, venue: Deployment, name: str) -> None:
        self.venue, self.key, self.wallet = venue, f"{name}.key", Account.create()
        venue.command("admin", "open-account", "--new-key", self.key, "--deposit", "50000")
        self.run("key", "add", self.wallet.address)
        self.token = json.loads(self.run("token", "new", "--trade", "--json"))
        self.url: str = self.token["urls"][0]

    def run(self, *words: str) -> str:
        return self.venue.command(*words, "--key", self.key)

    @property
    def account(self) -> str:
        return str(tomllib.loads((self.venue.dir / self.key).read_text())["account"])


@pytest.fixture
def deployed(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Deployment]:
    venue = Deployment(tmp_path_factory.mktemp("deployed"))
    venue.run("init", "prod", "--replicas", "r1,r2,r3", "--gateways", "g1,g2")
    file = venue.dir / "prod/cluster.toml"
    text = re.sub(
        r'(address|http) = ".*"', lambda it: f'{it[1]} = "{HOST}:{free_port()}"', file.read_text()
    )
    file.write_text(text)
    for certificate in venue.dir.glob("prod/keys/gateway-*.pem"):
        certificate.unlink()
    shutil.rmtree(venue.dir / "prod/hosts")
    venue.run("init", "prod")
    Path(venue.authority).write_text(tomllib.loads(text)["authority"])
    with ExitStack() as stack:
        stack.callback(shutil.rmtree, venue.dir)
        environment = stack.enter_context(pytest.MonkeyPatch.context())
        for name in ("REQUESTS_CA_BUNDLE", "WEBSOCKET_CLIENT_CA_BUNDLE"):
            environment.setenv(name, venue.authority)
        environment.setenv("no_proxy", "*")
        for number in (1, 2, 3):
            venue.start(
                stack, "replica", number, "--data", str(venue.dir / f"r{number}"), "--create"
            )
        for number in (1, 2):
            venue.start(stack, "gateway", number)
        listing = ["BTC", "--lot-decimals", "5", "--tick", "0.1", "--mark", "65000"]
        venue.command("admin", "list", *listing)
        # It has no oracle.
        venue.command("admin", "limits", "--price-age-ms", "86400000")
        yield venue


def post(url: str, **body: Any) -> requests.Response:
    return requests.post(url + "/info", json=body, timeout=30)


def test_the_python_sdk_reads_its_own_account_and_no_other(deployed: Deployment) -> None:
    bot, rival = Bot(deployed, "sdk"), Bot(deployed, "sdk-rival")
    assert bot.url.startswith("https://")
    info, user, heard = Info(bot.url), bot.wallet.address, list[Any]()
    try:
        info.subscribe({"type": "userFills", "user": user}, heard.append)
        eventually(lambda: heard)
        Exchange(bot.wallet, bot.url).order("BTC", True, 0.1, 64000, GTC)
        Exchange(rival.wallet, rival.url).order("BTC", False, 0.04, 64000, GTC)
        assert [it["sz"] for it in info.open_orders(user)] == ["0.06"]
        assert info.user_state(user)["assetPositions"][0]["position"]["szi"] == "0.04"
        assert eventually(lambda: heard[-1]["data"]["fills"]) == info.user_fills(user)
        for read in (info.user_state, info.open_orders, info.user_fills, info.historical_orders):
            for other in (rival.wallet.address, Account.create().address):
                with pytest.raises(ClientError) as refusal:
                    read(other)
                assert refusal.value.status_code == 403
    finally:
        info.disconnect_websocket()
        bot.run("cancel-all")


def test_ccxt_reads_its_own_account_and_no_other(deployed: Deployment) -> None:
    bot, rival = Bot(deployed, "ccxt"), Bot(deployed, "ccxt-rival")

    async def trade() -> None:
        keys = {"walletAddress": bot.wallet.address, "privateKey": bot.wallet.key.hex()}
        client = ccxt.pro.hyperliquid(keys | {"cafile": deployed.authority})
        sockets = {"public": bot.url.replace("https", "wss") + "/ws"}
        client.urls["api"] = {"public": bot.url, "private": bot.url, "ws": sockets}
        client.enableRateLimit = False
        try:
            order = await client.create_order(BTC, "limit", "buy", 0.1, 63000)
            assert [it["id"] for it in await client.fetch_open_orders(BTC)] == [order["id"]]
            assert (await client.fetch_balance())["USDC"]["total"] == 50000
            update = asyncio.ensure_future(client.watch_orders(BTC))
            for price in range(62999, 62900, -1):
                await client.edit_order(order["id"], BTC, "limit", "buy", 0.1, price)
                if update.done():
                    break
            assert update.result()[0]["id"] == order["id"]
            for read in (client.fetch_balance, client.fetch_positions, client.fetch_open_orders):
                with pytest.raises(ccxt.BaseError, match="private"):
                    await read(params={"user": rival.wallet.address})
        finally:
            await client.close()

    asyncio.run(trade())
    bot.run("cancel-all")


def test_a_token_opens_only_what_is_shown_to_its_account(deployed: Deployment) -> None:
    bot, rival = Bot(deployed, "shown"), Bot(deployed, "shown-rival")
    user, bare = bot.wallet.address, bot.url.split("/t/")[0]
    call = {"code": "0x", "gasLimit": 100_000, "lateGasLimit": 0}
    reads: list[dict[str, Any]] = [
        {"type": "clearinghouseState", "user": user},
        {"type": "openOrders", "user": user},
        {"type": "kestrelAccount", "user": user},
        {"type": "kestrelDryRun", "user": user, "call": call},
        {"type": "kestrelHistory", "stream": {"account": int(bot.account)}, "after": 0},
    ]

    def statuses(url: str) -> list[int]:
        return [post(url, **it).status_code for it in reads]

    operators = json.loads(
        deployed.command("token", "new", "--json", "--key", "prod/keys/operator.key")
    )
    assert statuses(bot.url) == statuses(operators["urls"][0]) == [200] * 5
    assert statuses(bare) == statuses(rival.url) == [403] * 5
    bot.run("viewer", "add", rival.account)
    assert json.loads(bot.run("viewer", "list", "--json")) == [int(rival.account)]
    assert statuses(rival.url) == [403] * 5, "anybody could have added that address"
    assert Exchange(bot.wallet, bot.url).update_leverage(2, "BTC")["status"] == "ok"
    assert statuses(rival.url) == [200, 403, 403, 403, 403]
    bot.run("viewer", "remove", rival.account)
    assert statuses(rival.url) == [403] * 5
    assert post(bare, type="kestrelLiquidatable").json() == []

    owners_secret = tomllib.loads((deployed.dir / bot.key).read_text())["secret"]
    own_secret = rival.token["token"].split("-")[1]
    for token in (f"{bot.account}-{owners_secret}", f"{bot.account}-{own_secret}", "7", "%ff"):
        assert statuses(f"{bare}/t/{token}") == [401] * 5


def test_the_operators_token_only_reads(deployed: Deployment) -> None:
    bot, operator = Bot(deployed, "bot"), ("--key", "prod/keys/operator.key")
    # That of an earlier release has the form of a trade token.
    public = deployed.run("key", "new", "old.key", "--account", "0").strip()
    deployed.command("key", "add", public, "--role", "reader", *operator)
    secret = tomllib.loads((deployed.dir / "old.key").read_text())["secret"]
    old = re.sub("/t/.*", f"/t/0-{secret}/", bot.url)
    new = json.loads(deployed.command("token", "new", "--json", *operator))["urls"][0]
    assert "trade" not in deployed.command("token", "list", *operator)
    with pytest.raises(subprocess.CalledProcessError):
        deployed.command("token", "new", "--trade", *operator)

    for url in (old, new):
        body = signed(bot.wallet.key.hex(), {"type": "noop"}, now())
        assert post(url, type="openOrders", user=bot.wallet.address).json() == []
        assert over_http(url.rstrip("/"), "/exchange", body)[0] == 401
        assert over_socket(url.rstrip("/"), body)[0] == 401
        assert over_http(bot.url.rstrip("/"), "/exchange", body)[1]["status"] == "ok"
        assert over_http(url.rstrip("/"), "/exchange", body)[1]["status"] == "ok", "a resend"


def test_revoking_ends_a_token_on_every_gateway_and_no_file_holds_it(deployed: Deployment) -> None:
    bot = Bot(deployed, "revoked")
    user, spare = bot.wallet.address, json.loads(bot.run("token", "new", "--trade", "--json"))
    with ExitStack() as stack:
        urls = [it.replace("https", "wss") + "/ws" for it in bot.token["urls"]]
        sockets = [stack.enter_context(closing(websocket.create_connection(it, 30))) for it in urls]
        for it in sockets:
            subscription = {"type": "orderUpdates", "user": user}
            it.send(json.dumps({"method": "subscribe", "subscription": subscription}))
            assert json.loads(it.recv())["channel"] == "subscriptionResponse"
        bot.run("token", "revoke", str(bot.token["id"]))
        assert "resting" in str(
            Exchange(bot.wallet, spare["urls"][0]).order("BTC", True, 0.1, 62000, GTC)
        )
        assert [it.recv_data()[0] for it in sockets] == [websocket.ABNF.OPCODE_CLOSE] * 2
    for url in bot.token["urls"]:
        assert post(url, type="openOrders", user=user).status_code == 401
    assert json.loads(bot.run("token", "list", "--json")) == [spare["id"]]

    exchange = Exchange(bot.wallet, spare["urls"][0])
    (order,) = exchange.info.open_orders(user)
    exchange.base_url = bot.url
    assert "success" in str(exchange.cancel("BTC", order["oid"])), "a revoked bot can still cancel"

    secrets = [it["token"].split("-")[1] for it in (bot.token, spare)]
    spellings = [*map(str.encode, secrets), *map(bytes.fromhex, secrets)]
    for file in filter(Path.is_file, deployed.dir.rglob("*")):
        # The replicas replace and remove files meanwhile.
        with suppress(FileNotFoundError):
            content = file.read_bytes()
            assert not any(it in content for it in spellings), file


def test_both_clients_reconcile_a_run_with_funding_through_a_token(deployed: Deployment) -> None:
    deployed.command(
        "admin", "list", "ETH", "--lot-decimals", "4", "--tick", "0.01", "--mark", "2500"
    )
    deployed.command("admin", "limits", "--funding-interval-ms", "1000")
    bots = [Bot(deployed, name) for name in ("funded", "funding")]
    maker, long = (Exchange(it.wallet, it.url) for it in bots)
    # Deep bids above the mark make longs pay.
    bids = rest(maker, "ETH", True, 50, [2613.3])
    for step in range(2):
        rest(maker, "ETH", False, 1.3337, [2620.1 + step])
        long.order("ETH", True, 1.3337, 2630, IOC)
        await_funding(long.info, long.wallet.address)
    long.order("ETH", False, 0.7771, 2500, IOC)
    bots[1].run("withdraw", "12.345678")
    cancel(maker, "ETH", bids)
    eventually(lambda: long.info.meta_and_asset_ctxs()[1][1]["premium"] == "0.0")

    for bot, info in zip(bots, (maker.info, long.info), strict=True):
        user = bot.wallet.address
        client = ccxt.hyperliquid({"walletAddress": user, "validateServerSsl": deployed.authority})
        client.urls["api"] = {"public": bot.url, "private": bot.url}
        client.enableRateLimit = False
        equity = Decimal(info.user_state(user)["marginSummary"]["accountValue"])
        assert by_the_sdk(info, user) == by_ccxt(client) == equity
        assert len(info.user_funding_history(user, 0)) >= 2


def test_rotating_certificates_pulls_no_quotes(deployed: Deployment) -> None:
    bot = Bot(deployed, "leased")
    words = ["cancel-on-disconnect", "--within-ms", "60000", "--key", bot.key]
    words += ["--cluster", "prod/cluster.toml"]
    with subprocess.Popen([BINARY, *words], cwd=deployed.dir, stdout=subprocess.PIPE) as guard:
        try:
            assert guard.stdout and b"armed" in guard.stdout.readline()
            bot.run("quote", "BTC", "--bid", "0.1@60000")
            before = sockets_of(guard.pid)
            for step in ("renew", "retire"):
                deployed.run("certs", step, "prod")
                time.sleep(5)
            eventually(lambda: not before & sockets_of(guard.pid))
            time.sleep(1)
            assert len(json.loads(bot.run("orders", "--json"))) == 1
        finally:
            guard.kill()


def sockets_of(pid: int) -> set[str]:
    """A process's TCP connections."""
    tables = "".join(Path(f"/proc/{pid}/net/{it}").read_text() for it in ("tcp", "tcp6"))
    inodes = {f"socket:[{line.split()[9]}]" for line in tables.splitlines()}
    files = Path(f"/proc/{pid}/fd").iterdir()
    return inodes & {Path(os.path.realpath(it)).name for it in files}
