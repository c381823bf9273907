# Verdict: holds (files)
"""Banks 1 and 3 each pay bank 2 an equal amount under the TxId `T1`, and the payment of bank 1 passes retention. Bank 2
then returns it with a pacs.004 that names only that TxId and amount.

What happens: bank 3 gets the money. The control raises no floor, and the file is refused as ambiguous.
"""

from datetime import UTC, datetime

from files_kit import CONTROL, Office, euros, interbank, pacs_004, pacs_008, parse, tag, verdict
from rust_kit import pass_retention

office = Office(replicas=1).open()
office.directory("1,101,,ALPHDEFF", "2,201,,BETANL2A", "3,301,,GAMMFRPP")


def pay(member: int, amount: str) -> None:
    payment = interbank(tag("TxId", "T1"), amount, 100 * member + 1, member, 201, 2)
    office.sent("file", pacs_008("A", [payment]), member, "--settle")


pay(1, "80.00")
floor = office.next_height()
pay(3, "80.00")
if not CONTROL:
    pass_retention(office, floor)
original = tag("OrgnlTxId", "T1") + euros("OrgnlIntrBkSttlmAmt", "80.00")
back = pacs_004("R", [original + euros("RtrdIntrBkSttlmAmt", "5.00")])
code, _ = office.send("file", back.replace(parse(back).findtext(".//CreDtTm"), datetime.now(UTC).isoformat()), 2)
fault = office.gained(301) != -8_000 and f"the return of bank 1's payment is paid to bank 3, exit {code}"
office.sent("file", back.replace(parse(back).findtext(".//CreDtTm"), datetime.now(UTC).isoformat()), 2, "--payer 3")
verdict(fault, office.gained(301) != -7_500 and "a return that names its payer is not paid")
