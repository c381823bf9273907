# Verdict: holds (files)
"""A directory has the manual's columns, and its export ends each row with a comma.

Release 0.2.0 reads it. What happens: `may_be_shifted` (crates/sheet/src/lib.rs) takes the IBAN for a value that a comma
has moved, since `account` has no decimals. A directory has no amount that could be split, yet no file can be sent with
it. The control has no last comma.
"""

from files_kit import CONTROL, Office, iban, verdict

office = Office(replicas=1).open()
office.directory(*(f"2,{it},{iban(it)},BETADEFF{'' if CONTROL else ','}" for it in (201, 202)))
code, said = office.send("file", f"to,amount\n{iban(201)},700.00\n", 1, "--from 101 --message-id rent")
verdict(code != 0 and f"a sound directory is refused: {said}")
