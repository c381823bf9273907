"""The loader's table holds each reference as the ledger does. These are open bugs, which docs/known-issues.md lists."""

import os
import subprocess
import sys
import uuid
from pathlib import Path

import pytest
from cluster import KESTREL, ROOT, dev
from kestrel import Transfer
from test_postgres import Postgres, postgres  # noqa: F401


class WrongTable(Exception):
    """Only this is expected, so that a failed set-up still fails the test."""


@pytest.mark.xfail(strict=True, raises=WrongTable, reason="it loads a spreadsheet's CSV, and states no encoding")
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
    if (held := postgres.ask("select reference from payments where paid = 7")) != [[reference]]:
        raise WrongTable(f"the loader exits with {code}, and the table has {held}")
