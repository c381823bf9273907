"""Reads the memory of a case's own replica, so that the case can flip a bit there."""

import struct
from collections.abc import Iterator
from pathlib import Path

PAGE_BYTES = 4096


def resident_pages(process: Path) -> Iterator[int]:
    with open(process / "pagemap", "rb") as pages:
        for span, access, *_ in map(str.split, (process / "maps").read_text().splitlines()):
            first, end = (int(it, 16) // PAGE_BYTES for it in span.split("-"))
            if access == "rw-p" and end - first <= 1 << 19:
                pages.seek(first * 8)
                entries = struct.iter_unpack("Q", pages.read((end - first) * 8))
                yield from ((first + nth) * PAGE_BYTES for nth, (entry,) in enumerate(entries) if entry >> 63)
