# Verdict: fails (lost-refusal)
"""Two payments by id are refused, and a recovery loses that. One has a time as its `since`, and the other the checked
token of a block that is lost. The same commands are run again.

Each carries just the evidence by which the connector holds an instruction back.
With --control the commands name their timeline.
"""

import uuid

from after_recovery_kit import lose_two
from desk import PATIENT
from files_kit import CONTROL, Office, now, verdict

office = Office(replicas=3).open()
office.api(2, f"/v1/accounts/101?token={office.next_height()}")
office.stop(2)
office.next_height()
office.api(0, "/v1/accounts/101")
payment = f"transfer --from 101 --to 201 --amount 100000001 {PATIENT}" + " --timeline 0" * CONTROL
lines = [f"{payment} --id {uuid.uuid4()} --since {since}" for since in (now(), office.token)]
for line in lines:
    office.run(line, 1, exits=3)
lose_two(office)
for account in 102, 103:
    office.ask(f"transfer --from {account} --to 101 --amount 100000000", 1)
codes = [office.attempt(line, 1)[0] for line in lines]
verdict((paid := office.gained(201)) and f"{paid} cents that were refused before the recovery have settled: {codes}")
