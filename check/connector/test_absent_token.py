"""A payment is dated when its token signs it, and not when it begins to wait for that."""

import os
import subprocess
import time
from pathlib import Path

from banks import balance
from cluster import FUNDS, KESTREL
from test_hsm import register, tokens  # noqa: F401

ABSENCE_S = 75


def test_a_payment_waits_for_its_token_until_its_deadline(home: Path, tokens: Path) -> None:  # noqa: F811
    register(home)
    [token] = tokens.iterdir()
    token.rename(home / "pulled")
    pay = "transfer --from 101 --to 201 --amount 7 --key hsm-2.key --deadline-ms 150000"
    settings = os.environ | {"XDG_STATE_HOME": str(home)}
    with subprocess.Popen([KESTREL, *pay.split()], cwd=home, env=settings) as command:
        time.sleep(ABSENCE_S)
        assert command.poll() is None
        (home / "pulled").rename(token)
    assert balance(home, 201) == FUNDS + 7, f"the command exits with {command.returncode}"
