# Verdict: holds (found)
"""A pacs.008 numbers its TxIds by row. After its offer is accepted, another invoice is added above. The payee accepts.

Promised (P188): a row that has changed its id is not paid again. The known issue names only UETRs that are drawn again.
What happens: `Fate::Accepted` in `has_changed_id` (crates/files/src/send/id_claims.rs) forgets the claim although
another row now has T1. INV-11 is offered again as T2, and INV-12 is a conflict. The control adds the row below.
"""

from files_kit import CONTROL, Office, interbank, pacs_002, pacs_008, tag, verdict

office = Office(replicas=1).open()
for invoices in [11], [11, 12] if CONTROL else [12, 11]:
    rows = [
        interbank(tag("EndToEndId", f"INV-{it}") + tag("TxId", f"T{at}"), f"{it}.00", 101, 1, 190 + it, 2)
        for at, it in enumerate(invoices, 1)
    ]
    office.send("file", pacs_008("BILLS", rows), 1)
    answer = tag("OrgnlTxId", f"T{len(rows)}") + tag("TxSts", "ACCP")
    office.send("answer", pacs_002(f"YES-{len(rows)}", [answer]), 2, "--payer 1")
verdict((paid := office.gained(201)) != 1100 and f"an invoice of 11.00 has paid {paid} cents")
