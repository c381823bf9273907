# Verdict: holds (found)
"""A recovery leaves a disk out. Later every disk is lost, and the operator puts that one back, as `recover` advises.

Promised (P84, and the command's own words): "All up to height H is final, and would be kept", so members look up only
their answers above H. What happens: the profile shows that the first recovery gave up this disk's last blocks, but
`recover` does not compare it with the disks, and gives no warning, although `restore` does. A payment that was
acknowledged far below H is lost, and one that members were told was void stands again. With --control the disk that is
put back is from after the first recovery.
"""

import re
import shutil
import signal

from known_kit import IS_CONTROL, Site, until, verdict

site = Site(replicas=3).open()
assert site.pay(2, 1, 1)["verdict"] == "settled"
site.stop(2, how=signal.SIGTERM)
site.ask("transfer --from 301 --to 401 --amount 777", 3)
assert all(site.pay(0, seq, 1)["verdict"] == "settled" for seq in range(2, 100))
site.stop(0, 1, how=signal.SIGTERM)
shutil.copytree(site.data(0), "left-out")
site.empty(0, 1)
site.start(0, 1, 2)
site.recover()
assert site.gained(401) == 0
paid = int(site.ask("transfer --from 301 --to 501 --amount 555", 3)["height"])
site.balance(0)

site.stop(0, 1, 2, how=signal.SIGTERM)
shutil.copytree(site.data(0), "current")
site.empty(0, 1, 2)
shutil.copytree("current" if IS_CONTROL else "left-out", site.data(0), dirs_exist_ok=True)
site.start(0, 1, 2)


def advice():
    said = site.cli("recover", "--dir", site.dir)[1]
    return "every replica must answer" not in said and said


print(said := until("the advice of `recover`", advice))
found = re.search(r"All up to height (\d+) is final, and would be kept", said)
if not found or int(found[1]) < paid:
    verdict()
site.recover()
verdict(
    site.gained(501) != 555 and f"it said that it keeps all up to {found[1]}, and lost a payment at height {paid}",
    site.gained(401) != 0 and "a void payment stands again",
)
