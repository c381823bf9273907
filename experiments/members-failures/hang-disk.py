#!/usr/bin/env python3
"""Runs a benchmark, and holds one replica's log and history in their next writes for 4 s, as a disk that hangs does.

    hang-disk.py REPLICA SECONDS KESTREL-LAB bench ...

The seconds count from when the members have connected. It uses ptrace, and the system calls of x86-64.
"""

import ctypes
import os
import subprocess
import sys
import threading
import time
from pathlib import Path

SEIZE, INTERRUPT, SYSCALL, PEEKUSER, DETACH = 0x4206, 0x4207, 24, 3, 17
ORIG_RAX, ALL_THREADS, DISK_CALLS = 120, 0x40000000, {18, 74, 75, 296}
ptrace = ctypes.CDLL(None).ptrace
ptrace.restype, ptrace.argtypes = ctypes.c_long, [ctypes.c_long] * 4


def hang(thread: int) -> None:
    assert ptrace(SEIZE, thread, 0, 0) == 0 and ptrace(INTERRUPT, thread, 0, 0) == 0
    while os.waitpid(thread, ALL_THREADS) and ptrace(PEEKUSER, thread, ORIG_RAX, 0) not in DISK_CALLS:
        ptrace(SYSCALL, thread, 0, 0)
    time.sleep(4)
    ptrace(DETACH, thread, 0, 0)


bench = subprocess.Popen(sys.argv[3:], stderr=subprocess.PIPE, text=True)
assert bench.stderr and any(line.startswith("connected") for line in bench.stderr)
time.sleep(float(sys.argv[2]))
children = subprocess.check_output(["pgrep", "-P", str(bench.pid), "-f", f"replica-{sys.argv[1]}/"], text=True)
for task in Path(f"/proc/{int(children)}/task").iterdir():
    if (task / "comm").read_text().strip() in ("log", "archive"):
        threading.Thread(target=hang, args=[int(task.name)]).start()
bench.stderr.read()
sys.exit(bench.wait())
