# Verdict: holds (files)
"""One row of an export has the reference `Rent 01.27;02.27` without quotation marks, before its amount.

Promised (docs/files.md, N29): "a cell that the delimiter has split" refuses a file. What happens: that row is longer
than the header, but `may_be_shifted` (crates/sheet/src/lib.rs) takes any number with decimals to be "in its place". The
row pays 2.27 instead of 1400.00, with exit code 0.
"""

from files_kit import Office, verdict

office = Office(replicas=1).open()
table = "to;reference;amount;name\n202;Water;80.00;\n201;{};1400.00;\n"
files = (table.format(it) for it in ("Rent 01.27;02.27", '"Rent 01.27;02.27"'))
verdict(office.misread(*files, {202: 8_000, 201: 140_000}, "--from 101"))
