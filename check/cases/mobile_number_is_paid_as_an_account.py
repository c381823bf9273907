# Verdict: holds (files)
"""A pacs.008 names its payee by a mobile number, `+205` for short, beside a BIC whose bank has the account 205.

Promised (docs/files.md): a customer who is not listed is paid at the bank's settlement account. What happened: the plus
sign was read as a number's sign, so account 205 was paid. Every other identifier that is a number is tried here too.
"""

from files_kit import Office, iban, interbank, pacs_008, tag, verdict

office, banks = Office(replicas=1).open(), ["1,101,,AAAADEFF", "2,201,,BBBBDEFF", f"2,205,{iban(5)},BBBBDEFF"]
office.directory(*banks)


def pay(name: str, number: str, bank: str | None) -> int:
    payment = interbank(tag("TxId", name), "3.00", 101, 1, tag("Id", number), bank)
    return office.send("file", pacs_008(name, [payment]), 1, "--settle")[0]


assert pay("mobile", "+205", "BBBBDEFF") == 0
doubtful = {
    "a mobile number alone": pay("a", "+205", None),
    "a number with a zero before it, beside a BIC": pay("b", "0205", "BBBBDEFF"),
    "a member with a sign": pay("c", "205", tag("ClrSysMmbId/MmbId", "+2")),
    "a payee with a sign in CSV": office.send("d", "from,to,amount\n101,+205,3.00\n", 1)[0],
    "a payer with a sign": office.send("e", "to,amount\n205,3.00\n", 1, "--from +101")[0],
}
for row in f"2,+205,{iban(5)},", f"+2,205,{iban(5)},":
    office.directory(row)
    doubtful[f"the directory's row {row}"] = office.send("f", f"from,to,amount\n101,{iban(5)},3.00\n", 1)[0]
office.directory(*banks)
assert pay("listed", "205", "BBBBDEFF") == 0
verdict(
    (gains := (office.gained(201), office.gained(205))) != (300, 300) and f"accounts 201 and 205 gained {gains}",
    *(code != 1 and f"{what} exits with {code}" for what, code in doubtful.items()),
)
