# Verdict: holds (found)
"""Approvals are required. The operator has retired some of a member's clients as docs/limits.md shows, with --keep.
Later it gives the same command with a higher --last, as an order.

Promised (docs/limits.md): "retire the clients by an order, and then run the command without `--propose`". Without
approvals the command passes over a span that is retired. Its first command was refused, which once stopped the rest,
and `order submit` said "Those clients are retired" while the new ones still paid.
With --control there was no first retirement.
"""

from desk import PATIENT
from known_kit import IS_CONTROL, Site, verdict

site = Site(replicas=1, signed=True).open()
retire = "member retire-clients 1 --first 1000 --keep 2001,2002 --last"
if not IS_CONTROL:
    site.order(f"{retire} 9999")
code, said = site.attempt(f"order submit {site.approved(f'{retire} 99999')} {PATIENT}")
site.attempt(f"{retire} 99999 {PATIENT}")
paid, _ = site.attempt(f"transfer --from 101 --to 201 --amount 7 --client 50000 --seq 1 {PATIENT}", member=1)
verdict((code, paid) != (0, 4) and f"a client of the span exits with {paid}, after `order submit` has said: {said}")
