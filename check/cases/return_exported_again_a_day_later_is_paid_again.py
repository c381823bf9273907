# Verdict: holds (files)
"""A paid pacs.004 that returns part of a payment is exported again under its MsgId, with a new RtrId and a later date.

Promised (docs/files.md, P188): of "a message with its own ids, changed in any way", "No row is sent if one that claimed
its id now has another". What happens: `of_id` (crates/files/src/send/claim.rs) leaves out a payment's date by taking
three parts of `written`, but a return's date is its second part. The money goes back twice, with exit code 0.
The control keeps the date.
"""

import uuid

from files_kit import CONTROL, Office, day, euros, pacs_004, tag, verdict

office, uetr, first, later = Office(replicas=1).open(), uuid.uuid4(), day(-2), day(-1)
office.ask(f"transfer --from 101 --to 201 --amount 70000 --id {uetr}", 1)
for name, date in ("R-1", first), ("R-2", first if CONTROL else later):
    row = tag("RtrId", name) + tag("OrgnlUETR", uetr) + euros("RtrdIntrBkSttlmAmt", "100.00")
    code, _ = office.send("file", pacs_004("RETURNS", [row + tag("IntrBkSttlmDt", date)]), 2)
back = 70_000 - office.gained(201)
verdict(back != 10_000 and f"one return of 100.00 has paid {back} cents, with exit code {code}")
