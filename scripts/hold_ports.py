"""Keeps other local clusters off a venue's ports while it is stopped, until this is killed.

Only the `kestrel up` that founds a venue leases its hundred ports, so start this while that runs.

usage: hold_ports.py CLUSTER_FILE
"""

import re
import signal
import socket
import sys
from pathlib import Path

first = int(re.findall(r"http = .*:(\d+)", Path(sys.argv[1]).read_text())[0])
with socket.create_server(("127.0.0.1", first + 98)):
    signal.pause()
