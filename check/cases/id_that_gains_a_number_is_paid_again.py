# Verdict: holds (found)
# Verdict under rules 9999: fails (found)
"""One process pays an id. Another sends that id with a number, and is told of the first payment. It repeats that
very request once the payment is past retention.

docs/payment-ids.md: an id "is paid at most once, whichever of your processes sends it and however often", and "only if
the ledger can show that it is new". It warns only of two numbers. But the repeat is paid, since the first answer left
its number unused. With --control the first payment has that number too.
"""

from known_kit import IS_CONTROL, Site, new_id, until, verdict

site = Site(replicas=1).open()
bare = f"transfer --from 101 --to 201 --amount 700 --id {new_id()}"
numbered = f"{bare} --client 5 --seq 1"
first = site.ask(numbered if IS_CONTROL else bare, 1)
assert site.ask(numbered, 1)["height"] == first["height"]
site.fill_the_table_of_ids()
site.raise_floor(site.next_height())
until("the floor", lambda: site.api(0, "/v1/feed?from_earliest=true")["next"]["height"] != "1")
site.attempt(numbered, 1)
verdict((paid := site.gained(201)) != 700 and f"one id of 700, under one number, has paid {paid}")
