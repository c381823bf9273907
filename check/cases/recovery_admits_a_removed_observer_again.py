# Verdict: holds (found)
"""An observer is removed, and `authority/dropped-replicas` lists its key. A recovery loses that block.

Promised (`kestrel observer remove --help`): "its key is never admitted again". What happens: `recover` and `open` do
not read that list, and step 6 of the runbook does not mention removals. The removed machine copies the whole ledger
again, with payments from after the recovery. With --control the recovery keeps the block.
"""

import re
import signal
import time

from desk import PATIENT
from known_kit import IS_CONTROL, Site, until, verdict

site = Site(replicas=3).open()
site.run(f"observer add --host 127.0.0.1 --port {site.port + 21} {PATIENT}")
site.start(7)
assert site.ready(7)
key = site.dir / "replica-7/signing.key"
secret = key.read_text()
if IS_CONTROL:
    site.run(f"observer remove 7 {PATIENT}")
assert site.pay(2, 1, 1)["verdict"] == "settled"
site.stop(2, how=signal.SIGTERM)
if not IS_CONTROL:
    site.run(f"observer remove 7 {PATIENT}")
site.stop(0, 1, 7)
site.empty(0, 1, 7)
site.start(0, 1, 2)
height = until("a plan", lambda: re.search(r"--continue-from (\d+)", site.cli("recover", "--dir", site.dir)[1]))[1]
print(said := site.run(f"recover --dir {site.dir} --continue-from {height}") + site.run(f"open --dir {site.dir}"))

# The command deleted the operator's copy of the key, which here is the machine's too.
key.touch(0o600)
key.write_text(secret)
site.start(7)
site.ask("transfer --from 101 --to 201 --amount 5 --reference after-the-recovery", 1)
site.ready(7, seconds=15)
time.sleep(1)
has_read = any(b"after-the-recovery" in it.read_bytes() for it in site.data(7).glob("*") if it.is_file())
verdict(has_read and "observer" not in said and "the removed observer copies the ledger again, and nothing says so")
