# Verdict: holds (files)
"""0.2.0 pays one customer's message. Another customer of that bank then makes an equal one with the same MsgId, dated
in local time with no offset, as is usual. This build calls it settled, and pays nothing.

Promised (docs/files.md): "another customer's message with the same MsgId" exits with 4. N33, P189.
"""

import time

from files_kit import CONTROL, Office, credit, iban, pain_001, verdict

office = Office("0.2.0", replicas=1).open()
office.directory("1,101,,ALPHDEFF", "2,201,,BETANL2A", f"1,102,{iban(102)},ALPHDEFF", f"1,103,{iban(103)},ALPHDEFF")


def bill(payer: int) -> str:
    content = pain_001("1", iban(payer), "ALPHDEFF", [credit("1.00", iban(8), "BETANL2A")])
    return content if CONTROL else content.replace("Z</CreDtTm>", "</CreDtTm>")


office.send_by_previous(bill(7))
time.sleep(7)  # A message is dated five seconds back.
code, _ = office.send("file", bill(9), 1)
verdict(code == 0 and office.gained(201) != 200 and f"two files of 100 are settled, and {office.gained(201)} was paid")
