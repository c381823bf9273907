# Verdict: holds (memory)
"""One bit of an account's row flips in one replica's memory.

Promised (docs/architecture.md): a corrupt row stops its replica before any answer depends on it.
The fault is a write to /proc/PID/mem of this script's own replica. With --control no bit flips.
"""

import contextlib
import re
import struct
from pathlib import Path

from desk import OPENING
from known_kit import IS_CONTROL, Site, verdict
from memory_kit import PAGE_BYTES, resident_pages

AMOUNT, BIT, ROW_BYTES = 12_345_677, 1 << 40, 64
BALANCE = OPENING + AMOUNT


def flip(process):
    """Gives how many copies of the row it has changed."""
    flipped = 0
    with open(process / "mem", "r+b", buffering=0) as memory:
        for address in resident_pages(process):
            memory.seek(address)
            page = memory.read(PAGE_BYTES)
            for found in re.finditer(re.escape(struct.pack("q", BALANCE)), page):
                row = found.start() // ROW_BYTES * ROW_BYTES
                if struct.pack("Q", 205) in page[row : row + ROW_BYTES]:
                    memory.seek(address + found.start())
                    flipped += bool(memory.write(struct.pack("q", BALANCE ^ BIT)))
    return flipped


site = Site(replicas=1).open()
assert site.pay(0, 1, AMOUNT)["verdict"] == "settled"
# A seal may come before the read, and rightly stop the replica.
for _ in range(3):
    site.stop(0)
    site.start(0)
    assert site.ready(0) and site.received(205) == AMOUNT
    with site.paused(0):
        assert IS_CONTROL or flip(Path(f"/proc/{site.running[0].pid}"))
    with contextlib.suppress(OSError, KeyError):
        if (told := site.received(205) + OPENING) != BALANCE:
            verdict(f"a read without a token gives {told} for a balance of {BALANCE}")
verdict()
