"""Tokens in SoftHSM, and a module that gives them the quirks of real ones."""

import os
import re
import subprocess
from pathlib import Path

from cluster import HERE
from desk import Desk

SOFTHSM, PIN = "/usr/lib/softhsm/libsofthsm2.so", "a PIN of 1234"


def make_tokens(home: Path, *labels: str) -> list[Path]:
    """Tokens in SoftHSM, whose PIN is in the file `pin`. Gives their directories."""
    (tokens := home / "tokens").mkdir()
    (home / "softhsm2.conf").write_text(f"directories.tokendir = {tokens}\n")
    os.environ["SOFTHSM2_CONF"], made = str(home / "softhsm2.conf"), list[Path]()
    for label in labels:
        init = ["softhsm2-util", "--init-token", "--free", "--label", label, "--so-pin", "4321", "--pin", PIN]
        subprocess.run(init, check=True, capture_output=True)
        made += set(tokens.iterdir()) - set(made)
    (home / "pin").touch(0o600)
    (home / "pin").write_text(f"{PIN}\n")
    return made


def quirky_module(home: Path) -> Path:
    subprocess.run(["cc", "-shared", "-fPIC", "-o", home / "quirks.so", HERE / "token_quirks.c", "-ldl"], check=True)
    return home / "quirks.so"


def register_token_key(ledger: Desk, module: str | Path) -> None:
    """Member 1 gets the key `hsm.key`, as docs/signing.md says."""
    said = ledger.run(f"key new 1 --id 2 --out hsm.key --module {module} --token bank --pin-file pin --json", 1)
    registration = re.findall(r'"registration":\s*"([^"]+)"', said)[0]
    ledger.run(f"member keys add 1 --role daily --registration {registration}", 1)
