# Verdict: holds (files)
"""A bank pays between two of its own accounts by pacs.008, and returns part by pacs.004. The second run of that
pacs.004 exits with 1, and says falsely that the payment has another EndToEndId.

Promised (help): "It is safe to run this again". P189: the exit code and the report give each transaction's true
outcome. The rest of an interrupted file cannot be sent.
"""

from files_kit import CONTROL, Office, euros, iban, interbank, pacs_004, pacs_008, tag, verdict

office = Office(replicas=1).open()
office.directory("1,101,,ALPHDEFF", "2,201,,BETANL2A", f"1,102,{iban(102)},ALPHDEFF", f"1,103,{iban(103)},ALPHDEFF")
payee, bank, member = (iban(8), "BETANL2A", 2) if CONTROL else (iban(103), "ALPHDEFF", 1)
ids = tag("EndToEndId", "E") + tag("TxId", "T")
office.sent("file", pacs_008("P", [interbank(ids, "5.00", iban(102), "ALPHDEFF", payee, bank)]), 1, "--settle")
back = pacs_004("R", [tag("OrgnlEndToEndId", "E") + tag("OrgnlTxId", "T") + euros("RtrdIntrBkSttlmAmt", "1.00")])
office.sent("file", back, member)
code, said = office.send("file", back, member)
verdict(code != 0 and f"the repeat of a settled return exits with {code}: {said}")
