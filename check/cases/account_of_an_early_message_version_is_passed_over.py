# Verdict: holds (found)
"""A pain.001.001.02 names its accounts as that version must, by `PrtryAcct/Id` or `BBAN`, beside their BICs.

Promised (docs/files.md, N30, N32, N33): a message may be of any version, a listed number is that account, and
different payments are each paid. What happens: those accounts are passed over in silence. So money moves between the
settlement accounts in place of the listed ones, and a second customer's message is called settled and is not paid.
The control names the same accounts by `Othr/Id`.
"""

from files_kit import CONTROL, Office, day, euros, message, tag, verdict


def initiation(id: str, form: str, payer: int, payee: int, amount: str) -> str:
    form = "Othr/Id" if CONTROL else form
    credit = tag("PmtId/EndToEndId", "NOTPROVIDED") + tag("Amt", euros("InstdAmt", amount))
    credit += tag("CdtrAgt/FinInstnId/BIC", "BETANL2A") + tag(f"CdtrAcct/Id/{form}", payee)
    group = tag("PmtMtd", "TRF") + tag("ReqdExctnDt", day()) + tag("Dbtr/Nm", f"Customer {payer}")
    group += tag(f"DbtrAcct/Id/{form}", payer) + tag("DbtrAgt/FinInstnId/BIC", "ALPHDEFF") + tag("CdtTrfTxInf", credit)
    header = tag("NbOfTxs", 1) + tag("Grpg", "MIXD") + tag("InitgPty/Nm", f"Customer {payer}")
    return message("pain.001.001.02", "pain.001.001.02", id, header, tag("PmtInf", group))


office = Office(replicas=1).open()
office.directory(
    "1,101,,ALPHDEFF", "2,201,,BETANL2A", "1,102,DE89370400440532013000,ALPHDEFF", "2,202,NL91ABNA0417164300,BETANL2A"
)
office.send("file", initiation("RENT", "PrtryAcct/Id", 102, 202, "700.00"), 1)
print(gains := {it: office.gained(it) for it in (101, 102, 201, 202)})
customers = (5550001, 7770001), (5550002, 7770002)
codes = [office.send("file", initiation("1", "BBAN", *it, "50.00"), 1)[0] for it in customers]
paid = office.gained(201) - gains[201]
verdict(
    gains[201] != 0 and "a payment from 102 to 202 was made from 101 to 201",
    paid != 5_000 * codes.count(0) and f"two customers' payments of 50.00 exit with {codes}, and pay {paid} cents",
)
