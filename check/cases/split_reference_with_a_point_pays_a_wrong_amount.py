# Verdict: holds (files)
"""One row of an export has the reference `Rent 01.27;02.27` without quotation marks, before its amount.

Promised (docs/files.md, N29): "a cell that the delimiter has split" refuses a file. What happens: that row is longer
than the header, but `may_be_shifted` (crates/sheet/src/lib.rs) takes any number with decimals to be "in its place". The
row pays 2.27 instead of 1400.00, with exit code 0. The control writes `01/27;02`, and is refused.
"""

from files_kit import CONTROL, Office, verdict

office = Office(replicas=1).open()
text = f"to;reference;amount;name\n202;Water;80.00;\n201;Rent {'01/27;02' if CONTROL else '01.27;02.27'};1400.00;\n"
code, _ = office.send("file", text, 1, "--from 101 --message-id rents")
verdict((paid := office.gained(201)) not in (0, 140_000) and f"1400.00 paid {paid} cents, with exit code {code}")
