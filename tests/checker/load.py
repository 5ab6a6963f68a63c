"""load.py FOLDER [options]: runs a venue under mixed load and faults, and writes FOLDER/record.pickle for check.py.

Run it as root from a checkout. It moves into a network namespace of its own, where nftables makes the partitions.
Needs aiohttp, coincurve, cryptography, msgpack and pycryptodome, and libfaketime for clock faults and --midnight.
"""

import argparse
import asyncio
import collections
import contextlib
import gc
import glob
import itertools
import json
import os
import pickle
import random
import re
import shutil
import signal
import struct
import subprocess
import sys
import time
import traceback
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "known"))
import aiohttp
import coincurve
import msgpack
import venue
from codec import decode, encode, frame, key_file, logon, place, tag
from Crypto.Hash import keccak as Keccak
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

FAULTS = "kill,kill2,freeze,gwkill,gwfreeze,cut,oneway,partial,gwcut,flap,wipe,power,nomajority,term,handover,handovers,clock,member,sealkill,moneykill"
HARMFUL = (
    "wipe",
    "wipekill",
    "olddisk",
    "power",
    "member",
    "restore",
    "rot",
    "hungmember",
    "latepower",
)
parser = argparse.ArgumentParser()
parser.add_argument("folder", type=Path)
parser.add_argument("--seconds", type=int, default=120)
parser.add_argument("--seed", type=int, default=1)
parser.add_argument(
    "--faults",
    default=FAULTS,
    help="also: restore, clockall, clique, limp, longfreeze, roll, wipekill, olddisk, latepower, rot, burst, crowd, and with strace slowsync, badsync, slowread, hungmember; or none",
)
parser.add_argument("--flags", default="", help="for every replica")
parser.add_argument("--gateway-flags", default="", help="for every gateway")
parser.add_argument("--rate", type=float, default=1)
parser.add_argument("--markets", type=int, default=5, help="at least 5")
parser.add_argument(
    "--herd",
    type=int,
    default=0,
    help="so many more accounts send enough takers at once for markets to match side by side",
)
parser.add_argument("--midnight", type=int, help="midnight UTC comes after so many seconds")
parser.add_argument(
    "--overlap",
    type=float,
    default=0,
    help="how often the next fault comes before the cluster has recovered",
)
parser.add_argument(
    "--weather",
    action="store_true",
    help="links fail at random all along, beside the faults; leave those of the network out",
)
parser.add_argument(
    "--reuse", type=int, default=1, help="0: makers never use a live order's id again"
)
parser.add_argument(
    "--shared",
    action="store_true",
    help="the replicas share a cold store of records, and a continuous backup",
)
parser.add_argument(
    "--last-release",
    help="a binary on which the venue begins; the fault roll upgrades it, goes back a little, and activates",
)
args = parser.parse_args()
if args.folder.exists():
    parser.error(f"{args.folder} exists; each run needs a new folder")
if os.environ.get("RECORD_NETNS") != "1":
    os.execvpe(
        "unshare", ["unshare", "-n", sys.executable, *sys.argv], {**os.environ, "RECORD_NETNS": "1"}
    )
