#!/usr/bin/env python3
"""Keeps the table of payments.sql up to date. Its arguments go to `kestrel export`, and psql reads the PG* variables.

The table is its own cursor, and only whole rows are committed. So after any crash, just start it again.
"""

import argparse
import os
import re
import select
import subprocess
import sys
import time
from pathlib import Path

# A transaction ends after so long, or at so many bytes.
COMMIT_S, COMMIT_BYTES = 0.5, 64 << 20
LAST_CURSOR = "select cursor from payments order by height desc, index desc, leg desc limit 1"
# Only these hold any reference that a member may choose.
ENCODINGS = "UTF8", "SQL_ASCII"
# A row's only quoted cell is its reference, and its details begin with `\x`.
REFERENCE_OR_DETAILS = re.compile(rb'"[^\n]*"|\\x')
# What the export does to a reference for the sake of spreadsheets.
APOSTROPHE = re.compile(r"""((?:^|[,;|])[\s"\ufeff\u200b]*)'""")
ESCAPE = re.compile(r"\\u(?!0000)([0-9a-f]{4})|\\\\")
# In COPY's text format no cell then has a line break, so none can end the data and be run by psql.
FOR_COPY = str.maketrans({"\\": "\\\\", ",": "\\,", "\n": "\\n", "\r": "\\r"})


def psql(*words: str | Path, rows: bytes = b"") -> str:
    command = ["psql", "--no-psqlrc", "--quiet", "--tuples-only", "--no-align", "--set", "ON_ERROR_STOP=1", *words]
    env = os.environ | {"PGCLIENTENCODING": "UTF8"}
    return subprocess.run(command, input=rows, stdout=subprocess.PIPE, env=env, check=True).stdout.decode().strip()


def for_copy(cell: re.Match[bytes]) -> bytes:
    """A reference becomes the ledger's again, except that a NUL stays escaped, since no text can hold one."""
    text = cell[0].decode()
    if text.startswith('"'):
        text = APOSTROPHE.sub(r"\1", text[1:-1].replace('""', '"'))
        text = ESCAPE.sub(lambda it: chr(int(it[1], 16)) if it[1] else "\\", text)
    return text.translate(FOR_COPY).encode()


def commit(rows: bytes) -> None:
    """If this program dies meanwhile, psql never sees the `commit`, and so keeps no part of a row."""
    rows = REFERENCE_OR_DETAILS.sub(for_copy, rows)
    psql(rows=b"begin;\ncopy payments from stdin with (delimiter ',', null '');\n" + rows + b"\\.\ncommit;\n")


def options(cursor: str) -> list[str]:
    """`--from-height` counts only until the table has come that far, so it can stay in a service's command."""
    parser = argparse.ArgumentParser(add_help=False, allow_abbrev=False)
    parser.add_argument("--from-height", type=int)
    known, others = parser.parse_known_args()
    if known.from_height and (not cursor or int(cursor.split("-")[0]) < known.from_height):
        return ["--from-height", str(known.from_height), *others]
    return ["--cursor", cursor, *others] if cursor else others


def main() -> int:
    if (encoding := psql("--command", "show server_encoding")) not in ENCODINGS:
        sys.exit(
            f"a database in {encoding} cannot hold every reference: use one that was created with `encoding 'UTF8'`"
        )
    psql("--file", Path(__file__).with_name("payments.sql"))
    cursor = psql("--command", LAST_CURSOR)
    command = ["kestrel", "export", "--csv", *options(cursor)]
    with subprocess.Popen(command, stdout=subprocess.PIPE, bufsize=0) as export:
        assert export.stdout
        export.stdout.readline()
        pending, has_ended = bytearray(), False
        while not has_ended:
            deadline = time.monotonic() + COMMIT_S
            while not has_ended and len(pending) < COMMIT_BYTES and (left := deadline - time.monotonic()) > 0:
                if select.select([export.stdout], [], [], left)[0]:
                    pending += (more := os.read(export.stdout.fileno(), 1 << 20))
                    has_ended = not more
            if whole := pending.rfind(b"\n") + 1:
                try:
                    commit(bytes(pending[:whole]))
                except subprocess.CalledProcessError:
                    export.kill()
                    return 1
                del pending[:whole]
    return export.returncode


if __name__ == "__main__":
    sys.exit(main())
