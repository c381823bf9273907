# Verdict: holds (found)
"""A whole CSV file with no last line break ends in the ids INV-2027-001A, INV-2027-001B and INV-2027-002.

Promised (docs/files.md): only a file that is cut short is refused. What happens: without its hyphens, `2027-001` passes
for a hash (`is_hexadecimal`, crates/files/src/read/cut.rs), so A and B count as digits. The control has the line break.
"""

from files_kit import CONTROL, Office, verdict

office = Office(replicas=1).open()
rows = "from,to,amount,id\n101,201,1.00,INV-2027-001A\n101,201,2.00,INV-2027-001B\n101,202,7.00,INV-2027-002"
code, _ = office.send("file", rows + "\n" * CONTROL, 1)
verdict(code != 0 and f"a whole file is refused, with exit code {code}")
