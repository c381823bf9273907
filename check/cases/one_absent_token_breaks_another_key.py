# Verdict: holds (tokens)
"""A Rust program has two `TokenKey`s in two tokens of one module. One token is taken away, and later put back.

PKCS#11 makes C_Finalize end every session of the process, and leaves it undefined while another thread is in a call.
The sound key must neither fail nor crash, and the other must sign again. The program is
crates/pkcs11/examples/two_token_keys.rs.
"""

import subprocess
import tempfile
from pathlib import Path

from cluster import KESTREL
from files_kit import verdict
from token_kit import SOFTHSM, make_tokens

with tempfile.TemporaryDirectory() as name:
    _, other = make_tokens(home := Path(name), "sound", "other")
    program = KESTREL.parent / "examples/two_token_keys"
    code = subprocess.run([program, SOFTHSM, home / "pin", other], timeout=120).returncode
verdict(code != 0 and f"the program whose own token is sound ends with {code}")
