# Verdict: holds (found)
"""A CSV file in cp866 has the id `12а`, whose letter is Cyrillic. It is paid, saved as UTF-8, and sent again.

Promised (docs/files.md): "the same rows, however the file was saved" pay only those that are unpaid. What happens: the
letter is 0xA0, so the first run paid the id `12`. `in_other_alphabets` (crates/files/src/text.rs) no longer gives that
reading, and the row is paid again with exit code 0. The control has `12б`.
"""

from files_kit import CONTROL, Office, verdict

office = Office(replicas=1).open()
rows = f"id,from,to,amount\n11,101,202,1.00\n12{'б' if CONTROL else 'а'},101,201,7.00\n"
office.sent("file", rows.encode("cp866"), 1)
code, _ = office.send("file", rows, 1)
verdict((paid := office.gained(201)) != 700 and f"a row of 7.00 has paid {paid} cents, with exit code {code}")
