# Verdict: holds (found)
"""One of two like rows is withheld, as its TxId was used before. The paid one is then exported under a new TxId.

Promised (docs/files.md, P188): "No row is sent if one that claimed its id now has another". What happens: the withheld
row leaves the first slot free, and `missing_among` (crates/files/src/send/id_claims.rs) stops reading
there. The row is paid again with exit code 0. Slots go by the ids' order, so both orders are tried. The control
withholds no row.
"""

from files_kit import CONTROL, Office, day, interbank, pacs_008, tag, verdict

office = Office(replicas=1).open()


def send(member: int, name: str, *rows: tuple[str, str], date: str = day(-1)) -> None:
    def row(id: str, text: str) -> str:
        ids = tag("EndToEndId", "NOTPROVIDED") + tag("TxId", id)
        row = interbank(ids, "700.00", 100 * member + 1, member, 201, 2, date)
        return row.replace("</CdtTrfTxInf>", tag("RmtInf/Ustrd", text) + "</CdtTrfTxInf>")

    office.send("file", pacs_008(name, [row(*it) for it in rows]), member, "--settle")


for member, used, fresh in (1, "T1", "T2"), (3, "T2", "T1"):
    if not CONTROL:
        send(member, "MONDAY", (used, "Invoice 11"), date=day(-3))
    send(member, "TUESDAY", (used, "Invoice 11"), (fresh, "Invoice 12"))
    send(member, "TUESDAY", ("T3", "Invoice 12"))
verdict((paid := office.gained(201)) != 280_000 and f"four invoices of 700.00 have paid {paid} cents")
