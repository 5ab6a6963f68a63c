"""Places and replaces an order over FIX, at the first gateway of the venue in a folder.

It needs only `openssl`, with which it signs the logon.

usage: fix_replace.py FOLDER KEY_FILE
"""

import json
import socket
import subprocess
import sys
import tempfile
import tomllib
from datetime import UTC, datetime
from itertools import count
from pathlib import Path

PKCS8_OF_ED25519 = bytes.fromhex("302e020100300506032b657004220420")
NAME, TARGET = "BOT", "KESTREL"


def now() -> str:
    return datetime.now(UTC).strftime("%Y%m%d-%H:%M:%S.%f")[:-3]


def credentials(key_file: Path, time: str) -> str:
    key = tomllib.loads(key_file.read_text())
    with tempfile.TemporaryDirectory() as folder:

        def openssl(line: str) -> bytes:
            return subprocess.check_output(["openssl", *line.split()], cwd=folder)

        Path(folder, "key").write_bytes(PKCS8_OF_ED25519 + bytes.fromhex(key["secret"]))
        public = openssl("pkey -inform DER -in key -pubout -outform DER")[-32:]
        user = f"{key['account']}-{public.hex()}"
        Path(folder, "text").write_text(f"kestrel fix logon|{NAME}|{TARGET}|{user}|{time}")
        signature = openssl("pkeyutl -sign -keyform DER -inkey key -rawin -in text")
    return f"553={user}|554={signature.hex()}"


def ask(kind: str, body: str, awaited: str, time: str = "") -> None:
    text = f"35={kind}|49={NAME}|56={TARGET}|34={next(numbers)}|52={time or now()}|{body}|"
    frame = f"8=FIX.4.4|9={len(text)}|{text}".replace("|", "\1").encode()
    gateway.sendall(frame + b"10=%03d\1" % (sum(frame) % 256))
    heard = ""
    while f"|{awaited}|" not in heard:
        more = gateway.recv(1 << 16).decode().replace("\1", "|")
        heard += more
        if not more or "|58=" in heard:
            sys.exit(f"{text} got {heard}")


host, port = json.loads(Path(sys.argv[1], "endpoints.json").read_text())["fix"][0].split(":")
gateway, numbers, began = socket.create_connection((host, int(port)), 120), count(1), now()
ask("A", f"98=0|108=60|141=Y|{credentials(Path(sys.argv[2]), began)}", "35=A", began)
ask("D", f"11=first|55=BTC|54=1|60={now()}|38=0.01|40=2|44=60000", "150=0")
ask("G", f"11=second|41=first|55=BTC|54=1|60={now()}|38=0.02|40=2|44=60000", "150=5")