subprocess.run("ip link set lo up".split(), check=True)
rng, DIR, BASE, U = random.Random(args.seed), args.folder.resolve(), venue.PORTS, 10**6
FILE, GATEWAYS, now = DIR / "cluster.toml", (1, 2, 3), time.monotonic
STORES = ["--cold-records", DIR / "records", "--backup-to", DIR / "continuous"]
START, R = now(), collections.defaultdict(list)
OFFSET = 0 if args.midnight is None else int(86400 - time.time() % 86400 - args.midnight)
FAKETIME = (glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1") or [None])[0]
keccak = lambda data: Keccak.new(digest_bits=256, data=data).digest()
chance, sleep = lambda p: rng.random() < p, asyncio.sleep
block_of = lambda head: head["id"]["number"] * 2 + (head["id"]["lane"] == "slow")
id_of = lambda block: dict(number=block // 2, lane="slow" if block & 1 else "fast")


class W:
    """What the clients share."""

    loading, reading, epoch, pace, calm_from = True, True, 0, 1, float("inf")
    seen, time, marks, programs, accounts, tasks = collections.Counter(), (0, 0), [], {}, [], set()
    subs, two_step, clock = [], False, 0
    upgraded, is_activated = [], not args.last_release


def venue_time():
    return W.time[0] + int((now() - W.time[1]) * 1000)


def note(text):
    print(f"{now() - START:7.2f} {text}", flush=True)
    R["notes"].append((now(), text))


def record(table, sent, **entry):
    """Keeps what was asked at `sent`, and has just been answered."""
    R[table].append(entry | dict(sent=sent, got=now()))


def spawn(work):
    async def guarded():
        try:
            await work
        except Exception:
            R["harness_errors"].append(traceback.format_exc())
            traceback.print_exc()

    W.tasks.add(task := asyncio.create_task(guarded()))
    task.add_done_callback(W.tasks.discard)
    return task


# The cluster

PROCESSES, VOTERS, WITNESSES = {}, [1, 2, 3, 4, 5], collections.defaultdict(set)
port = lambda node: BASE + (node if isinstance(node, int) else 20 + int(node[1]))
group = lambda node: 60000 + port(node) - BASE


def set_clock(node, ahead=0):
    (DIR / "clock.new").write_text(f"{OFFSET + ahead:+d}\n")
    os.replace(DIR / "clock.new", DIR / f"clock-{node}")


def start(node, *flags):
    if node in PROCESSES and PROCESSES[node].poll() is None:
        return
    if node in PROCESSES:
        note(f"{node} had ended by itself with {PROCESSES[node].returncode}")
        R["exits"].append((now(), node, PROCESSES[node].returncode))
    words = (
        [
            "replica",
            "--id",
            node,
            "--data",
            DIR / f"data-{node}",
            "--planners",
            2,
            "--engine-threads",
            (8, 1, 2, 3, 4)[node % 5],
            *[*STORES, "--backup-checkpoint-every", 10] * args.shared,
            *args.flags.split(),
            *flags,
        ]
        if isinstance(node, int)
        else [
            "gateway",
            "--id",
            node[1],
            "--local-accounts",
            "--threads",
            1 + int(node[1]) % 2,
            "--http-threads",
            2,
            *args.gateway_flags.split(),
        ]
    )
    binary = venue.KESTREL if W.is_activated or node in W.upgraded else args.last_release
    env = dict(os.environ)
    if OFFSET or "clock" in args.faults:
        (DIR / f"clock-{node}").exists() or set_clock(node)
        env.update(
            LD_PRELOAD=FAKETIME,
            FAKETIME_TIMESTAMP_FILE=str(DIR / f"clock-{node}"),
            FAKETIME_CACHE_DURATION="1",
            DONT_FAKE_MONOTONIC="1",
            FAKETIME_DONT_FAKE_MONOTONIC="1",
            NO_FAKE_STAT="1",
            FAKETIME_DISABLE_SHM="1",
        )
    with open(DIR / f"{node}.log", "ab") as log:
        PROCESSES[node] = subprocess.Popen(
            [binary, *map(str, words), "--cluster", FILE],
            stdout=log,
            stderr=log,
            env=env,
            group=group(node),
        )


async def stop(*nodes, how=signal.SIGKILL):
    ending = {node: PROCESSES.pop(node) for node in nodes if node in PROCESSES}
    for node, process in ending.items():
        if process.poll() is not None:
            R["exits"].append((now(), node, process.returncode))
            continue
        for link in glob.glob(f"/proc/{process.pid}/fd/*"):
            with contextlib.suppress(OSError):  # The node may close it meanwhile.
                if (target := Path(link).readlink()).parent.name == f"kestrel-{os.geteuid()}":
                    WITNESSES[node].add(target)
    for process in ending.values():
        process.send_signal(how)
    began = now()
    for node, process in ending.items():
        while process.poll() is None:
            await sleep(0.01)
        if how == signal.SIGTERM:
            R["terms"].append((node, process.returncode, now() - began))
        if isinstance(node, str):
            W.seen[int(node[1])] = 0


def signal_to(how, *nodes):
    for node in nodes:
        PROCESSES[node].send_signal(how)


async def tool(*words):
    process = await asyncio.create_subprocess_exec(
        venue.KESTREL, *map(str, words), stdout=-1, stderr=-1
    )
    out, err = await process.communicate()
    return process.returncode, out.decode(), err.decode()


async def cli(*words):
    code, out, err = await tool(*words, "--json", "--cluster", FILE)
    return code, [json.loads(line) for line in out.splitlines() if line[:1] in "{["], err


async def status():
    _, rows, _ = await cli("status", "--timeout", 2)
    found = {n: row for n, row in rows[0]["replicas"] if row} if rows else {}
    R["status"].append(
        (
            now(),
            W.epoch,
            {n: (row["role"], row["hashes"], row["alarms"]) for n, row in found.items()},
        )
    )
    return found


def nft(*rules):
    text = (
        "flush ruleset\ntable inet p {\nchain o { type filter hook output priority 0;\n"
        + "".join(
            f"ct state new meta skgid {gid} ct mark set {gid}\n" for gid in range(60001, 60030)
        )
        + "}\nchain i { type filter hook input priority 0;\n"
        + "\n".join(rules)
        + "\n}\n}\n"
    )
    subprocess.run(["nft", "-f", "-"], input=text.encode(), check=True)


def drop(a, b, how=""):
    """Rules that lose what a sends to b, whoever dialled. With DATA, bare TCP acknowledgements pass."""
    return [
        f"ct mark {group(a)} tcp dport {port(b)} {how} drop",
        f"ct mark {group(b)} tcp sport {port(a)} {how} drop",
    ]


DATA = "meta length > 72"


async def weather():
    while W.loading:
        nodes, rules, began = (
            sorted({*VOTERS, *(n for n in PROCESSES if isinstance(n, int))}),
            [],
            now(),
        )
        if began < W.calm_from:
            side, share = rng.sample(nodes, rng.randint(1, 2)), rng.choice([0, 0, 0.15, 0.3, 0.5])
            pairs = [
                (a, b)
                for a in nodes
                for b in nodes
                if a != b and (chance(share) if share else (a in side) != (b in side))
            ]
            pairs += [
                pair
                for g in ("g1", "g2", "g3")
                for n in nodes
                for pair in ((g, n), (n, g))
                if chance(0.08)
            ]
            rules = [rule for a, b in pairs for rule in drop(a, b, rng.choice([DATA, ""]))]
        nft(*rules)
        await sleep(rng.uniform(0.2, 2))
        R["faults"] += [("weather", began, now())] * bool(rules)
        nft()
        await sleep(rng.uniform(0, 1))


async def healthy():
    began = now()
    W.calm_from = began + 7
    for _ in range(3):
        for node in VOTERS + ["g1", "g2", "g3"]:
            start(node)
        code, _, err = await cli("cluster", "wait", "--timeout", 20, "--at-most", 20)
        if not code:
            break
    W.calm_from = float("inf")
    R["recoveries"].append((began, now() - began, code, err))
    if code or now() - began > 8:
        note(f"  cluster wait: {code} after {now() - began:.1f} s {err[-300:]}")


def wipe(node):
    for name in (f"data-{node}", f"data-{node}.records"):
        shutil.rmtree(DIR / name, ignore_errors=True)


def rot(node):
    """Flips a byte in some files of a stopped replica's log, checkpoint and archive."""
    parts = [DIR / f"data-{node}" / it for it in ("log", "checkpoint", "archive")]
    for _ in range(rng.randint(1, 4)):
        files = [it for it in sorted(rng.choice(parts).glob("*")) if it.is_file()]
        if files and (data := bytearray((path := rng.choice(files)).read_bytes())):
            # The end of a file may be room that was set aside.
            data[at := rng.randrange(len(data.rstrip(b"\0")) or 1)] ^= 1 << rng.randrange(8)
            path.write_bytes(data)
            note(f"  damaged {path.relative_to(DIR)} at {at}")


def harm_calls(node, calls, harm):
    """Injects a fault into these system calls of a node, until the process that it gives is ended."""
    injection = "-e", f"trace={calls}", "-e", f"inject={calls}:{harm}"
    return subprocess.Popen(
        ["strace", "-qf", "-o", os.devnull, *injection, "-p", str(PROCESSES[node].pid)]
    )


async def end_harm(tracers, victims=()):
    """Kills the victims before their calls have returned. That can hang a tracer, which is then killed too."""
    [it.terminate() for it in tracers]
    stopping, end = spawn(stop(*victims)), now() + 5
    while any(it.poll() is None for it in tracers):
        [it.kill() for it in tracers if now() > end]
        await sleep(0.05)
    await stopping


async def roll():
    """Upgrades the next nodes, replicas first, or takes the last ones back. Once all are new, it activates."""
    nodes = rng.sample(VOTERS, len(VOTERS)) + ["g1", "g2", "g3"]
    if set(nodes) <= set(W.upgraded):
        code, _, err = await cli("cluster", "activate")
        W.is_activated = not code
        return note(f"  activate: {code} {err.strip()}")
    is_back = chance(0.2)
    for _ in range(2):
        old = [it for it in nodes if it not in W.upgraded]
        if is_back and W.upgraded:
            node = W.upgraded.pop()
        elif old:
            W.upgraded.append(node := old[0])
        else:
            break
        await stop(node, how=signal.SIGTERM)
        await healthy()
    note(f"  the new build runs on {W.upgraded}")


async def fault(kind):
    if args.overlap and kind in HARMFUL:
        await healthy()
    rows = await status()
    leader = next(
        (n for n, row in rows.items() if row["role"] == "leader" and n in VOTERS), VOTERS[0]
    )
    others = rng.sample([n for n in VOTERS if n != leader], len(VOTERS) - 1)
    order = [leader] + others if chance(0.7) else others + [leader]
    gateways, began, length = (
        rng.sample(["g1", "g2", "g3"], 3),
        now(),
        rng.choice([0.2, 0.5, 1, 2, 3, 5]),
    )
    both = lambda xs, ys: [rule for a in xs for b in ys for rule in drop(a, b) + drop(b, a)]
    note(f"{kind} {order} leader {leader} {gateways} {length} s")
    if kind in ("kill", "kill2", "wipe", "nomajority", "power"):
        victims = order[
            : dict(kill=1, kill2=2, wipe=rng.randint(1, 2), nomajority=3, power=5)[kind]
        ]
        await stop(*victims, *gateways[: rng.choice([0, 0, 1, 3])])
        down = now()
        for node in victims:
            if kind == "wipe" or kind == "power" and node in victims[:2] and chance(0.3):
                wipe(node)
            if kind == "power":
                [it.unlink(missing_ok=True) for it in WITNESSES[node]]
        await sleep(length + 2 * (kind == "nomajority"))
        if len(victims) > 2:
            R["outages"].append((down, now()))
    elif kind in ("freeze", "gwfreeze"):
        victims = order[: rng.randint(1, 3)] if kind == "freeze" else gateways[: rng.randint(1, 2)]
        signal_to(signal.SIGSTOP, *victims)
        await sleep(length)
        signal_to(signal.SIGCONT, *victims)
    elif kind in ("gwkill", "term"):
        await stop(
            *(
                [rng.choice([order[0], gateways[0]])]
                if kind == "term"
                else gateways[: rng.randint(1, 3)]
            ),
            how=signal.SIGTERM if kind == "term" else signal.SIGKILL,
        )
        await sleep(length / 2)
    elif kind in ("cut", "oneway", "partial", "gwcut", "flap"):
        for _ in range(rng.randint(4, 10) if kind == "flap" else 1):
            size, style = rng.randint(1, 2), rng.choice([DATA, DATA, ""])
            if kind == "cut":
                taken = rng.randint(0, 2)
                rules = both(
                    order[:size] + gateways[:taken],
                    order[size:] + gateways[taken:] * rng.randint(0, 1),
                )
            elif kind == "oneway":
                outward = chance(0.5)
                rules = [
                    rule
                    for a in order[:size]
                    for b in order[size:] + gateways[: rng.randint(0, 3)]
                    for rule in (drop(a, b, style) if outward else drop(b, a, style))
                ]
            elif kind == "gwcut":
                way = rng.choice(["in", "out", "both"])
                rules = [
                    rule
                    for n in order[: rng.randint(1, 5)]
                    for g in gateways[:size]
                    for rule in drop(n, g, style) * (way != "out")
                    + drop(g, n, style) * (way != "in")
                ]
            else:
                rules = [
                    rule
                    for a in VOTERS + gateways
                    for b in VOTERS + gateways
                    if a != b and chance(0.25)
                    for rule in drop(a, b, rng.choice([DATA, "", "numgen random mod 100 < 30"]))
                ]
            nft(*rules)
            await sleep(rng.uniform(0.1, 0.9) if kind == "flap" else length + 1)
        if chance(0.3):
            await stop(order[rng.randint(0, 1)])
        nft()
    elif kind == "longfreeze":
        victims = gateways[:1] + order[: rng.randint(0, 2)]
        signal_to(signal.SIGSTOP, *victims)
        await sleep(rng.choice([12, 35]))
        signal_to(signal.SIGCONT, *victims)
    elif kind in ("slowsync", "badsync", "slowread"):
        calls, harm = (
            ("pread64" if kind == "slowread" else "fsync,fdatasync"),
            "error=EIO" if kind == "badsync" else f"delay_enter={rng.choice([1, 3])}s",
        )
        victims = (
            others[:1]
            if kind == "slowread"
            else order[: rng.randint(1, 2 if kind == "badsync" else 3)]
        )
        tracers = [harm_calls(node, calls, harm) for node in victims]
        await sleep(length + 4)
        R["bad_syncs"] += [(node, PROCESSES[node].poll()) for node in victims if kind == "badsync"]
        await end_harm(tracers, victims[:2] * (kind == "slowsync" and chance(0.4)))
    elif kind == "hungmember":
        # Two voters' disks hang. Without a third voter, those that are left could commit nothing.
        tracers = [harm_calls(node, "fsync,fdatasync", "delay_enter=20s") for node in others[:2]]
        await sleep(1)
        code, _, err = await cli("cluster", "remove", others[2], "--timeout", 5)
        R["bad_changes"].append((others[2], code, err))
        note(f"  remove {others[2]}: {code} {err.strip()}")
        await end_harm(tracers)
    elif kind == "wipekill":
        await stop(*order[:2])
        [wipe(node) or start(node) for node in order[:2]]
        await sleep(rng.uniform(0.5, 3))
        await stop(order[2])
        await sleep(length + 3)
    elif kind == "olddisk":
        # Two folders go back to an earlier copy or are emptied, beside their records. Each is then offered the lead.
        await stop(*order[:2])
        for node in order[:2]:
            await asyncio.to_thread(shutil.copytree, DIR / f"data-{node}", DIR / f"data-{node}.old")
            start(node)
        await healthy()
        await sleep(length)
        await stop(*order[:2])
        for node in order[:2]:
            shutil.rmtree(DIR / f"data-{node}")
            (DIR / f"data-{node}.old").rename(DIR / f"data-{node}") if chance(
                0.6
            ) else shutil.rmtree(DIR / f"data-{node}.old")
            start(node)
        for node in order[:2] * 3:
            await cli("cluster", "hand-over", node, "--timeout", 1)
        await stop(order[2])
    elif kind == "latepower":
        # Two fall behind, and then all lose power. Up to two of the others lose their disks.
        await stop(*order[3:])
        await sleep(length + 1)
        await stop(*order[:3])
        [wipe(node) for node in order[: rng.randint(0, 2)]]
        [it.unlink(missing_ok=True) for node in order for it in WITNESSES[node]]
        for node in rng.sample(order, len(order)):
            start(node)
            await sleep(rng.uniform(0, 0.5))
    elif kind == "rot":
        await stop(*(victims := order[: rng.randint(1, 2)]))
        for node in victims:
            rot(node)
    elif kind == "burst":
        # One maker floods a book, a taker sweeps it, and the rest is cancelled at once, while the leader dies.
        maker, taker, mark, first = W.accounts[2], W.accounts[0], W.marks[1], int(now()) * 10**6
        for at in range(6):
            maker.client.request(
                *(
                    place(
                        first + at * 1000 + k,
                        1,
                        "sell",
                        mark + 5 + k % 7,
                        1,
                        tag=first + at * 1000 + k,
                    )
                    for k in range(1000)
                )
            )
        await sleep(0.5)
        taker.client.request(
            *(place(first + k, 1, "buy", mark + 50, 900, "immediate_or_cancel") for k in range(3))
        )
        maker.client.request({"cancel_all": dict(market=1)})
        await sleep(rng.uniform(0, 0.15))
        await stop(leader)
    elif kind == "crowd":
        # So many takers are made smaller that the close matches them in several parts.
        maker, mark, first = W.accounts[2], W.marks[2], int(now()) * 10**6 + 10**5
        await maker.client.request(
            *(place(first + k, 2, "sell", mark + 20 + k % 5, 2) for k in range(600))
        )
        names = range(first, first + 300)
        for ops in (
            [place(name, 2, "buy", mark + 30, 3) for name in names],
            [{"replace": dict(order={"id": name}, price=mark + 30, lots=1)} for name in names][
                ::-1
            ],
        ):
            for it in W.accounts[0], W.accounts[1], *W.accounts[3:6]:
                it.client.request(*ops)
        await sleep(rng.uniform(0.05, 0.25))
        await stop(leader)
        for it in W.accounts[:6]:
            it.client.request({"cancel_all": dict(market=2)})
    elif kind == "clique":
        # Three voters and all gateways keep their links. Any other link may fail, in either direction.
        sound, share, styles = (
            set(rng.sample(VOTERS, 3)),
            rng.choice([0.3, 0.5, 0.7]),
            rng.choice([[DATA], [""], [DATA, ""]]),
        )
        lost = [
            (a, b, rng.choice(styles))
            for a in VOTERS
            for b in VOTERS
            if a != b and not {a, b} <= sound and chance(share)
        ]
        nft(*(rule for it in lost for rule in drop(*it)))
        await sleep(7)
        R["cliques"].append(
            (began, now(), leader, sound, [f"{a}>{b}{'d' * bool(how)}" for a, b, how in lost])
        )
        nft()
    elif kind == "roll" and not W.is_activated:
        await roll()
    elif kind == "handover":
        await cli("cluster", "hand-over", others[0])
    elif kind == "limp":
        # The leader runs only part of the time, until it makes way.
        async def limp(pause):
            try:
                while True:
                    signal_to(signal.SIGSTOP, leader)
                    await sleep(pause)
                    signal_to(signal.SIGCONT, leader)
                    await sleep(0.02)
            finally:
                signal_to(signal.SIGCONT, leader)

        limping = spawn(limp(pause := rng.choice([0.05, 0.1, 0.15])))
        leaders = set()
        while not leaders - {leader} and now() < began + 20:
            leaders = {n for n, row in (await status()).items() if row["role"] == "leader"}
        limping.cancel()
        note(f"  after {now() - began:.1f} s with pauses of {pause} s, {leaders} led")
    elif kind == "handovers":
        # Several operators name different heirs at once, and one of those may die meanwhile.
        async def hand_over(heir):
            await sleep(rng.uniform(0, 0.3))
            await cli(
                "cluster", "hand-over", heir, "--timeout", 3, "--gateway", rng.choice(GATEWAYS)
            )

        running = asyncio.gather(*(hand_over(rng.choice(order)) for _ in range(8)))
        if chance(0.4):
            await sleep(rng.uniform(0.1, 0.5))
            await stop(others[0])
        await running
    elif kind in ("sealkill", "moneykill"):
        # Long calls stretch a boundary's trial. Its leader ends between the close and the seal, while requests pour in.
        def pour():
            for it in rng.sample(W.accounts, 3):
                it.next_id += 1
                side = rng.choice(["buy", "sell"])
                held = place(
                    it.next_id,
                    0,
                    side,
                    W.marks[0] + (80 if side == "buy" else -80),
                    1,
                    "immediate_or_cancel",
                )
                it.client.request(
                    *[held] * chance(0.7),
                    *(
                        [{"call": it.some_probe()}]
                        if kind == "sealkill"
                        else [it.some_movement(True) for _ in range(3)]
                    ),
                )

        for phase in 5, 9, 5, 9:
            while max(W.seen.values(), default=0) // 2 % 10 != phase and now() < began + 5:
                await sleep(0.003)
            for it in W.accounts[:6] * (phase == 5):
                it.client.request({"call": it.some_probe(spin=150_000)})
        victim, end = rng.choice(W.accounts[3:]), now() + rng.uniform(0.06, 0.18)
        if kind == "moneykill":
            spawn(restrict(victim.id, "frozen", rng.uniform(0, 0.2)))
        while now() < end:
            pour()
            await sleep(0.012)
        if chance(0.55):
            await stop(leader, *others[: chance(0.3)], *gateways[: chance(0.3)])
            [pour() for _ in range(3)]
        elif chance(0.5):
            # One follower may still hear how far the trial has got.
            nft(*both([leader], others[chance(0.5) :]))
            [pour() for _ in range(3)]
            await sleep(length + 0.3)
            nft()
        else:
            signal_to(signal.SIGSTOP, leader)
            [pour() for _ in range(3)]
            await sleep(length + 0.3)
            signal_to(signal.SIGCONT, leader)
    elif kind in ("clock", "clockall"):
        victims, ahead = (
            order[:2] + gateways[:1] if kind == "clock" else VOTERS,
            rng.choice([-3600, -5, 3, 20, 3600] if kind == "clock" else [4, 9, 25]),
        )
        note(f"  clocks of {victims} are {ahead} s ahead")
        [set_clock(node, ahead) for node in victims]
        await sleep(length + 2)
        [set_clock(node) for node in victims]
        await sleep(1.5 if kind == "clock" else 4)
        R["wrong_time"] += [(began, now())] * (kind == "clockall")
    elif kind == "member" and W.spare:
        new, old = W.spare.pop(0), others[0]
        start(new)
        for words in (("add-observer", new), ("remove", old), ("promote", new)):
            if chance(0.3):
                await stop(others[1])
                start(others[1])
            for _ in range(100):
                W.calm_from = min(W.calm_from, began + 15)
                code, _, err = await cli("cluster", *words)
                if not code or "already" in err or "not a member" in err:
                    break
                if "leader" in err and words[0] == "remove":
                    await cli("cluster", "hand-over", others[2])
                await sleep(0.5)
            note(f"  {words}: {code} {err.strip()}")
        await stop(old)
        VOTERS[VOTERS.index(old)] = new
    elif kind == "restore" and W.epoch < 2:
        code, out, err = await tool(
            "backup",
            "--data",
            DIR / f"data-{others[0]}",
            "--to",
            backup := DIR / f"backup-{W.epoch}",
        )
        note(f"  backup: {code} {out} {err}")
        if code:
            return shutil.rmtree(backup, ignore_errors=True)
        boundary = int(re.search(r"backed up boundary (\d+)", out)[1])
        # The check takes a restore to keep its boundary's slow block, so it needs one that has it.
        boundary -= "but for its calls" in out
        await sleep(length + rng.choice([0, 12]))
        await stop(*VOTERS, *gateways[: rng.choice([0, 1, 3])])
        await sleep(2.5)
        R["restores"].append((now(), boundary * 20 + 1))
        W.epoch += 1
        W.seen.clear()
        for node in VOTERS:
            (DIR / f"data-{node}").rename(old := DIR / f"data-{node}.old")
            done = await tool(
                "restore",
                "--cluster",
                FILE,
                "--id",
                node,
                "--from",
                backup,
                "--data",
                DIR / f"data-{node}",
                "--boundary",
                boundary,
                "--abandoned",
                old,
            )
            assert not done[0], done
            shutil.rmtree(old)
        spawn(reopen())
    R["faults"].append((kind, began, now()))
    if kind in HARMFUL or not chance(args.overlap):
        return await healthy()
    for node in VOTERS + ["g1", "g2", "g3"]:
        start(node)


# Native clients


class Client:
    """Reconnects, resends and resumes, and records all that it is told."""

    count = 0

    def __init__(self, account, secret, streams=(), own=True, hear=None):
        self.account, self.key, self.hear, self.own = (
            account,
            Ed25519PrivateKey.from_private_bytes(secret),
            hear,
            own,
        )
        self.cursors, self.kept = (
            {it: 0 for it in streams} | ({("account", account): 0} if own else {}),
            collections.defaultdict(list),
        )
        self.writer, self.seen, self.history, self.queries, self.asked, self.gateway, self.epoch = (
            None,
            0,
            0,
            {},
            0,
            1,
            W.epoch,
        )
        self.seen_at, self.lease = None, None
        self.renew()
        self.task = spawn(self.run())

    def renew(self):
        Client.count += 1
        self.name, self.pending, self.seq, self.has_crossed = Client.count, {}, 0, False
        self.session = int((time.time() + OFFSET) * 1000) << 20 | Client.count

    def send(self, message):
        if self.writer:
            self.writer.write(frame(message))

    def follow(self, stream):
        self.cursors[stream] = 0
        self.send({"Subscribe": dict(stream=dict([stream]), after=0)})

    def request(self, *ops, expires=None):
        future = asyncio.get_running_loop().create_future()
        if not self.writer or len(self.pending) > 200:
            future.set_result(None)
            return future
        self.seq += 1
        entry = dict(
            account=self.account,
            session=self.session,
            seq=self.seq,
            ops=ops,
            expires=expires,
            sent=now(),
            told=[],
            gateway=self.gateway,
            epoch=self.epoch,
            resends=0,
        )
        R["requests"].append(entry)
        self.pending[self.seq] = entry, future
        self.send({"Request": dict(seq=self.seq, resend=False, expires=expires, ops=ops)})
        return future

    async def must(self, *ops):
        while not (events := await self.request(*ops)):
            await sleep(0.2)
        return events

    async def query(self, query, keep=True):
        if not self.writer:
            return None
        self.asked += 1
        self.queries[self.asked], floor, sent = (
            (future := asyncio.get_running_loop().create_future()),
            self.seen,
            now(),
        )
        self.send({"Query": dict(id=self.asked, at_least=id_of(0), query=query)})
        result = await future
        if result and keep:
            asker = dict(floor=floor, epoch=self.epoch, gateway=self.gateway)
            record("queries", sent, query=query, result=result, **asker)
        return tag(result["Ok"][1])[1] if result and "Ok" in result else None

    def settle(self, seq, *told, result=None, final=True):
        if seq in self.pending:
            self.pending[seq][0]["told"].append((now(), self.gateway, *told))
            if final and not (future := self.pending.pop(seq)[1]).done():
                future.set_result(result)

    def item(self, stream, number, head, raw):
        R["items"].append(
            (
                self.name,
                self.epoch,
                stream,
                self.cursors[stream],
                number,
                block_of(head),
                head["time"],
                raw,
                now(),
            )
        )
        self.cursors[stream] = number
        self.kept[stream].append((block_of(head), number))

    def see(self, head):
        if block_of(head) > self.seen:
            self.seen, self.seen_at = block_of(head), head["time"]

    def take_back(self):
        """Goes back to what the restores kept, in a new session."""
        fork = min(block for _, block in R["restores"][self.epoch :])
        for stream in self.cursors:
            self.kept[stream] = [it for it in self.kept[stream] if it[0] <= fork]
            self.cursors[stream] = self.kept[stream][-1][1] if self.kept[stream] else 0
        for seq in list(self.pending):
            self.settle(seq, "abandoned")
        self.seen, self.seen_at, self.history, self.epoch = 0, None, 0, W.epoch
        self.renew()

    async def run(self):
        while True:
            self.gateway, writer = rng.choice(GATEWAYS), None
            try:
                reader, writer = await asyncio.wait_for(
                    asyncio.open_connection("127.0.0.1", BASE + 20 + self.gateway), 1
                )
                await self.talk(reader, writer)
            except (TimeoutError, OSError, asyncio.IncompleteReadError):
                pass
            finally:
                R["hangups"] += [
                    (self.account, self.session, self.seq, now(), self.gateway)
                ] * bool(self.lease and self.writer)
                self.writer = None
                writer and writer.transport.abort()
                [it.done() or it.set_result(None) for it in self.queries.values()]
                self.queries = {}
            await sleep(rng.uniform(0, 0.5 if self.lease else 0.2))

    async def talk(self, reader, writer):
        patience, leave, data, at, head = (
            rng.choice([1, 2, 8]),
            now() + rng.expovariate(1 / (10 if self.lease else 30)),
            b"",
            0,
            None,
        )
        while not (W.loading and now() > leave):
            if len(data) - at < 4 or len(data) - at < 4 + (
                size := struct.unpack_from("<I", data, at)[0]
            ):
                async with asyncio.timeout(patience):
                    more = await reader.read(1 << 18)
                if not more:
                    return
                data, at = data[at:] + more, 0
                continue
            raw, at = data[at + 4 : at + 4 + size], at + 4 + size
            kind, it = tag(decode("FromGateway", raw))
            if kind == "Item":
                what, item = tag(it)
                if what == "update":
                    self.item(
                        ("account", item["head"]["account"]), item["head"]["seq"], head, raw[1:]
                    )
                    it, kind = item, "Answered" if item["head"]["account"] == self.account else kind
                    self.hear and self.hear(item)
                    raw = raw[1:]
                else:
                    self.item(
                        ("trades" if what == "trade" else "book", item["market"]),
                        item["seq"],
                        head,
                        raw[1:],
                    )
            if kind == "Answered":
                if (answer := it["head"]["answer"]) and answer["id"]["session"] == self.session:
                    self.settle(
                        answer["id"]["seq"],
                        "ack",
                        block_of(head),
                        it["head"]["seq"],
                        raw[1:],
                        result=it["events"],
                    )
            elif kind == "Trades":
                terms = decode("Vec<(Ticks, Lots, Side)>", encode("u32", it["count"]) + it["terms"])
                for number, (price, lots, side) in enumerate(terms, it["first"]):
                    trade = dict(
                        market=it["market"], seq=number, price=price, lots=lots, taker_side=side
                    )
                    self.item(
                        ("trades", it["market"]),
                        number,
                        head,
                        encode("StreamItem", {"trade": trade}),
                    )
            elif kind in ("Block", "Closed"):
                head = it if kind == "Block" else head
                self.see(it)
                if self.epoch == W.epoch and block_of(it) > W.seen[self.gateway]:
                    W.time = (
                        (it["time"], now())
                        if block_of(it) > max(W.seen.values(), default=0)
                        else W.time
                    )
                    W.seen[self.gateway] = block_of(it)
                    R["blocks"].append(
                        (
                            self.epoch,
                            block_of(it),
                            it["time"],
                            it["count"],
                            now(),
                            time.time() + OFFSET,
                        )
                    )
            elif kind == "Reply":
                if "Ok" in it["result"]:
                    self.see(it["result"]["Ok"][0])
                (future := self.queries.pop(it["id"])).done() or future.set_result(it["result"])
            elif kind == "Refused":
                self.settle(it["seq"], "refused", it["why"])
                if (
                    it["why"] == "superseded" and self.has_crossed
                ):  # A session from before a restore runs nothing more.
                    for seq in list(self.pending):
                        self.settle(seq, "abandoned")
                    return self.renew()
            elif kind == "InDoubt":
                self.settle(it["seq"], "doubt", it["why"], final=it["why"] != "no_majority")
            elif kind == "Subscribed":
                R["subscribed"].append(
                    (
                        self.name,
                        self.epoch,
                        tag(it["stream"]),
                        self.cursors.get(tag(it["stream"])),
                        it["after"],
                    )
                )
                self.cursors[tag(it["stream"])] = it["after"]
            elif kind == "History":
                if it != self.history and self.epoch != W.epoch:
                    R["kept_on"].append((self.name, self.epoch, self.seen))
                    self.epoch = W.epoch
                self.history, self.has_crossed = it, self.has_crossed or it != self.history
            elif kind == "Hello":
                if self.history:
                    writer.write(frame({"History": self.history}))
                updates = (
                    {"After": self.cursors["account", self.account]} if self.own else "AnswersOnly"
                )
                writer.write(
                    frame(
                        logon(
                            it["challenge"],
                            self.account,
                            self.key.public_key().public_bytes_raw(),
                            self.key.sign,
                            self.session,
                            updates,
                            id_of(self.seen),
                            self.seen_at,
                        )
                    )
                )
            elif kind == "Welcome":
                self.writer = writer
                self.send({"WatchBlocks": True})
                for seq, (entry, _) in self.pending.items():
                    entry["resends"] += 1
                    entry.setdefault("resent", now())
                    self.send(
                        {
                            "Request": dict(
                                seq=seq, resend=True, expires=entry["expires"], ops=entry["ops"]
                            )
                        }
                    )
                for stream, cursor in self.cursors.items():
                    if not (self.own and stream == ("account", self.account)):
                        self.send({"Subscribe": dict(stream=dict([stream]), after=cursor)})
            elif kind in ("Bye", "Ended"):
                R["byes"].append((now(), self.name, self.epoch, self.gateway, self.seen, kind, it))
                if "Abandoned" in str(it) and self.epoch != W.epoch:
                    self.take_back()
                elif "too_old" in str(it):
                    self.cursors.pop(
                        tag(it["stream"]) if kind == "Ended" else ("account", self.account), None
                    )
                    self.own &= kind == "Ended"
                return


# HTTP and WebSocket clients


async def post(gateway, path, body, patience=12):
    try:
        async with W.http.post(
            f"http://127.0.0.1:{BASE + 30 + gateway}{path}",
            json=body,
            timeout=aiohttp.ClientTimeout(patience),
        ) as reply:
            return (
                reply.status,
                json.loads(await reply.read() or "null"),
                reply.headers.get("kestrel-since"),
            )
    except aiohttp.ClientConnectorError:
        return "unsent", None, None
    except (TimeoutError, aiohttp.ClientError):
        return "lost", None, None


def call(program, command, spend=0):
    return dict(
        target={"program": program},
        input=command + struct.pack("<I?", rng.choice([0, 0, 2000]), chance(0.05)),
        gas_limit=3_000_000,
        late_gas_limit=2_000_000,
        grant=dict(spend=spend, trade=False),
    )


wide = lambda number: number.to_bytes(16, "little", signed=True)
sized = lambda data: struct.pack("<I", len(data)) + data
host = lambda op, head=b"", tail=b"": struct.pack("<BI", 0, op) + sized(head) + sized(tail)
script = lambda steps: struct.pack("<I", len(steps)) + b"".join(steps)
PROBE = Path("crates/programs/examples/wasm/probe.wasm").resolve()


def link(**more):
    """A script for the probe. It tells its number, its context, the numbers of the last call and of its boundary's last, a book and its code."""
    R["links"].append(entry := dict(number=len(R["links"]) + 1, **more))
    name = struct.pack("<Q", entry["number"])
    return entry, [
        host(4, tail=name),
        host(0),
        host(6, b"c"),
        host(7, b"c"),
        host(8, b"c", name),
        host(11, struct.pack("<HH", 0, 8)),
        host(31, struct.pack("<I", W.programs["probe"])),
    ]


async def reopen():
    """Lifts what a restore holds, and the restrictions that it has carried over."""
    await sleep(6)
    await W.operator.must(
        {"admin": {"hold_withdrawals": dict(held=False)}},
        {"admin": {"pause_program": dict(program=W.programs["vault"], paused=False)}},
        *({"admin": {"set_status": dict(market=market, status="open")}} for market in (1, 3, 4)),
        *(
            {"admin": {"set_account_status": dict(account=it.id, status="active")}}
            for it in W.accounts + W.subs
        ),
    )


async def restrict(account, status, after=0):
    await sleep(after)
    await W.operator.must({"admin": {"set_account_status": dict(account=account, status=status)}})
    await sleep(rng.uniform(0.05, 3))
    await W.operator.must({"admin": {"set_account_status": dict(account=account, status="active")}})


class Account:
    def __init__(self, role):
        self.role, self.secret, self.wallet = (
            role,
            rng.randbytes(32),
            coincurve.PrivateKey(rng.randbytes(32)),
        )
        self.address = "0x" + keccak(self.wallet.public_key.format(False)[1:])[12:].hex()
        self.live, self.ended, self.positions, self.calls, self.references = (
            {},
            [],
            collections.Counter(),
            [],
            [],
        )
        self.nonce, self.next_id, self.doubts, self.sent, self.sub = 0, 100, 0, [], None

    def hear(self, update):
        for kind, it in map(tag, update["events"]):
            if kind == "placed":
                self.live[it["order"]["client_id"]] = it
            elif kind == "filled":
                self.positions[it["market"]] = it["position"]
            elif kind == "queued":
                self.calls.append(it["call"])
            elif kind == "receipt" and it["program"] == W.programs.get("probe") and it["events"]:
                boundary, clock = struct.unpack_from("<QQ", it["outcome"]["Ok"], 36)
                W.clock = clock - boundary * 1000
            if kind in ("cancelled", "removed") or kind == "filled" and not it["lots_left"]:
                self.ended += filter(None, [self.live.pop(it["client_id"], None)])

    def some_gateway(self):
        """Gateways that take only their clients' parts would soon take all, if each account used them all."""
        return (
            self.client.gateway
            if "share-from" in args.gateway_flags and chance(0.995)
            else rng.choice(GATEWAYS)
        )

    def some_order(self, whole=False):
        """Market, side, price, lots, time in force, reduce-only and trigger."""
        market = 0 if chance(0.5) else rng.randrange(len(W.marks))
        mark, side, held = W.marks[market], rng.choice(["buy", "sell"]), self.positions[market]
        sign, lots = 1 if side == "buy" else -1, rng.choice([1, 2, 3, 5, 10, 20, 50])
        if self.role == "maker":
            return (
                market,
                side,
                mark - sign * rng.randint(-6, 90),
                lots,
                rng.choice(["post_only", "good_till_cancel"]),
                False,
                None,
            )
        if (
            self.role == "gambler" and self.id % 2 and chance(0.9)
        ):  # Some bet all on one way, without exits.
            market, sign = (
                self.id % 4 + (self.id > 10),
                1 if (self.id + int(now()) // 40) % 4 < 2 else -1,
            )
            return (
                market % 4,
                "buy" if sign > 0 else "sell",
                W.marks[market % 4] + sign * 80,
                lots,
                "immediate_or_cancel",
                False,
                None,
            )
        if held and chance(0.35):
            side, sign = ("sell", -1) if held > 0 else ("buy", 1)
            away = rng.randint(5, 250)
            trigger = rng.choice(
                [None, {"stop": mark + sign * away}, {"take_profit": mark - sign * away}]
            )
            return (
                market,
                side,
                mark + sign * rng.choice([-60, 40, 500]),
                rng.choice([abs(held), lots] + [2**36 - 1] * bool(trigger and whole)),
                rng.choice(["good_till_cancel", "immediate_or_cancel"]),
                True,
                trigger,
            )
        trigger = {"stop": mark + sign * rng.randint(5, 200)} if chance(0.08) else None
        return (
            market,
            side,
            mark + sign * rng.choice([-30, 10, 30, 80, 80, 300, mark // 2]),
            lots * rng.choice([1, 1, 4]),
            rng.choice(
                ["good_till_cancel", "immediate_or_cancel", "immediate_or_cancel", "fill_or_kill"]
            ),
            False,
            trigger,
        )

    def some_call(self):
        vault, lender, liquidator = (W.programs[it] for it in ("vault", "lender", "liquidator"))
        amount, dice = rng.randint(1, 200) * U, rng.random()
        if self is W.accounts[0]:
            orders = [
                struct.pack(
                    "<QH?QI?",
                    rng.getrandbits(40),
                    0,
                    sell := chance(0.5),
                    rng.randint(1, 5),
                    W.marks[0] + rng.randint(-20, 60) * (1 if sell else -1),
                    chance(0.5),
                )
                for _ in range(rng.choice([1, 5, 20]))
            ]
            return call(
                vault,
                b"\x08\0\0"
                if dice < 0.3
                else b"\x07" + struct.pack("<I", len(orders)) + b"".join(orders),
            )
        return rng.choice(
            [
                call(vault, b"\0" + wide(amount) + wide(0), amount),
                call(vault, b"\1" + wide(amount * rng.choice([1, 1000])) + wide(0)),
                call(
                    vault,
                    b"\x0a" + struct.pack("<I", lender) + wide(amount * rng.choice([1, 1000])),
                ),
                call(lender, b"\0" + wide(amount), amount),
                call(lender, b"\1" + wide(amount * rng.choice([1, 1000]))),
                call(lender, b"\2" + wide(amount // 10)),
                call(lender, b"\3", 1000 * U),
                call(lender, b"\6" + struct.pack("<I", rng.choice(W.accounts).id)),
            ]
            + [call(liquidator, b"\0" + struct.pack("<I", rng.choice(W.accounts[6:]).id))] * 4
        )

    def some_probe(self, spin=0):
        (entry, steps), spend = link(sender=self.id), 0
        if chance(0.3):
            entry["pay"] = to, spend = rng.choice(W.accounts).id, rng.randint(1, 9 * U)
            steps += [
                host(op, wide(spend) + struct.pack("<I12x", account))
                for op, account in ((15, self.id), (16, to))
            ]
        if chance(0.4):
            # Some names are used again, so that wake-ups are replaced and cancelled.
            (later, its_steps), at = (
                link(sender=W.programs["probe"]),
                W.clock + max(W.seen.values(), default=0) // 2 * 100 + rng.randint(-1000, 9000),
            )
            name, gas = (
                rng.choice([later["number"] + 10, rng.randrange(6)]),
                0 if chance(0.1) else 900_000,
            )
            entry["wake"] = name, max(at, 0), gas and later["number"]
            steps.append(
                host(32, struct.pack("<QQII", name, max(at, 0), gas, gas), script(its_steps))
            )
        if spin:  # It follows an answer that no plan foresees.
            steps += [host(21, struct.pack("<II", self.id, 0)), struct.pack("<BI", 1, spin)]
        return dict(
            target={"program": W.programs["probe"]},
            input=script(steps + [b"\4"] * chance(0.1)),
            gas_limit=10_000_000 if spin else 900_000,
            late_gas_limit=10_000_000 if spin else 900_000,
            grant=dict(spend=spend, trade=False),
        )

    def some_job(self):
        """A lasting grant to the TWAP with a job that may want more, or its revocation."""
        twap, market, lots = W.programs["twap"], rng.randrange(2), rng.randint(4, 30)
        grant = dict(
            until=venue_time() + rng.randint(1500, 12000),
            spend=0,
            band=rng.choice([2000, 10000]),
            markets=[dict(market=market, buy=lots, sell=lots // 2)],
        )
        job = dict(
            target={"program": twap},
            input=struct.pack(
                "<BHqIQB", 0, market, rng.choice([lots, -lots]), rng.randint(2, 6), 1000, 0
            ),
            gas_limit=3_000_000,
            late_gas_limit=2_000_000,
            grant=dict(spend=U, trade=False),
        )
        return (
            [{"grant": dict(program=twap, grant=None)}]
            if chance(0.25)
            else [{"grant": dict(program=twap, grant=grant)}, {"call": job}]
        )

    def some_movement(self, is_new=False):
        if is_new or not self.references or chance(0.7):
            amount = rng.randint(1, 40) * U
            funds = [
                {"request_withdrawal": dict(amount=amount, destination=f"iban-{self.id}")}
                if W.two_step != chance(0.1)
                else {"withdraw": amount},
                {
                    "transfer": dict(
                        to=rng.choice(W.accounts + W.subs).id,
                        amount=amount * rng.choice([1, 1, 10]),
                    )
                },
            ]
            funds += (
                [
                    {
                        "sub_account_transfer": dict(
                            sub_account=self.sub.id, amount=amount * rng.choice([-5, 8])
                        )
                    }
                ]
                if self.sub
                else []
            )
            self.references.append(
                dict(reference=f"w-{len(self.references)}", funds=rng.choice(funds))
            )
        movement = self.references[-1] if is_new else rng.choice(self.references[-3:])
        return {"move": movement if chance(0.95) else movement | dict(funds={"withdraw": 11})}

    def some_bracket(self):
        """The terms of an entry and its exits."""
        market, sign, lots = rng.choice([0, 0, 1, 2]), rng.choice([1, -1]), rng.choice([2, 5, 20])
        mark, (side, other) = W.marks[market], ["buy", "sell"][::sign]
        exits = [
            (
                market,
                other,
                level - sign * rng.choice([0, 0, 300]),
                lots,
                rng.choice(["good_till_cancel", "immediate_or_cancel"]),
                True,
                {kind: level},
            )
            for kind, level in (
                ("stop", mark - sign * rng.randint(5, 90)),
                ("take_profit", mark + sign * rng.randint(-20, 90)),
            )
        ]
        return [
            (
                market,
                side,
                mark + sign * rng.choice([-25, -5, 15, 80]),
                lots,
                rng.choice(["good_till_cancel", "good_till_cancel", "immediate_or_cancel"]),
                False,
                None,
            ),
            *rng.sample(exits, rng.choice([1, 2, 2])),
        ]

    def some_ops(self):
        dice, market = rng.random(), rng.randrange(len(W.marks))
        if chance(0.04) and self.role != "maker":
            orders = [
                place(self.next_id + at, *terms, None, trigger)
                for at, (*terms, trigger) in enumerate(self.some_bracket(), 1)
            ]
            entry, *exits = (it["place"]["order"] for it in orders)
            self.next_id += 3
            return [
                {
                    "bracket": dict(
                        market=entry["market"],
                        side=entry["side"],
                        entry=entry["client_id"],
                        exit=exits[0]["client_id"],
                        other_exit=exits[1]["client_id"] if exits[1:] else None,
                    )
                },
                *orders,
            ]
        if chance(0.02) and self.role == "maker":
            bids, asks = (
                [
                    dict(
                        price=W.marks[market] // 10 * 10 + sign * 10 * at,
                        lots=rng.choice([5, 5, 9]),
                    )
                    for at in range(1, rng.randint(1, 6))
                ]
                for sign in (-1, 1)
            )
            bids, asks = ([], []) if chance(0.15) else (bids, asks)
            return [
                {
                    "quote": dict(
                        market=market,
                        first_id=10**9 + 500 * (self.next_id * 8 + market),
                        bids=bids,
                        asks=asks,
                    )
                }
            ]
        if chance(0.01) and self.role == "taker":
            return self.some_job()
        if self.live and dice < (0.5 if len(self.live) > 40 else 0.25):
            old = self.live[rng.choice(list(self.live))]
            order, extras = old["order"], old["extras"] or dict(tag=None, trigger=None)
            name = (
                {"tag": extras["tag"]}
                if extras["tag"] and chance(0.5)
                else {"id": order["client_id"]}
            )
            new = dict(
                price=order["price"] + rng.choice([0, 0, -7, 7, 25]),
                lots=rng.choice([1, 2, min(order["lots"], 999), 12]),
            )
            again = [{"cancel": name}, {"place": dict(order=order | new, extras=old["extras"])}]
            self.next_id += 1
            moved = dict(
                tag=rng.getrandbits(128),
                trigger=extras["trigger"]
                and {kind: level + rng.randint(-9, 9) for kind, level in extras["trigger"].items()},
            )
            return rng.choice(
                [[{"cancel": name}]] * 3
                + [
                    [{"replace": dict(order=name, **new)}],
                    [
                        {
                            "supersede": dict(
                                name=name,
                                order=order | new | dict(client_id=self.next_id),
                                extras=moved,
                            )
                        }
                    ],
                    [{"modify": dict(name=name, order=order | new, extras=extras)}],
                ]
                + [again] * args.reuse
            )
        if dice < 0.87:
            self.next_id += 1
            *terms, trigger = self.some_order(whole=True)
            # Some are cancelled or replaced while they may still be held.
            regret = rng.choice(
                [
                    {"cancel": {"id": self.next_id}},
                    {
                        "replace": dict(
                            order={"id": self.next_id}, price=terms[2] + rng.choice([0, 9]), lots=3
                        )
                    },
                ]
            )
            return [
                place(self.next_id, *terms, rng.getrandbits(128) if chance(0.3) else None, trigger)
            ] + [regret] * chance(0.04)
        if dice < 0.915:
            return [self.some_movement()]
        if dice < 0.96:
            expiry = [
                {
                    "expire_call": dict(
                        call=None, at=rng.choice([0, venue_time() + rng.randint(0, 2500)])
                    )
                }
            ] * chance(0.4)
            return [{"call": self.some_probe() if chance(0.4) else self.some_call()}] + expiry
        return [
            rng.choice(
                [
                    {"cancel_all": dict(market=rng.choice([None, market, market]))},
                    {
                        "set_dead_man": dict(
                            at=rng.choice([None, venue_time() + rng.randint(100, 8000)])
                        )
                    },
                    {
                        "set_leverage": dict(
                            market=market,
                            leverage=rng.choice([5, 10, 20, 20]),
                            mode=rng.choice(["cross", self.mode]),
                        )
                    },
                    {"set_leverage": dict(market=market, leverage=20, mode=self.mode)},
                    {"adjust_isolated": dict(market=market, amount=rng.randint(-60, 90) * U)},
                    {"withdraw": rng.randint(1, 30 * U)},
                ]
            )
        ]

    async def trade_natively(self, client):
        rate = dict(maker=14, taker=4, gambler=3)[self.role] * args.rate
        while W.loading:
            await sleep(rng.expovariate(rate * W.pace))
            ops = [
                op
                for _ in range(rng.choice([1, 1, 1, 2, 6, 1 + 80 * chance(0.05)]))
                for op in self.some_ops()
            ]
            client.request(
                *ops, expires=venue_time() + rng.choice([60, 500, 2000]) if chance(0.3) else None
            )

    async def think_twice(self):
        """Sends a taker, and shrinks it while it may still be held. Other orders come between the two."""
        while W.loading:
            await sleep(rng.expovariate(0.7 * args.rate * W.pace))
            market, side = rng.choice([0, 0, 0, 1, 2]), rng.choice(["buy", "sell"])
            sign, other = (1, "sell") if side == "buy" else (-1, "buy")
            price, lots = W.marks[market] + sign * rng.choice([10, 30, 80]), rng.choice([3, 8, 30])
            self.next_id = (name := self.next_id + 1) + 3
            tif, label = rng.choice(["good_till_cancel"] * 5 + ["post_only"]), rng.getrandbits(128)
            ops = [place(name, market, side, price, lots, tif, chance(0.1), label)]
            away = W.marks[market] - sign * rng.choice([-200, 80])
            between = [
                place(name + 1, market, other, away, lots, "good_till_cancel", True),
                place(name + 2, market, side, price, 2, "immediate_or_cancel"),
                place(name + 3, market, other, away, 4, "immediate_or_cancel"),
            ]
            ops += rng.sample(between, rng.randint(0, 3))
            for _ in range(rng.choice([1, 1, 2, 3])):
                if chance(0.5):
                    self.client.request(*ops)
                    ops = []
                    await sleep(rng.uniform(0, 0.03))
                lots = max(1, lots - rng.choice([0, 1, 2, 2, 2, -1]))
                named = rng.choice([{"id": name}, {"tag": label}])
                ops.append({"replace": dict(order=named, price=price, lots=lots)})
            self.client.request(*ops, *self.some_ops() * chance(0.3))

    async def shrink_an_exit(self):
        """Places an exit behind an entry that will be rejected in its turn, and shrinks it at once."""
        while W.loading:
            await sleep(rng.expovariate(0.2 * args.rate * W.pace))
            market = rng.choice([0, 0, 1])
            sign = 1 if self.positions[market] > 0 else -1
            (side, other), mark = ["buy", "sell"][::sign], W.marks[market]
            self.next_id = (name := self.next_id + 1) + 1
            self.client.request(
                place(name, market, side, mark - sign * 300, 5, "fill_or_kill"),
                place(name + 1, market, other, mark + sign * 400, 2, "good_till_cancel", True),
                {"replace": dict(order={"id": name + 1}, price=mark + sign * 400, lots=1)},
            )

    async def keep_lease(self, client, markets):
        """Renews it four times in its span, but hangs now and then."""
        client.lease = dict(within=rng.choice([600, 1500, 4000]), markets=markets)
        while W.loading:
            client.request({"cancel_on_disconnect": client.lease})
            await sleep(client.lease["within"] / 1000 * (1.3 if chance(0.04) else 0.25))

    def some_action(self):
        def wire(market, side, price, lots, tif, reduce_only, trigger, cloid):
            level = trigger and (
                f"{tag(trigger)[1] / 100:.2f}",
                "sl" if "stop" in trigger else "tp",
                tif == "immediate_or_cancel",
            )
            words = dict(post_only="Alo", good_till_cancel="Gtc").get(tif, "Ioc")
            return venue.wire(
                market, side == "buy", lots, f"{price / 100:.2f}", words, reduce_only, level, cloid
            )

        dice, market = rng.random(), rng.randrange(len(W.marks))
        if self.live and dice < 0.35:
            old = self.live[rng.choice(list(self.live))]
            it, extras = old["order"], old["extras"] or dict(tag=None, trigger=None)
            change = dict(
                oid=it["client_id"],
                order=wire(
                    it["market"],
                    it["side"],
                    it["price"] + rng.choice([0, -9, 9]),
                    rng.randint(1, 9),
                    it["tif"],
                    it["reduce_only"],
                    extras["trigger"],
                    extras["tag"],
                ),
            )
            return rng.choice(
                [
                    dict(type="cancel", cancels=[dict(a=it["market"], o=it["client_id"])]),
                    dict(type="modify", **change),
                    dict(
                        type="cancelByCloid",
                        cancels=[dict(asset=it["market"], cloid=f"0x{extras['tag'] or 1:032x}")],
                    ),
                    dict(type="batchModify", modifies=[change]),
                ]
            )
        if dice < 0.42:
            return venue.batch(*[wire(*it, None) for it in self.some_bracket()]) | dict(
                grouping="normalTpsl"
            )
        if dice < 0.5:
            return rng.choice(
                [
                    dict(type="usdSend", destination=rng.choice(W.accounts).own_address),
                    dict(type="withdraw3", destination=self.address),
                ]
            ) | dict(amount=str(rng.randint(1, 30)))
        if dice < 0.9:
            return venue.batch(
                *[
                    wire(*self.some_order(), rng.getrandbits(128) if chance(0.6) else None)
                    for _ in range(rng.choice([1, 1, 3]))
                ]
            )
        it = self.some_probe() if chance(0.4) else self.some_call()
        return rng.choice(
            [
                dict(type="scheduleCancel", time=venue_time() + 6000),
                dict(type="noop"),
                dict(
                    type="updateLeverage",
                    asset=market,
                    isCross=chance(0.5) or self.mode == "cross",
                    leverage=rng.choice([10, 20]),
                ),
                dict(
                    type="updateIsolatedMargin",
                    asset=market,
                    isBuy=True,
                    ntli=rng.randint(-20, 40) * U,
                ),
                dict(
                    type="kestrelCall",
                    program=it["target"]["program"],
                    input="0x" + it["input"].hex(),
                    gasLimit=it["gas_limit"],
                    lateGasLimit=it["late_gas_limit"],
                    spend=f"{it['grant']['spend'] / U:.6f}",
                ),
            ]
        )

    def sign(self, action):
        self.nonce = max(self.nonce + 1, int((time.time() + OFFSET) * 1000))
        expires = venue_time() + rng.choice([60, 1000, 3000]) if chance(0.2) else None
        bound = self.own_address if "destination" in action else None
        action = action | dict(time=self.nonce) if bound else action
        digest = keccak(
            msgpack.packb(action)
            + self.nonce.to_bytes(8, "big")
            + (b"\1" + bytes.fromhex(bound[2:]) if bound else b"\0")
            + (b"\0" + expires.to_bytes(8, "big") if expires else b"")
        )
        signature = self.wallet.sign_recoverable(
            keccak(b"\x19\x01" + venue.DOMAIN + keccak(venue.AGENT + keccak(b"b") + digest)),
            hasher=None,
        )
        return dict(
            action=action,
            nonce=self.nonce,
            expiresAfter=expires,
            vaultAddress=bound,
            signature=dict(
                r="0x" + signature[:32].hex(), s="0x" + signature[32:64].hex(), v=27 + signature[64]
            ),
        )

    async def attempt(self, entry, gateway):
        sent, epoch = now(), W.epoch
        code, answer, _ = await post(
            gateway, "/exchange", entry["body"], rng.choice([0.08, 2, 12, 12, 12, 12])
        )
        entry["tries"].append(
            dict(
                gateway=gateway,
                sent=sent,
                got=now(),
                code=code,
                answer=answer,
                epoch=epoch if epoch == W.epoch else None,
            )
        )
        return code

    async def act(self):
        R["actions"].append(
            entry := dict(
                account=self.id, body=self.sign(self.some_action()), tries=[], epoch=W.epoch
            )
        )
        self.sent.append(entry)
        self.doubts, in_doubt = self.doubts + 1, False
        if chance(0.1):
            spawn(self.attempt(entry, self.some_gateway()))
        for _ in range(100):
            code = await self.attempt(
                entry,
                gateway := rng.choice(GATEWAYS)
                if in_doubt and chance(0.1)
                else self.some_gateway(),
            )
            in_doubt |= code in (504, "lost")
            if code == 200 or not in_doubt:
                break
            await sleep(0.3)
        self.doubts, entry["in_doubt"] = self.doubts - 1, in_doubt
        if code == 200 and chance(0.25):
            await self.read(gateway, entry)
        if chance(0.1):
            await self.attempt(
                rng.choice(self.sent[-rng.choice([5, 100, 400]) :]), self.some_gateway()
            )

    async def trade_over_http(self):
        while W.loading:
            await sleep(rng.expovariate(2.5 * args.rate * W.pace))
            if self.doubts < 8:
                spawn(self.act())

    async def read(self, gateway, after=None):
        start = rng.choice(
            [
                0,
                venue_time() - rng.randint(0, 3000),
                venue_time() - rng.randint(0, int(now() - START) * 1000),
            ]
        )
        span = dict(startTime=start) | (
            dict(endTime=start + rng.randint(0, 20000)) if start and chance(0.5) else {}
        )
        old = rng.choice(
            list(self.live.values())[-20:]
            + self.ended[-rng.choice([5, 5000]) :][:20]
            + [dict(order=dict(client_id=7), extras=None)]
        )
        cloid = (old["extras"] or {}).get("tag")
        body = rng.choice(
            [dict(type="clearinghouseState"), dict(type="frontendOpenOrders")] * 3
            + [
                dict(type="orderStatus", oid=old["order"]["client_id"]),
                dict(type="orderStatus", oid=f"0x{cloid or 7:032x}"),
                dict(
                    type="kestrelReceipt",
                    call=rng.choice(self.calls[-rng.choice([2, 999]) :] or [1]),
                ),
                dict(type="l2Book", coin="M0"),
            ]
            * 2
            + [
                dict(type="userFillsByTime", **span),
                dict(type="userFunding", **span),
                dict(type="userNonFundingLedgerUpdates", **span),
                dict(
                    type=rng.choice(
                        [
                            "userFills",
                            "historicalOrders",
                            "clearinghouseState",
                            "clearinghouseState",
                        ]
                    )
                ),
                dict(
                    type="kestrelHistory",
                    stream=dict(account=self.id),
                    after=rng.choice(self.client.kept["account", self.id] or [(0, 0)])[1],
                    limit=30,
                ),
            ]
        )
        entry = dict(
            account=self.id,
            body=body | dict(user=self.address),
            floor=W.seen[gateway],
            after=after and after["body"]["nonce"],
            sent=now(),
            epoch=W.epoch,
            gateway=gateway,
        )
        code, answer, since = await post(gateway, "/info", entry["body"])
        if entry["epoch"] == W.epoch:
            R["reads"].append(
                entry | dict(code=code, answer=json.dumps(answer), since=since, got=now())
            )

    async def listen(self):
        while W.reading:
            gateway = self.some_gateway()
            entry = dict(
                account=self.id,
                gateway=gateway,
                epoch=W.epoch,
                messages=[],
                opened=now(),
                end="closed",
            )
            try:
                async with asyncio.timeout(3):
                    ws = await W.http.ws_connect(
                        f"http://127.0.0.1:{BASE + 30 + gateway}/ws",
                        max_msg_size=0,
                        timeout=aiohttp.ClientWSTimeout(ws_close=0.2),
                    )
                async with ws:
                    entry["floor"], leave = W.seen[gateway], now() + rng.expovariate(1 / 40)
                    kinds = [
                        dict(type=kind, user=self.address)
                        for kind in (
                            "userFills",
                            "orderUpdates",
                            "userEvents",
                            "userFundings",
                            "userNonFundingLedgerUpdates",
                        )
                    ]
                    kinds += [
                        dict(
                            type="kestrelStream",
                            stream=dict(account=self.id),
                            after=self.client.cursors.get(("account", self.id)),
                        ),
                        dict(type="trades", coin="M1"),
                        dict(type="l2Book", coin="M1"),
                    ]
                    entry["kinds"] = rng.sample(kinds, rng.choice([1, 3, 8]))
                    R["sockets"].append(entry)
                    for subscription in entry["kinds"]:
                        await ws.send_json(dict(method="subscribe", subscription=subscription))
                    while W.reading and not (W.loading and now() > leave):
                        try:
                            message = await ws.receive(0.5)
                        except TimeoutError:
                            continue
                        if message.type != aiohttp.WSMsgType.TEXT:
                            break
                        entry["messages"].append((now(), message.data))
                    else:
                        entry["end"] = "left" if W.reading else "open"
            except (TimeoutError, aiohttp.ClientError, OSError):
                pass
            entry["ended"] = now()
            await sleep(0.3)

    async def ask(self):
        while W.loading:
            await sleep(rng.expovariate(2))
            market, me = rng.randrange(len(W.marks)), self.id
            past = dict(
                subject={"Account": me},
                kinds=2**64 - 1,
                to=2**63,
                newest_first=chance(0.5),
                past=None,
                limit=rng.choice([5, 200]),
            )
            past["from"] = rng.choice([0, venue_time() - rng.randint(0, 60000)])
            await self.client.query(
                rng.choice(
                    [
                        {"account": me},
                        {"account": me},
                        {"orders": dict(account=me, after=0, limit=5000)},
                        {"book": dict(market=market, depth=5000)},
                        "venue",
                        {"records": past},
                        {
                            "movement": dict(
                                sender=me, reference=f"w-{rng.randint(0, len(self.references))}"
                            )
                        },
                        {"funded": me},
                        {"keys": me % len(W.accounts) + 1},
                        {"profile": me},
                        {"grants": me},
                        {"ownership": W.programs["probe"]},
                    ]
                )
            )
            if chance(0.4):
                await self.read(self.some_gateway())


async def feed_prices(oracle):
    true = list(W.marks)
    while W.reading:
        await sleep(0.25)
        true += W.marks[len(true) :]
        for market in range(len(true)):
            shock = (
                rng.choice([-0.09, -0.04, 0.04, 0.09, -0.3 * (market == 2), 0.4 * (market == 2)])
                if chance(0.012)
                else 0
            )
            true[market] *= (
                1 + (rng.gauss(0, 0.0015) + shock + (10000 - true[market]) / 1e6) * W.loading
            )
            W.marks[market] = round(true[market])
        quiet = W.loading and (now() - START) % 50 > 42
        if W.loading and chance(0.08):  # A mark that is gone by the close.
            oracle.request(
                {
                    "set_prices": [
                        [m, round(W.marks[m] * rng.choice([0.985, 1.015]))] for m in (0, 1)
                    ]
                },
                expires=venue_time() + 2000,
            )
        oracle.request(
            {"set_prices": [[m, p] for m, p in enumerate(W.marks) if not (quiet and m == 3)]},
            expires=venue_time() + 2000,
        )


async def lean_on_book(maker):
    """Keeps a deep order through a mark now and then, so that funding has a rate."""
    while W.loading:
        side, factor = rng.choice([("buy", 1.025), ("sell", 0.975)])
        maker.next_id = name = maker.next_id + 1
        maker.client.request(place(name, 4, side, round(W.marks[4] * factor), 5000))
        await sleep(4)
        maker.client.request({"cancel": {"id": name}})
        await sleep(2)


async def join_herd(at):
    """Opens an account that hears only its answers. Every fourth has little money."""
    secret = rng.randbytes(32)
    key = Ed25519PrivateKey.from_private_bytes(secret).public_key().public_bytes_raw()
    opening = dict(owners=[{"ed25519": key}], deposit=(400 if at % 4 == 3 else 1_000_000) * U)
    events = await W.operator.must(
        {"move": dict(reference=f"herd-{at}", funds={"open_account": opening})}
    )
    account = next(it["account_opened"] for it in events if "account_opened" in it)
    return Client(account, secret, own=False)


async def stampede(herd):
    """The herd quotes, and then sends hundreds of takers at once. A run of turns ends at an unusual one, so those are rare."""
    names, poor = itertools.count(1), herd[3::4]
    rich = [it for it in herd if it not in poor]

    def order(reach, tifs, is_exit=False, most=5):
        # The first five markets are halted, stale or wild now and then.
        market = rng.randrange(5 * (args.markets > 5), args.markets)
        side, sign = rng.choice([("buy", 1), ("sell", -1)])
        price, lots = W.marks[market] + sign * reach, rng.choice([1, 1, 2, most])
        return place(next(names), market, side, price, lots, rng.choice(tifs), is_exit)

    def quote(most=5):
        return order(-rng.randint(1, 12), ["post_only", "good_till_cancel"], most=most)

    def taker():
        plain = ["immediate_or_cancel"] * 3 + ["good_till_cancel"]
        return order(
            rng.randint(0, 30), ["fill_or_kill"] if chance(0.001) else plain, chance(0.001)
        )

    while W.loading:
        for it in rich:
            quotes = [quote() for _ in range(300 // len(rich))]
            it.request({"cancel_all": dict(market=None)}, *quotes)
        for it in rng.sample(poor, min(2, len(poor))):
            it.request(quote(most=30), quote(most=30))
            funds = {"deposit": dict(account=it.account, amount=20 * U)}
            W.operator.request({"move": dict(reference=f"herd+{next(names)}", funds=funds)})
        await sleep(rng.uniform(0, 0.3))
        takers = [[taker() for _ in range(600 // len(rich))] for _ in rich]
        for it, ops in zip(rich, takers):
            it.request(*ops)
        await sleep(rng.uniform(0.5, 3))


def listing(market):
    terms = dict(
        leverage_max=20,
        maintenance=30000,
        backstop=20000,
        liquidation_fee=5000,
        maker_fee=rng.choice([100, -50]),
        taker_fee=400,
        position_max=10**6,
    )
    return {
        "admin": {
            "list_market": dict(
                spec=dict(name=f"M{market}", tick_value=10000, lot_decimals=0, terms=terms),
                mark=10000,
            )
        }
    }


async def operate(operators):
    movements = []

    async def briefly(do, undo):
        await operators[0].must({"admin": do})
        await sleep(rng.uniform(0.2, 3))
        await operators[0].must({"admin": undo})

    while W.loading:
        await sleep(rng.expovariate(6))
        gambler = rng.choice([it for it in W.accounts if it.role != "maker"])
        funds = rng.choice(
            [{"deposit": dict(account=gambler.id, amount=rng.randint(20, 300) * U)}] * 8
            + [{"fund_insurance": 5 * U}, {"withdraw_fees": U}]
        )
        movements.append(dict(reference=f"d-{len(movements)}", funds=funds))
        for operator in rng.sample(operators, rng.randint(1, 2)):
            operator.request(
                {"move": rng.choice([movements[-1], movements[-1], rng.choice(movements)])}
            )
        if chance(0.012):
            market = rng.choice([1, 3])
            spawn(
                briefly(
                    {
                        "set_status": dict(
                            market=market, status=rng.choice(["halted", "cancel_only"])
                        )
                    },
                    {"set_status": dict(market=market, status="open")},
                )
            )
        if chance(0.005):
            spawn(
                briefly(
                    *(
                        {"pause_program": dict(program=W.programs["vault"], paused=it)}
                        for it in (True, False)
                    )
                )
            )
        if chance(0.06):
            spawn(
                restrict(
                    rng.choice(W.accounts[2:] + W.subs).id,
                    rng.choice(["no_withdrawals", "reduce_only", "frozen"]),
                )
            )
        if chance(0.01):
            operators[1].request(
                {
                    "admin": {
                        "cancel_orders": dict(
                            account=rng.choice(W.accounts).id, market=rng.choice([None, 0, 1])
                        )
                    }
                }
            )
        if chance(0.01):
            spawn(briefly(*({"hold_takers": dict(market=1, holds=it)} for it in (False, True))))
        if chance(0.006):
            spawn(briefly(*({"hold_withdrawals": dict(held=it)} for it in (True, False))))
        if chance(0.01 if W.two_step else 0.03):
            W.two_step = not W.two_step
            operators[0].request({"admin": {"set_two_step_withdrawals": dict(on=W.two_step)}})
        if chance(0.08):
            movements.append(
                dict(
                    reference=f"d-{len(movements)}",
                    funds={"reverse_deposit": rng.choice(movements[-12:])["reference"]},
                )
            )
            rng.choice(operators).request({"move": movements[-1]})
        if chance(0.002):
            operators[0].request(
                {
                    "admin": {
                        "settle_market": dict(market=4, price=W.marks[4] + rng.randint(-900, 900))
                    }
                }
            )
        if chance(0.03):
            W.pace = rng.choice([0.1, 0.5, 1, 1, 1, 2.5])


async def keep_custody(operator):
    """Two of these race to confirm or void the same requests."""
    while W.loading:
        await sleep(rng.uniform(0.2, 1.5))
        for it in (
            await operator.query({"pending_withdrawals": dict(account=None, after=None)}) or []
        ):
            if chance(0.6):
                step, named = (
                    rng.choice(["confirm_withdrawal", "void_withdrawal"]),
                    it["withdrawal"],
                )
                operator.request(
                    {
                        "move": dict(
                            reference=f"{step}-{named['account']}-{named['reference']}-{rng.randrange(2)}",
                            funds={step: named},
                        )
                    }
                )


async def upgrade(owner):
    """Gives the probe the same code under ever new hashes. Some upgrades are called off, some revert, and some wait for no user."""
    manage = lambda action: owner.client.request(
        {"manage": dict(program=W.programs["probe"], action=action)}
    )
    while W.loading:
        await sleep(rng.uniform(2, 9))
        steps = link(sender=owner.id, migrates=True)[1] + [b"\4"] * chance(0.2)
        manage(
            {
                "announce": dict(
                    code=PROBE.read_bytes() + b"\0\x0a\1x" + rng.randbytes(8),
                    input=script(steps),
                    gas_limit=50_000_000,
                    late_gas_limit=2_000_000,
                )
            }
        )
        if chance(0.3):
            await sleep(rng.uniform(0, 1))
            W.operator.request({"admin": {"waive_exits": dict(program=W.programs["probe"])}})
        if chance(0.25):
            await sleep(rng.uniform(0, 3.5))
            manage("call_off")


async def command(*words, **more):
    sent, epoch, floor = now(), W.epoch, max(W.seen.values(), default=0)
    code, rows, err = await cli(*words, "--key", DIR / "keys/operator.key")
    if epoch == W.epoch:
        outcome = dict(code=code, rows=rows, err=err)
        record("commands", sent, words=words, epoch=epoch, floor=floor, **outcome, **more)
    return rows


async def follow(*words):
    """Keeps a command running that follows a stream, as the Rust client does unaided."""
    while W.reading:
        R["followers"].append(
            entry := dict(words=words, rows=[], epoch=W.epoch, began=now(), code=None)
        )
        process = await asyncio.create_subprocess_exec(
            venue.KESTREL,
            *map(str, words),
            "--follow",
            "--json",
            "--cluster",
            FILE,
            "--key",
            DIR / "keys/operator.key",
            stdout=-1,
            stderr=-1,
            limit=1 << 24,
        )
        try:
            while line := await process.stdout.readline():
                entry["rows"].append((W.epoch, line))
            entry.update(
                err=(await process.stderr.read()).decode(), code=await process.wait(), ended=now()
            )
        finally:
            process.returncode is None and process.kill()
        await sleep(1)


async def keep_books():
    cursor = []
    while W.loading:
        await sleep(2)
        account = rng.choice(W.accounts[3:]).id if chance(0.8) else W.programs["vault"]
        day = (
            venue_time()
            - 86400_000
            * (chance(0.5) and args.midnight is not None and now() - START > args.midnight + 3)
        ) // 86400_000
        await command(
            "statement",
            account,
            "--day",
            time.strftime("%Y-%m-%d", time.gmtime(day * 86400)),
            account=account,
            day=day,
        )
        rows = await command("records", "custody", *cursor, after=cursor[1:])
        cursor = (
            ["--after", rows[-1]["cursor"]]
            if rows
            else []
            if R["commands"] and "taken it back" in R["commands"][-1]["err"]
            else cursor
        )
        await status()


async def main():
    hosts = lambda count: ",".join(["127.0.0.1"] * count)
    await tool("init", DIR, "--replicas", hosts(5), "--observers", hosts(3), "--gateways", hosts(3))
    FILE.write_text(
        re.sub(
            r':7([123])0(\d)"',
            lambda it: f':{BASE + dict(zip("123", (0, 20, 30)))[it[1]] + int(it[2])}"',
            FILE.read_text(),
        )
    )
    nft()
    W.spare, W.http = [6, 7, 8], aiohttp.ClientSession(connector=aiohttp.TCPConnector(limit=400))
    for node in VOTERS + ["g1", "g2", "g3"]:
        start(node, *["--create"] * isinstance(node, int))
    _, secret = key_file(DIR / "keys/operator.key")
    operators = [Client(0, secret, own=False) for _ in range(2)]
    operator, W.operator, W.marks = operators[0], operators[0], [10000] * args.markets
    await operator.must(
        *map(listing, range(args.markets)),
        {"admin": {"fund_insurance": 300 * U}},
        {"admin": {"set_upgrade_delay": 1000}},
        {
            "admin": {
                "set_limits": dict(
                    open_orders_max=10**6,
                    ops_per_block_max=200_000,
                    price_age_max=5000,
                    funding_interval=3000,
                )
            }
        },
    )
    spawn(feed_prices(Client(*key_file(DIR / "keys/oracle.key"), own=False)))
    W.accounts = [Account(role) for role in ["maker"] * 3 + ["taker"] * 3 + ["gambler"] * 8]
    events = await operator.must(
        *(
            {
                "move": dict(
                    reference=f"open-{at}",
                    funds={
                        "open_account": dict(
                            owners=[
                                {
                                    "ed25519": Ed25519PrivateKey.from_private_bytes(it.secret)
                                    .public_key()
                                    .public_bytes_raw()
                                },
                                {"address": bytes.fromhex(it.address[2:])},
                            ],
                            deposit=dict(maker=5_000_000, taker=50_000, gambler=600)[it.role] * U,
                        )
                    },
                )
            }
            for at, it in enumerate(W.accounts)
        )
    )
    for it, number in zip(
        W.accounts, [it["account_opened"] for it in events if "account_opened" in it], strict=True
    ):
        it.id, it.client, it.mode = (
            number,
            Client(number, it.secret, hear=it.hear),
            "isolated" if number % 3 == 1 else "cross",
        )
    (key := DIR / "first.key").write_text(
        f'version = 1\naccount = 1\nsecret = "{W.accounts[0].secret.hex()}"\n'
    )
    key.chmod(0o600)
    for name in ("vault", "lender", "liquidator", "twap", "probe"):
        terms = dict(
            vault=dict(
                manager=1,
                band_ppm=50000,
                anyone_may_trade=False,
                limits=dict(lock_up_ms=2000, period_ms=20000),
            ),
            lender=dict(collateral=dict(vault=W.programs.get("vault"))),
        ).get(name)
        code, rows, err = await cli(
            "program",
            "deploy",
            *(
                ["--code", PROBE, "--upgrade-delay", 2, "u32:0"]
                if name == "probe"
                else ["--example", name]
            ),
            *[json.dumps(terms)] * bool(terms),
            "--key",
            key,
        )
        assert not code, err
        W.programs[name] = rows[0]["program"]
    await W.accounts[1].client.must(
        {
            "call": call(W.programs["vault"], b"\0" + wide(90_000 * U) + wide(0), 90_000 * U)
            | dict(input=b"\0" + wide(90_000 * U) + wide(0) + bytes(5))
        }
    )
    gift = [
        host(op, wide(500 * U) + struct.pack("<I12x", account))
        for op, account in ((15, 1), (16, W.programs["probe"]))
    ]
    await W.accounts[0].client.must(
        {
            "call": call(W.programs["probe"], b"", 500 * U)
            | dict(input=script(link(sender=1, pay=(W.programs["probe"], 500 * U))[1] + gift))
        }
    )
    herd = await asyncio.gather(*map(join_herd, range(args.herd)))
    for master in W.accounts[3], W.accounts[4]:
        W.subs.append(sub := Account("gambler"))
        sub.id, sub.mode, master.sub = (
            (await master.client.must({"open_sub_account": "sub"}))[0]["account_opened"],
            "cross",
            sub,
        )
        await master.client.must(
            {
                "move": dict(
                    reference="first",
                    funds={"sub_account_transfer": dict(sub_account=sub.id, amount=900 * U)},
                )
            }
        )
        sub.client = Client(sub.id, master.secret, hear=sub.hear)
    await W.accounts[1].client.must(
        {
            "protect": dict(
                market=1, protection=dict(window=1000, size=4_000 * U, net=None, freeze=500)
            )
        }
    )
    for it in W.accounts:
        it.own_address = (await post(1, "/info", dict(type="kestrelAccount", user=it.address)))[1][
            "address"
        ]
    streams = [("account", n) for n in range(W.subs[-1].id + 1)] + [
        (kind, m) for kind in ("trades", "book") for m in range(args.markets)
    ]
    auditor = Client(0, secret, streams, own=False)

    async def find_fund():
        """The insurance fund is an account from its first takeover on. After a restore, that may be another."""
        while True:
            if (
                (fund := await operator.query("fund", keep=False))
                and fund["account"]
                and ("account", fund["account"]) not in streams
            ):
                streams.append(("account", fund["account"]))
                auditor.follow(streams[-1])
            await sleep(0.3)

    spawn(find_fund())
    R["setup"] = dict(
        cross=[it.id for it in W.accounts + W.subs if it.mode == "cross"]
        + [it.account for it in herd],
        programs=W.programs,
        streams=streams,
        args=vars(args),
        masters={it.sub.id: it.id for it in W.accounts if it.sub},
        addresses={it.id: it.own_address for it in W.accounts},
        probe=PROBE.read_bytes(),
    )
    for it in W.subs:
        spawn(it.trade_natively(it.client))
    for it, markets in (W.accounts[2], [0, 2]), (W.accounts[5], []):
        spawn(it.keep_lease(it.client, markets))
    for work in (*map(keep_custody, operators), upgrade(W.accounts[0])):
        spawn(work)
    for it in W.accounts:
        for work in (it.trade_natively(it.client), it.trade_over_http(), it.ask()):
            spawn(work)
        if it.role != "gambler" or it.id % 2 == 0:
            spawn(it.think_twice())
            spawn(it.shrink_an_exit())
        if it.id % 2 or it.role == "gambler":
            spawn(it.listen())
        if it.id % 3 == 1:
            spawn(it.trade_natively(Client(it.id, it.secret, own=False)))
    spawn(operate(operators))
    spawn(keep_books())
    spawn(lean_on_book(W.accounts[0]))
    for words in (("events", 8), ("trades", "M2"), ("records", "custody")):
        spawn(follow(*words))
    herd and spawn(stampede(herd))
    args.weather and spawn(weather())
    note("load begins")
    end, kinds = now() + args.seconds, []
    while now() < end:
        await sleep(rng.uniform(0.3, 3) * (1 - args.overlap))
        if args.faults != "none":
            kinds = kinds or rng.sample(args.faults.split(","), args.faults.count(",") + 1)
            await fault(kinds.pop())
    W.loading = False
    await healthy()
    note("load ends")
    await sleep(10)
    R["quiet"] = dict(at=now(), block=max(W.seen.values()))
    await sleep(2)
    W.reading = False
    # Fresh gateways read everything again, from the archives and from the records.
    await sleep(0.7)
    await stop("g1", "g2", "g3")
    await healthy()
    last = Client(0, secret, streams, own=False)
    for account in [n for kind, n in streams if kind == "account"]:
        query = dict(
            subject={"Account": account},
            kinds=2**64 - 1,
            to=2**63,
            newest_first=False,
            past=None,
            limit=5000,
        ) | {"from": 0}
        for _ in range(200):
            if not (page := await last.query({"records": query})):
                await sleep(0.2)
            elif not page["next"]:
                break
            else:
                query = query | dict(past=page["next"])
    await command("records", "custody", after=[])
    for _ in range(60):
        if all(
            cursor >= auditor.cursors.get(stream, 0) - 3 for stream, cursor in last.cursors.items()
        ):
            break
        await sleep(0.5)
    R["last"] = dict(name=last.name, cursors=dict(last.cursors))
    await status()


async def whole():
    try:
        await main()
    finally:
        [task.cancel() for task in list(W.tasks)]
        await sleep(0.1)
        await stop(*list(PROCESSES))
        await W.http.close()
        [it.unlink(missing_ok=True) for each in WITNESSES.values() for it in each]
        with open(DIR / "record.pickle", "wb") as out:
            pickle.dump(dict(R), out)
        note(f"recorded { {name: len(rows) for name, rows in R.items()} }")


gc.disable()
signal.signal(signal.SIGTERM, signal.default_int_handler)
asyncio.run(whole())
