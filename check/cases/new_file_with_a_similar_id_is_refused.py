# Verdict: holds (files)
"""A new CSV file, under its own message id, is refused whole because one of its unused ids resembles one of an earlier
file: sixteen digits that end in 0, 4711.1 after 4711.10, or 1 after 0001. Its payer, its amount and its payee's
IBAN all differ.

Promised (docs/files.md): an id is "any text that you never use for another payment", and 123 is plain.
"""

from files_kit import CONTROL, Office, iban, verdict

office = Office(replicas=1).open()
office.directory("1,101,,ALPHDEFF", "2,201,,BETANL2A", f"1,102,{iban(102)},ALPHDEFF", f"1,103,{iban(103)},ALPHDEFF")
faults = []
for nth, (earlier, later) in enumerate(
    [("2027010900000011", "2027010900000010"), ("4711.10", "4711.1"), ("0001", "1")]
):
    header, id = "id,from,to,bic,amount\n", f"N{later}" if CONTROL else later
    office.sent("file", f"{header}{earlier},101,{iban(8)},BETANL2A,1.00\n", 1, f"--message-id bills-{nth}")
    code, _ = office.send("file", f"{header}{id},102,{iban(9)},BETANL2A,77.00\n", 1, f"--message-id wages-{nth}")
    faults.append(code != 0 and f"{later} is refused after {earlier}")
verdict(*faults)
