# Verdict: holds (found)
"""Orders remove two observers whose site was stolen. Each removal is then repeated, as documented, and two more are
added.

Promised (`kestrel observer remove --help`): "its key is never admitted again".
What happens: the second repeat says "there is no observer 8", and the next observer 8 gets the stolen key in silence.
Cause: `update_files` (cli/src/member/roster_order.rs) takes every observer that the roster lacks out of the profile,
but lists and deletes only the named one's key. The guard in `Newcomer::prepare` needs that entry of the profile. With
--control each removal is repeated before the next is ordered.
"""

import re

from known_kit import IS_CONTROL, Site, verdict

site = Site(replicas=1, signed=True).open()


def add(*offsets):
    for offset in offsets:
        site.order(line := f"observer add --port {site.port + offset}")
        site.ask(line)
    return set(re.findall(r"with the key (\w+)", site.run("observer list")))


stolen = add(21, 24)
for i in 7, 8:
    site.order(f"observer remove {i}")
    if IS_CONTROL:
        site.ask(f"observer remove {i}")
for i in 7, 8:
    site.attempt(f"observer remove {i}")
verdict(add(27, 30) & stolen and "a new observer is admitted with the key of one that was removed")
