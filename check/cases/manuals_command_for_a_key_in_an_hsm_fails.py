# Verdict: holds (tokens)
"""A bank makes a key in SoftHSM with the manual's command, which names the module as `libsofthsm2.so`. The module's
folder is on the loader's path. It then tries a PIN file that a Windows editor has saved, with a byte order mark.

Promised (docs/signing.md): `kestrel key new 17 --id 2 --out hsm.key --module libsofthsm2.so --token bank --pin-file
...`. The connector's token file may have such a mark. What happens: the module is sought only in the working
directory. The mark is sent to the token as part of the PIN, which uses up one of its tries. With --control the module
has its whole path, and the file has no mark.
"""

import os
import subprocess
import tempfile
from pathlib import Path

from cluster import KESTREL
from files_kit import CONTROL, verdict

module = next(Path("/usr/lib").glob("**/softhsm/libsofthsm2.so"))
with tempfile.TemporaryDirectory() as name:
    home = Path(name)
    (home / "softhsm.conf").write_text(f"directories.tokendir = {home}\n")
    here = {
        "cwd": home,
        "env": os.environ | {"SOFTHSM2_CONF": f"{home}/softhsm.conf", "LD_LIBRARY_PATH": str(module.parent)},
    }
    subprocess.run(
        "softhsm2-util --init-token --free --label bank --pin 1234 --so-pin 5678".split(), check=True, **here
    )
    faults = []
    for id, (what, stated, pin) in enumerate(
        [("a module by its name", module.name, ""), ("a PIN after a mark", module, "\ufeff")], 2
    ):
        (home / "pin").write_text(f"{'' if CONTROL else pin}1234\r\n", encoding="utf-8")
        (home / "pin").chmod(0o600)
        command = (
            f"key new 17 --id {id} --out {id}.key --module {module if CONTROL else stated} --token bank --pin-file pin"
        )
        done = subprocess.run([KESTREL, *command.split()], capture_output=True, text=True, **here)
        print(done.stderr.strip())
        faults.append(done.returncode != 0 and f"{what} fails")
verdict(*faults)
