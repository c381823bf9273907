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
from known_kit import IS_CONTROL, Site, new_id, verdict
from memory_kit import PAGE_BYTES, resident_pages

OFFERED, HELD, HOUR_MS = 12_345_677, 23_456_789, 3_600_000
site = Site(replicas=1).open()
site.ask(f"offer make --from 101 --to 201 --amount {OFFERED} --lifetime-ms {HOUR_MS} --id {new_id()}", 1)
site.ask(f"hold reserve 7 --from 101 --to 201 --amount {HELD} --lifetime-ms {HOUR_MS}", 1)


def index_entry(account):
    """The account's entry in `storage/index.rs`, but for the byte that holds its slot."""
    for factor in 0xFF51AFD7ED558CCD, 0xC4CEB9FE1A85EC53:
        account = (account ^ account >> 33) * factor % 2**64
    return struct.pack("Q", account >> 30 << 30)[1:]


def flip(pattern):
    """Flips a bit near the end of each copy of these bytes, and gives how many there were."""
    process, flipped = Path(f"/proc/{site.running[0].pid}"), 0
    with open(process / "mem", "r+b", buffering=0) as memory:
        for address in resident_pages(process):
            memory.seek(address)
            for found in re.finditer(re.escape(pattern), memory.read(PAGE_BYTES)):
                memory.seek(address + found.end() - 3)
                flipped += memory.write(bytes([pattern[-3] ^ 1]))
    return flipped


def read(path):
    """The part of an answer that does not change with time."""
    answer = site.call(0, path, None, 1)
    return answer.get("code") or re.findall(r"'(?:amount|balance)': '(\d+)'", str(answer))


key_hash = blake3(bytes.fromhex(site.bearer(1)[-64:]), derive_key_context="kestrel member key v1").digest()
wrong = []
for what, pattern, path in (
    ("an offer", struct.pack("q", OFFERED), "/v1/offers"),
    ("a hold", struct.pack("q", HELD), "/v1/holds/7"),
    ("a key", key_hash, "/v1/accounts/102"),
    ("the index", index_entry(102), "/v1/accounts/102"),
):
    site.stop(0)
    site.start(0)
    assert site.ready(0) and site.api(0, path, member=1)
    sound = read(path)
    assert sound and isinstance(sound, list), sound
    with site.paused(0):
        assert IS_CONTROL or flip(pattern), what
    with contextlib.suppress(OSError, http.client.HTTPException):
        told = read(path)
        if told != sound and (isinstance(told, list) or told in ("unauthenticated", "not_found")):
            wrong.append(f"after a flip in {what}, {path} gives {told} for {sound}")
verdict(*wrong)
