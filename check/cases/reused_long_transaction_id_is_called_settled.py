# Verdict: holds (files)
"""A bank uses a TxId of 32 digits again on the next day, for an equal standing payment. Or it does so with a RtrId.

Promised (docs/files.md): "a `TxId` again, with other parties, another text or another date" exits with 4. P189, N33.
What happens: the second is called settled, with exit code 0, and is not paid.
The control has 31 digits, and two RtrIds.
"""

from files_kit import CONTROL, Office, day, euros, interbank, pacs_004, pacs_008, tag, verdict

office = Office(replicas=1).open()
id = "7".zfill(31 if CONTROL else 32)
for offset in -1, 0:
    payment = interbank(tag("EndToEndId", "RENT") + tag("TxId", id), "5.00", 101, 1, 201, 2, day(offset))
    code, _ = office.send("file", pacs_008(f"M{offset}", [payment]), 1, "--settle")
paid = office.gained(201)
for offset in -1, 0:
    back = tag("RtrId", f"R{offset * CONTROL}") + tag("OrgnlTxId", id) + euros("RtrdIntrBkSttlmAmt", "1.00")
    returned, _ = office.send("file", pacs_004(f"N{offset}", [back + tag("IntrBkSttlmDt", day(offset))]), 2)
verdict(
    code == 0 and paid == 500 and "the next day's payment under a TxId of 32 digits is called settled, and not paid",
    returned == 0 and office.gained(201) == paid - 100 and "so is the next day's partial return under one RtrId",
)
