# Verdict: holds (files)
"""Files are sent again in other forms, and new files are sent that merely look like earlier ones.

Promised (P188): a file that is sent again pays nothing twice. Each new file must be paid.
"""

import unicodedata
import uuid

from files_kit import Office, credit, iban, interbank, now, pacs_008, pain_001, tag, verdict

office, faults = Office("0.2.0", replicas=1).open(), []
office.means_copies = True
customers = [f"1,{it},{iban(it)},ALPHDEFF" for it in (102, 103)]
office.directory("1,101,,ALPHDEFF", "2,201,,BETANL2A", f"2,202,{iban(202)},BETANL2A", *customers)


def paid() -> int:
    return sum(office.gained(account) for account in (201, 202, 203))


def send(what: str, content: str | bytes, options: str, code: int, pays: int) -> None:
    before = paid()
    outcome = office.send("file", content, 1, options)[0], paid() - before
    if outcome != (code, pays):
        faults.append(f"{what} exits with {outcome[0]} and pays {outcome[1]}")


def table(rows: list[str]) -> str:
    return "from,to,amount,reference\n" + "".join(f"{row}\n" for row in rows)


def bill(payer: int, amount: str, reference: str) -> str:
    return pain_001("1", iban(payer), "ALPHDEFF", [credit(amount, iban(8), "BETANL2A", reference)])


def listed(*ids: str) -> str:
    return "id,from,to,amount\n" + "".join(f"{it},101,201,1.00\n" for it in ids)


rows = ["101,201,1.00,Rent", "101,201,2.00,Rent", f"101,{iban(202)},3.00,Wages", "101,203,4.00,Fee"]
pensions = [f"101,201,0.01,Pension {nth}" for nth in range(3000)]
transfer = interbank(tag("EndToEndId", "E") + tag("TxId", "T"), "5.00", iban(7), "ALPHDEFF", iban(8), "BETANL2A")
messages = bill(102, "1.00", "U").replace("<MsgId>1", "<MsgId>U"), pacs_008("T", [transfer])
for old in [
    (table(rows[:3]), "--message-id january"),
    (table(pensions[:2000]), "--message-id pensions"),
    (bill(102, "1.00", "A"), ""),
    (bill(7, "1.00", "B"), ""),
    *((it, "--settle") for it in messages),
]:
    assert office.send_by_previous(*old) == 0
changed = bill(103, "1.00", "A"), bill(102, "2.00", "C"), bill(7, "1.00", "C")
another = bill(9, "5.00", "D")
office.upgrade()

for old, new in [("2.00,Rent", "2.00,Heat"), ("3.00,Wages", "3.50,Pay"), (iban(202), "203"), ("101,", "104,")]:
    send(f"an old file with {new} for {old}", table(rows).replace(old, new), "--message-id january", 4, 0)
send("that file as it was", table(rows), "--message-id january --late", 0, 400)
send("the next month's", table(rows), f"--message-id february --created {now()}", 0, 1000)
for new in "0.02,Pension 777\n", "0.01,Annuity 777\n":
    edited = table(pensions).replace("0.01,Pension 777\n", new)
    send(f"a long old file with {new}", edited, "--message-id pensions", 4, 0)
send("the long file as it was", table(pensions), "--message-id pensions --late", 0, 1000)

for options in "", "--message-id other":
    for nth, message in enumerate(changed):
        send(f"correction {nth} of a message", message, options, 4, 0)
send("another customer's message", another, "", 4, 0)
for pays in 500, 0:
    send("that message with --late", another, "--late", 0, pays)
# Release 0.2.0 did not record which customer a TxId was used for, so that one is PDNG.
for old, code in zip(messages, (0, 4), strict=True):
    new = old.replace("</PmtId>", tag("UETR", uuid.uuid4()) + "</PmtId>")
    send("an old message that gained a UETR", new, "--settle", 4, 0)
    send("that message as it was", old, "--settle", code, 0)

office.upgrade(4)
named = f"--message-id accents --created {now()}"
send("a file with accents", listed("Müller-1", "Łukasz-1"), named, 0, 200)
saved = listed("Müller-1", "Łukasz-1", "Bo-1")
for encoding in "cp1250", "mac_roman", "cp850", "ascii":
    send(f"that file in {encoding}", saved.encode(encoding, "replace"), named, 4, 0)
send("that file with its accents apart", unicodedata.normalize("NFD", saved), named, 4, 0)
send("that file with a row added", saved, named, 0, 100)
for id in "Müller-2", "JAN-27", "JUN-27", "май-1", "март-1":
    send(f"a new file with the id {id}", listed(id), f"--message-id {id} --created {now()}", 0, 100)
verdict(*faults)
