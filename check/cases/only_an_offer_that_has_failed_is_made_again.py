# Verdict: holds (files)
"""A pacs.008 is exported three times under its MsgId, each time with a new UETR. Its payee rejects the first offer,
and accepts the second.

Hoped for: a row may take another id only if its payment has failed.
Now a rejected offer is made again under a new MsgId.
"""

import uuid

from files_kit import Office, interbank, pacs_008, tag, verdict

office, codes = Office(replicas=1).open(), []
for name, answer in ("A", "reject --reason AC04"), ("A", None), ("B", "accept"), ("B", None):
    uetr = uuid.uuid4()
    row = interbank(tag("EndToEndId", "BILL-1") + tag("UETR", uetr), "5.00", 101, 1, 201, 2)
    codes.append(office.send("file", pacs_008(name, [row]), 1)[0])
    if answer and codes[-1] == 0:
        office.run(f"offer {answer} {uetr} --payer 1", 2)
assert codes[:3] == [0, 4, 0]
verdict(codes[3] != 4 and "a transaction that was accepted is offered again")
