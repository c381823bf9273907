# Verdict: holds (found)
"""A file whose ids are hexadecimal, in groups of four, is cut within its last id. Then the whole file is sent.

Promised (docs/files.md): a file counts as cut short if it ends "in only the start of an id ... like those above it".
What happens: `is_hexadecimal` (crates/files/src/read/cut.rs) wants seven digits in a row, so the cut
passes and the row is paid under both ids. The control does not cut the file.
"""

from files_kit import CONTROL, Office, verdict

office = Office(replicas=1).open()
whole = "from,to,amount,id\n101,202,1.00,7F0C-1A52-3B1E\n101,202,2.00,B31E-4C7D-9A55\n101,201,7.00,9A55-0D2F-6E8B\n"
office.send("file", whole if CONTROL else whole[:-4], 1)
office.send("file", whole, 1)
verdict((paid := office.gained(201)) != 700 and f"a row of 7.00 has paid {paid} cents")
