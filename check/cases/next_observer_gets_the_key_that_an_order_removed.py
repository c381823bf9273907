# Verdict: holds (found)
"""An order removes a stolen observer. Its successor is proposed before `observer remove` is repeated.

Promised (`kestrel observer remove --help`, N56): "its key is never admitted again". `observer add` makes "a new key".
What happens: the successor, at another address, gets the free id and with it the old replica-7/signing.key. Nothing
says so, although the profile still lists that key for an observer that the roster lacks.
Cause: `keep_key` (cli/src/member/newcomer.rs) takes any key that it finds, and only the repeat of the removal, not
`order submit`, deletes and lists it. With --control the removal is repeated first, as docs/observers.md says.
"""

import re

from known_kit import IS_CONTROL, Site, verdict

site = Site(replicas=3, signed=True).open()


def add(port):
    site.order(line := f"observer add --port {port}")
    site.ask(line)
    return re.search(r"with the key (\w+)", site.run("observer list"))[1]


stolen = add(site.port + 21)
site.order("observer remove 7")
if IS_CONTROL or "observer remove 7" in site.attempt(f"observer add --port {site.port + 24} --propose early")[1]:
    site.ask("observer remove 7")
verdict(add(site.port + 24) == stolen and "the next observer is admitted with the key of the one that was removed")
