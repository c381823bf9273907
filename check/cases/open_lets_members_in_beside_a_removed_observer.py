# Verdict: holds (K32)
"""Approvals are required. An order removes an observer, and a recovery loses that block.

Promised (`kestrel observer remove --help`): "its key is never admitted again". What happened: `open` only named the
observer, and let the members in.
"""

import re

from desk import PATIENT
from known_kit import Site, until, verdict

site = Site(replicas=3, signed=True).open()
site.admit(7)
site.stop(7)
site.empty(7)
assert site.api(2, f"/v1/accounts/101?token={site.next_height()}")["account"]
site.stop(2, how=15)
site.order("observer remove 7")
site.run(f"observer remove 7 {PATIENT}")
site.stop(0, 1)
site.empty(0, 1)
site.start(0, 1, 2)

options = f"--dir {site.dir} --order {site.approved(f'recover --dir {site.dir}')}"
height = until("a plan", lambda: re.search(r"--continue-from (\d+)", site.cli("recover", *options.split())[1]))[1]
site.run(f"recover {options} --continue-from {height}")
if site.attempt(f"open {options}")[0]:
    site.order("observer remove 7")
    site.run(f"open {options}")
site.next_height()
verdict("observer 7" in site.run(f"observer list {PATIENT}") and "the removed observer is back in an open cluster")
