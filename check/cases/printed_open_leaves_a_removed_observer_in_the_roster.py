# Verdict: holds (found)
"""A recovery with --key loses an observer's removal. The operator runs the `kestrel open` that `recover` prints.

Promised (docs/runbooks.md): `open` "removes any observer that `authority/dropped-replicas` lists". What happens: the
printed command lacks --key, and nothing says to add it. It opens the cluster with the observer, and then tells the
operator to stop all replicas and edit a file that is gone. With --control the operator adds --key.
"""

import re

from desk import PATIENT
from known_kit import IS_CONTROL, Site, verdict

site = Site(replicas=3).open()
site.ask("member keys add 0 --out new.key")
site.ask("member keys revoke 0 1")
site.run(f"observer add --host 127.0.0.1 --port {site.port + 21} --key new.key {PATIENT}")
assert site.pay(2, 1, 1)["verdict"] == "settled"
site.stop(2, how=15)
site.run(f"observer remove 7 --key new.key {PATIENT}")
site.stop(0, 1)
site.empty(0, 1)
site.start(0, 1, 2)
said = site.run(f"recover --dir {site.dir} --continue-from {site.offered_height()} --key new.key")
printed = re.search("`kestrel (open --dir.*?)`", said)[1]
adds_key = "--key" not in printed and (IS_CONTROL or "same --key" in said)
site.run(printed + " --key new.key" * adds_key)
verdict("observer 7" in site.run(f"observer list --key new.key {PATIENT}") and "the removed observer is back")
