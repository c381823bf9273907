# Verdict: holds (found)
"""An export with semicolons writes the reference `Invoices 17;18` without quotation marks, before the amount.

Promised (docs/files.md, P187, N29): any usual delimiter and any order of columns are read rightly, or the file is
refused. What happens: the row has more cells than the header, but is paid, with 18.00 in place of 2500.00. Tabs and
bars do the same.
"""

from files_kit import Office, verdict

office = Office(replicas=1).open()
table = "from;to;reference;amount;name\n101;205;Invoice 16;10.00;\n101;201;{};2500.00;\n"
files = [table.format(it) for it in ("Invoices 17;18", '"Invoices 17;18"')]
verdict(*(office.misread(*(it.replace(";", mark) for it in files), {205: 1_000, 201: 250_000}) for mark in ";\t|,"))
