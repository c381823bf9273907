# Verdict: holds (known)
# Verdict under rules 9999: fails (known)
"""A payment with an id and a number passes retention. It is sent again with that id, another number and no `since`.

Promised (docs/payment-ids.md): an id is paid at most once, whichever process sends it.
What happens: a number exempts a request from naming `since`, so it is paid again. With --control the floor stays.
"""

from desk import PATIENT
from known_kit import IS_CONTROL, Site, new_id, until, verdict

site = Site(replicas=1).open()
line = f"transfer --from 101 --to 201 --amount 7 --id {new_id()} --seq 1 --client"
site.ask(f"{line} 5", 1)
site.fill_the_table_of_ids()
if not IS_CONTROL:
    site.raise_floor(floor := site.next_height())
    until("the floor", lambda: site.api(0, "/v1/feed?from_earliest=true")["next"]["height"] == floor)
site.attempt(f"{line} 6 {PATIENT}", 1)
verdict((paid := site.gained(201)) != 7 and f"one id of 7 paid {paid}")
