# Verdict: holds (files)
"""K17. A file without ids is paid, corrected and sent again. Two customers also choose one MsgId.

Promised (docs/files.md): a changed file is refused, and each customer's message is paid once.
In 0.2.0 a corrected reference or account, or a payee named by number in place of its IBAN, is paid again.
"""

from files_kit import Office, credit, day, iban, pain_001, tag, verdict

office, faults = Office(replicas=1).open(), []
office.directory("1,101,,ALPHDEFF", f"2,201,{iban(201)},BETANL2A")


def send(what: str, content: str, options: str, code: int, pays: int) -> None:
    before = office.gained(201) + office.gained(202)
    outcome = office.send("file", content, 1, options)[0], office.gained(201) + office.gained(202) - before
    if outcome != (code, pays):
        faults.append(f"{what} exits with {outcome[0]} and pays {outcome[1]}")


wages, name = f"from,to,amount,reference\n101,{iban(201)},5.00,Wages for Zoë\n", "--message-id wages"
send("a payroll", wages, name, 0, 500)
for old, new in ("Wages", "Pay"), ("ë", "e\u0308"), ("101,", "102,"), (iban(201), "201"), (iban(201), "202"):
    send(f"the payroll with {new} for {old}", wages.replace(old, new), name, 4, 0)
send("the payroll with ids", wages.replace("from", "id,from").replace("\n101", "\nw-1,101"), name, 4, 0)
send("the payroll as a spreadsheet saves it", wages.replace(",", ";").replace("5.00", "5"), name, 0, 0)
send("the payroll with a further row", f"{wages}101,202,1.00,\n", name, 0, 100)
send("its first version", wages, name, 0, 0)


def fee(customer: int, reference: str = "FEE", offset: int = 0) -> str:
    return pain_001(
        "1", iban(customer), "ALPHDEFF", [credit("1.20", iban(201), None, reference)], when=tag("Dt", day(offset))
    )


first, corrected, redated, second = fee(7), fee(7, "DUES"), fee(7, offset=-2), fee(8, "RENT")
send("a message", first, "", 0, 120)
send("that message for another day", redated, "", 4, 0)
send("its correction under a new name", corrected, "--message-id a", 4, 0)
send("another customer's equal message under a new name", fee(9), "--message-id c", 4, 0)
send("that message with a new MsgId", fee(9).replace("<MsgId>1", "<MsgId>2"), "", 0, 120)
for options, code, pays in [
    ("", 4, 0),
    ("--message-id a", 0, 120),
    ("--message-id a", 0, 0),
    ("--message-id b", 4, 0),
    ("", 4, 0),
]:
    send(f"another customer's message with `{options}`", second, options, code, pays)
send("the first message again", first, "", 0, 0)
rows = [credit("1.20", iban(201), None, reference) for reference in ("FEE", "RENT")]
send("the first message with a row of the second", pain_001("1", iban(7), "ALPHDEFF", rows), "", 4, 0)
verdict(*faults)
