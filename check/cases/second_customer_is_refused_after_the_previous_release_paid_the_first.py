# Verdict: holds (files)
"""0.2.0 pays one customer's message. Another listed customer pays the same payee another amount under the same MsgId.
That is refused as sent before under another id, and --message-id does not help.

Promised (docs/files.md): for "another customer's message with the same MsgId ... Name that message with --message-
id".
Now it is an old file, which --late pays.
"""

from files_kit import Office, credit, iban, pain_001, verdict

office = Office("0.2.0", replicas=1).open()
office.directory("1,101,,ALPHDEFF", "2,201,,BETANL2A", f"1,102,{iban(102)},ALPHDEFF", f"1,103,{iban(103)},ALPHDEFF")
first, second = (
    pain_001("1", iban(payer), "ALPHDEFF", [credit(amount, iban(8), "BETANL2A")])
    for payer, amount in [(102, "1.00"), (103, "7.00")]
)
office.send_by_previous(first)
assert office.send("file", second, 1)[0] == 4
code, _ = office.send("file", second, 1, "--late")
verdict(office.gained(103) != -700 and f"the message exits with {code}, and is not paid")
