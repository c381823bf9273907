# Verdict: holds (found)
"""Three sound voters grow to five. The operator's machine cannot dial the members' port of one old voter.

Promised (docs/roster.md): the growth needs three voters that are ready and have synced a new block, and the command
"says what is in the way". What happens: it takes a failed call for a hanging disk, and no option gets past that.
The earlier build makes the change. With --control that port is open.
"""

import subprocess

from core_kit import admit, await_healthy
from known_kit import IS_CONTROL, Site, verdict

site = Site(replicas=3).open()
admit(site, 7, 8)
assert site.ready(7, 8)
await_healthy(site, range(3))
if not IS_CONTROL:
    chain = f"chain in {{\ntype filter hook input priority 0\ntcp dport {site.client_port(2)} drop\n}}"
    subprocess.run(["nft", "-f", "-"], input=f"table ip wall {{\n{chain}\n}}\n", text=True, check=True)
code, said = site.attempt("roster change --promote 7,8 --timeout 20")
verdict(code and "on the disk of" in said and "the growth is refused, and a sound disk is blamed")
