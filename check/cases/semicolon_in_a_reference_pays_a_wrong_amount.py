# Verdict: holds (found)
"""An export with semicolons writes the reference `Invoices 17;18` without quotation marks, before the amount.

Promised (docs/files.md, P187, N29): any usual delimiter and any order of columns are read rightly, or the file is
refused. What happens: the row has more cells than the header, but is paid, with 18.00 in place of 2500.00. Tabs and
bars do the same. The control is the same file with commas, which is refused.
"""

from files_kit import CONTROL, Office, verdict

office, faults = Office(replicas=1).open(), []
for payee, delimiter in enumerate("," if CONTROL else ";\t|", 201):
    rows = f"from;to;reference;amount;name\n101;205;Invoice 16;10.00;\n101;{payee};Invoices 17;18;2500.00;\n"
    code, _ = office.send("file", rows.replace(";", delimiter), 1, f"--message-id bills-{payee}")
    if (paid := office.gained(payee)) not in (0, 250_000):
        faults.append(f"with {delimiter!r}, 2500.00 was paid as {paid} cents, with exit code {code}")
verdict(*faults)
