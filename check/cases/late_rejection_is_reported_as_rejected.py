# Verdict: holds (found)
"""A payee accepts one of two offers. Another of its desks then rejects both in a pacs.002, which is sent for the first
time.

Promised (P189): the report gives each transaction's true outcome, and "sent before, and not applied again" counts the
repeats. What happens: the report has the status RJCT for the offer that was paid, just as for the one that was
rejected, and so has the group. Only free text says that it was paid. The summary calls the rejection "sent before".
With --control it is accepted again.
"""

from pathlib import Path

from files_kit import CONTROL, Office, interbank, pacs_002, pacs_008, parse, tag, verdict

office = Office(replicas=1).open()
payments = [interbank(tag("EndToEndId", name) + tag("TxId", name), "500.00", 101, 1, 201, 2) for name in "AB"]
office.sent("offers.xml", pacs_008("offers", payments), 1)


def answer(name: str, status: str) -> str:
    return tag("OrgnlTxId", name) + tag("TxSts", status)


office.sent("first.xml", pacs_002("first", [answer("A", "ACCP")]), 2)
second = pacs_002("second", [answer("A", "ACCP" if CONTROL else "RJCT"), answer("B", "RJCT")])
_, said = office.send("second.xml", second, 2, "--report report.xml")
assert office.gained(201) == 50_000
report = parse(Path("report.xml").read_text())
statuses = {it.findtext("OrgnlTxId"): it.findtext("TxSts") for it in report.iter("TxInfAndSts")}
print(statuses)
verdict(
    statuses["A"] == statuses["B"] and f"a paid offer and a rejected one are both reported as {statuses['A']}",
    not CONTROL and "sent before" in said and "a rejection that was never sent before is counted as a repeat",
)
