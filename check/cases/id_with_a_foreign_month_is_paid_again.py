# Verdict: holds (files)
"""A CSV file with a --message-id has the id `MAI-27`, and is sent again with `Mai 27`, a German spreadsheet's date.

Promised (docs/files.md): an id is plain only "if no spreadsheet or encoding changes it", and beside the others
--message-id has a claim refuse their change. What happens: only English months are known, so the row is paid again.
The control has `MAY-27`.
"""

from files_kit import CONTROL, Office, verdict

office = Office(replicas=1).open()
for id in ("MAY-27", "May 27") if CONTROL else ("MAI-27", "Mai 27"):
    code, _ = office.send("file", f"id;from;to;amount\n{id};101;201;950,00\n", 1, "--message-id miete-2027-05")
verdict(office.gained(201) != 95_000 and f"a named file whose id was saved as a date is paid again, exit {code}")
