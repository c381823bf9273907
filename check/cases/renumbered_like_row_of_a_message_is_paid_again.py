# Verdict: holds (found)
"""A pacs.008 numbers its TxIds by row, and has no EndToEndIds. After it is paid, an equal invoice is added above.

Promised (docs/files.md, P188): "No row is sent if one that claimed its id now has another". What happens:
the two are like rows, and `has_changed_id` (crates/files/src/send/id_claims.rs) counts T1 as kept although another
text has it now. Invoice 11 is paid again under T2, and invoice 12 is a conflict. The control adds the row below.
"""

from files_kit import CONTROL, Office, interbank, pacs_008, tag, verdict


def export(*invoices: int) -> str:
    rows = []
    for at, invoice in enumerate(invoices, 1):
        row = interbank(tag("EndToEndId", "NOTPROVIDED") + tag("TxId", f"T{at}"), "700.00", 101, 1, 201, 2)
        rows.append(row.replace("</CdtTrfTxInf>", tag("RmtInf/Ustrd", f"Invoice {invoice}") + "</CdtTrfTxInf>"))
    return pacs_008("BILLS", rows)


office = Office(replicas=1).open()
office.sent("file", export(11), 1, "--settle")
office.send("file", export(11, 12) if CONTROL else export(12, 11), 1, "--settle")
paid = office.run("statement 201", 2).count("Invoice 11")
verdict(paid != 1 and f"invoice 11 is paid {paid} times")
