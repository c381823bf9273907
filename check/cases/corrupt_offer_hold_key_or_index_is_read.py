# Verdict: holds (memory)
"""One bit flips in a replica's memory: in an open offer, a hold, a key, or the index of accounts.

Promised (docs/architecture.md): a read of a corrupt row or index stops its replica.
The fault is a write to /proc/PID/mem of this script's own replica. With --control no bit flips.
"""

import contextlib
import http.client
import re
import struct
from pathlib import Path

from blake3 import blake3
from known_kit import IS_CONTROL, Site, new_id, until, verdict
from memory_kit import PAGE_BYTES, resident_pages

OFFERED, HELD, HOUR_MS = 12_345_677, 23_456_789, 3_600_000


def key_hash(site):
    return blake3(bytes.fromhex(site.bearer(1)[-64:]), derive_key_context="kestrel member key v1").digest()


def index_entry(account):
    """The account's entry in `storage/index.rs`, but for the byte that holds its slot."""
    for factor in 0xFF51AFD7ED558CCD, 0xC4CEB9FE1A85EC53:
        account = (account ^ account >> 33) * factor % 2**64
    return struct.pack("Q", account >> 30 << 30)[1:]


def flip(process, pattern):
    """Flips a bit near the end of each copy of these bytes, and gives how many there were."""
    flipped, pages = 0, set(resident_pages(process))
    with open(process / "mem", "r+b", buffering=0) as memory:
        for address in pages:
            memory.seek(address)
            overlap = len(pattern) - 1 if address + PAGE_BYTES in pages else 0
            for found in re.finditer(re.escape(pattern), memory.read(PAGE_BYTES + overlap)):
                memory.seek(address + found.end() - 3)
                flipped += memory.write(bytes([pattern[-3] ^ 1]))
    return flipped


def read(site, path):
    """An error's code, or else the sums in the answer."""
    answer = site.call(0, path, None, 1)
    return answer.get("code") or re.findall(r"'(?:amount|balance)': '(\d+)'", str(answer))


def wrong_answer(what, pattern, path):
    """Each fault has a ledger of its own, since a flipped copy may reach the disk."""
    site = Site(replicas=1).open()
    site.ask(f"offer make --from 101 --to 201 --amount {OFFERED} --lifetime-ms {HOUR_MS} --id {new_id()}", 1)
    site.ask(f"hold reserve 7 --from 101 --to 201 --amount {HELD} --lifetime-ms {HOUR_MS}", 1)
    told = sound = until("an answer", lambda: isinstance(sums := read(site, path), list) and sums)
    with site.paused(0):
        assert IS_CONTROL or flip(Path(f"/proc/{site.running[0].pid}"), pattern(site)), what
    with contextlib.suppress(OSError, http.client.HTTPException):
        told = read(site, path)
    site.stop(0)
    is_wrong = told != sound and (isinstance(told, list) or told in ("unauthenticated", "not_found"))
    return is_wrong and f"after a flip in {what}, {path} gives {told} for {sound}"


verdict(
    wrong_answer("an offer", lambda _: struct.pack("q", OFFERED), "/v1/offers"),
    wrong_answer("a hold", lambda _: struct.pack("q", HELD), "/v1/holds/7"),
    wrong_answer("a key", key_hash, "/v1/accounts/102"),
    wrong_answer("the index", lambda _: index_entry(102), "/v1/accounts/102"),
)
