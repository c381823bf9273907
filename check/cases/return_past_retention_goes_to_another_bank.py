# Verdict: holds (files)
"""Banks 1 and 3 each pay bank 2 under the TxId `T1`, and the payment of bank 1 passes retention. Bank 2 then returns it
with a pacs.004.001.09 that names bank 1 where that version does, as `RtrChain/CdtrAgt`.

Promised (CHANGELOG): "Whatever bears on a party, an amount or a date is understood, or refuses the file". What happens:
bank 3 gets the money, with exit code 0. The control raises no floor, and the file is refused as ambiguous.
"""

from datetime import UTC, datetime

from files_kit import CONTROL, Office, agent, euros, interbank, pacs_004, pacs_008, parse, tag, verdict
from rust_kit import pass_retention

office = Office(replicas=1).open()
office.directory("1,101,,ALPHDEFF", "2,201,,BETANL2A", "3,301,,GAMMFRPP")


def pay(member: int, amount: str) -> None:
    payment = interbank(tag("TxId", "T1"), amount, 100 * member + 1, member, 201, 2)
    office.sent("file", pacs_008("A", [payment]), member, "--settle")


pay(1, "5.00")
floor = office.next_height()
pay(3, "80.00")
if not CONTROL:
    pass_retention(office, floor)
chain = tag("Dbtr/Pty/Nm", "Example Mill") + agent("DbtrAgt", "BETANL2A")
chain += agent("CdtrAgt", "ALPHDEFF") + tag("Cdtr/Pty/Nm", "Example Bakery")
back = pacs_004("R", [tag("OrgnlTxId", "T1") + euros("RtrdIntrBkSttlmAmt", "5.00") + tag("RtrChain", chain)])
code, _ = office.send("file", back.replace(parse(back).findtext(".//CreDtTm"), datetime.now(UTC).isoformat()), 2)
verdict(office.gained(301) != -8_000 and f"a return that names bank 1 is paid to bank 3, exit {code}")
