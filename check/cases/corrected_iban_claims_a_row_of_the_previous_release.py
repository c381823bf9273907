# Verdict: holds (files)
"""0.2.0 pays a row with an id. This build sends it with a corrected IBAN at the same bank, and calls it settled. From
then on it calls the row that was truly paid a conflict, used with another payee.

Promised (docs/files.md): "A changed row is a conflict". P189: each transaction has its true outcome.
The ledger cannot tell the two apart, so both must be PDNG, with the payment's place.
"""

from pathlib import Path

from files_kit import Office, iban, parse, verdict

office = Office("0.2.0", replicas=1).open()
office.directory("1,101,,ALPHDEFF", "2,201,,BETANL2A", f"1,102,{iban(102)},ALPHDEFF", f"1,103,{iban(103)},ALPHDEFF")
table = "from,to,bic,amount,id\n101,{},BETANL2A,1.00,INV-1\n"
office.send_by_previous(table.format(iban(8)))
faults = []
for payee in 9, 8:
    code, _ = office.send("file", table.format(iban(payee)), 1, "--report report.xml")
    (row,) = parse(Path("report.xml").read_text()).iter("TxInfAndSts")
    told = code, row.findtext("TxSts"), row.findtext("ClrSysRef")
    faults.append((told[:2] != (4, "PDNG") or not told[2]) and f"the row for customer {payee} is {told}")
verdict(*faults, office.gained(201) != 100 and "the row is not paid once")
