# Verdict: holds (found)
"""A hold is made and expires above the floor. It is then confirmed under a new id, with a `since` that is retained.

docs/payment-ids.md: an id with `since` is too old only if the history above `since` is not retained. But the command
looks the id up without its `--since`. It exits with 5 and says "It may have settled" in every run, of a confirmation
that was never sent. With --control the floor stays, and it says that there is no such hold.
"""

import time

from desk import PATIENT
from known_kit import IS_CONTROL, Site, new_id, verdict

site = Site(replicas=1).open()
since = site.next_height()
if not IS_CONTROL:
    site.raise_floor(since)
site.ask(f"hold reserve 9 --from 102 --to 202 --amount 40 --lifetime-ms 100 --id {new_id()} --since {since}", 1)
time.sleep(3)
code, said = site.attempt(f"hold confirm 9 --id {new_id()} --since {since} {PATIENT}", 1)
verdict("too old" in said and f"a new id with a retained `since` is too old, and may have settled (exit {code})")
