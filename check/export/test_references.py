"""The loader's table holds each reference as the ledger does."""

import os
import random
import subprocess
import sys
import uuid
from pathlib import Path

import pytest
from cluster import KESTREL, ROOT, dev
from kestrel import Decision, Transfer
from test_postgres import Postgres, postgres  # noqa: F401


@pytest.mark.parametrize(
    ("encoding", "reference"),
    [("UTF8", "+4900000000017"), ("UTF8", "INV\\2027\\17"), ("LATIN1", "Zo\u00eb"), ("EUC_JP", "5 \u20ac")],
    ids=["phone number", "backslash", "garbled", "stopped"],
)
def test_the_table_holds_the_ledgers_references(
    tmp_path: Path,
    postgres: Postgres,  # noqa: F811
    encoding: str,
    reference: str,
) -> None:
    postgres.ask(f"create database books template template0 encoding '{encoding}'")
    postgres.settings["PGDATABASE"] = "books"
    assert postgres.ask("show server_encoding") == [[encoding]]
    with dev(tmp_path, 1) as cluster, cluster.client(1) as bank:
        assert bank.pay(uuid.uuid4(), Transfer(101, 201, 7, reference)).settled
        settings = os.environ | postgres.settings | {"PATH": f"{KESTREL.parent}:{os.environ['PATH']}"}
        loader = [sys.executable, ROOT / "deploy/export/load_postgres.py"]
        code = subprocess.run(loader, cwd=cluster.home, env=settings, check=False).returncode

    if code and encoding != "UTF8" and postgres.ask("select to_regclass('payments')") == [[""]]:
        return  # To refuse such a database at the start is right too.
    postgres.settings["PGCLIENTENCODING"] = "UTF8"
    assert postgres.ask("select reference from payments where paid = 7") == [[reference]]


def test_no_reference_is_changed_or_ends_the_data(tmp_path: Path, postgres: Postgres) -> None:  # noqa: F811
    pieces = [
        *"\\\"',;|=+-@.\n\r\t xN\u00a0\u0085\u200b\ufeff\u202e\uff1d\U0001f600",
        "\\.",
        "\\x",
        "\\u001b",
        "\\u0000",
    ]
    draw = random.Random(1)
    references = ["".join(draw.choices(pieces, k=draw.randint(1, 9))) for _ in range(1000)]
    references += ["x\n\\.\ndrop table payments;\n", "a\0b"]
    with dev(tmp_path, 1) as cluster, cluster.client(1) as bank:
        paid = bank.pay_batch([(uuid.uuid4(), Transfer(101, 201, 7, it, b"\\,")) for it in references])
        assert all(isinstance(it, Decision) and it.settled for it in paid)
        settings = os.environ | postgres.settings | {"PATH": f"{KESTREL.parent}:{os.environ['PATH']}"}
        loader = [sys.executable, ROOT / "deploy/export/load_postgres.py"]
        subprocess.run(loader, cwd=cluster.home, env=settings, check=True)

    columns = "encode(convert_to(reference, 'UTF8'), 'hex'), encode(details, 'hex')"
    held = postgres.ask(f"select {columns} from payments where paid = 7 order by height, index")
    assert held == [[it.replace("\0", "\\u0000").encode().hex(), "5c2c"] for it in references]
