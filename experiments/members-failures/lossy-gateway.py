#!/usr/bin/env python3
"""Runs a benchmark in which one gateway loses 5% of the packets that it sends to members.

    lossy-gateway.py REPLICA target/release/kestrel-lab bench --packets --json ...

The rule is added inside the benchmark's own network namespace. It needs root, nft and nsenter.
"""

import os
import re
import subprocess
import sys
import time
from pathlib import Path

replica, *command = sys.argv[1:]
bench = subprocess.Popen(command)


def inside(*words: str) -> str:
    return subprocess.check_output(["nsenter", "-t", str(bench.pid), "-n", *words], text=True)


def client_port() -> str | None:
    """A replica listens for peers, members and the operator on three ports in a row."""
    if os.readlink(f"/proc/{bench.pid}/ns/net") == os.readlink("/proc/self/ns/net"):
        return None
    ports = sorted(
        port
        for port, pid in re.findall(r':(\d+) .*"kestrel",pid=(\d+)', inside("ss", "-ltnpH"))
        if re.search(rf"replica-{replica}\b", Path(f"/proc/{pid}/cmdline").read_text())
    )
    return ports[1] if len(ports) == 3 else None


while not (port := client_port()):
    time.sleep(0.2)
rule = f"tcp sport {port} numgen random mod 100 < 5 drop"
inside("nft", f"table inet lossy {{ chain input {{ type filter hook input priority 0; {rule}; }}; }}")
sys.exit(bench.wait())
