# Verdict: holds (files)
"""Messages are sent by the command of 0.3.0 and by this one, before and after rules 4, and then again.

Promised (docs/files-parties.md): each gets its first outcome, even if its details could not have been sent. The sender
is told whenever a payee lacks the parties.
"""

import uuid

from files_kit import Office, interbank, pacs_008, tag, verdict


def message(name: str, lines: int = 1) -> str:
    transaction = interbank(tag("EndToEndId", name) + tag("UETR", uuid.uuid4()), "1.00", 101, 1, 201, 2)
    text = tag("RmtInf", tag("Ustrd", "x" * 140) * lines)
    return pacs_008(name, [transaction.replace("</CdtTrfTxInf>", f"{text}</CdtTrfTxInf>")])


office = Office("0.3.0", replicas=1).open()
old, long, early, unupgraded = message("old"), message("long", 20), message("early"), message("unupgraded")
table = "from,to,amount,details\n101,201,1.00,For Example Mill\n"
assert office.send_by_previous(old, "--settle") == office.send_by_previous(long, "--settle") == 0
office.vouches = False
code, said = office.send("early", early, 1, "--settle")
assert code == 1 and "need rules 4" in said and office.gained(201) == 200
office.sent("early", early, 1, "--settle --without-details")
assert "need rules 4" in office.sent("early", early, 1, "--settle")
code, said = office.send("table.csv", table, 1)
assert code == 1 and "need rules 4" in said and office.gained(201) == 300
office.sent("table.csv", table, 1, "--without-details")

office.upgrade(rules=4)
assert office.send_by_previous(unupgraded, "--settle") == 0
for content in old, long, early, unupgraded:
    said = office.sent("again", content, 1, "--settle")
    assert "settled: 1" in said and "earlier run" in said
assert "earlier run" in office.sent("table.csv", table, 1)
new = message("new")
assert not any("warning" in office.sent("new", new, 1, "--settle") for _ in range(2))
verdict(office.gained(201) != 600 and f"six payments of 1.00 have paid {office.gained(201)} cents")
