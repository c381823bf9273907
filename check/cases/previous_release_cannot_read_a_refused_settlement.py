# Verdict: holds (P131)
"""The operator's program of 0.3.0 records a settlement in a currency that has since been given a settlement model.

Promised (docs/versions.md): an old operation gets no refusal that older clients cannot read. The ledger has refused
this one for good, so the program must not take the replica for broken and call the outcome unknown.
"""

import os

from desk import PATIENT
from files_kit import START
from known_kit import Site, verdict

previous = START / os.environ["KESTREL_PREVIOUS"]
site = Site(replicas=1, accounts=1, init=["--net", "EUR"]).open()
site.run(f"transfer --from 101 --to 201 --amount 250 {PATIENT}", 1)
site.run(f"day close 2020-01-01 {PATIENT}")
code, said = site.cli("day", "settle", "2020-01-01", "--member", 1, "--paid", 250, program=previous)
assert site.gained(101) == -250
verdict(code not in (1, 3) and f"it exits with {code}: {said.splitlines()[0]}")
