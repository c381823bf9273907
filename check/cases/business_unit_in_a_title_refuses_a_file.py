# Verdict: holds (files)
"""Sound files that 0.2.0 reads are refused: a title that names a business unit is taken to name a currency or a scale,
and a reference such as 123.45/AB after a whole amount for a split amount.

Promised (docs/files.md): a file may have "a title above its header". N29.
"""

from files_kit import CONTROL, Office, verdict

office = Office(replicas=1).open()
office.means_copies = True
table = "from,to,amount,reference\n101,201,50,{}\n"
titles = [
    "Business unit: Thousand Oaks",
    "Unit: Minor Works",
    "Unit: Sterling House",
    "Wages in EUR (cents as decimals)",
]
files = [f"{title}\n{table.format('Rent')}" for title in (["Branch: Thousand Oaks"] if CONTROL else titles)]
files.append(table.format("AB/123.45" if CONTROL else "123.45/AB"))
codes = [office.send(f"{n}.csv", it, 1, "--currency EUR --total 50.00")[0] for n, it in enumerate(files)]
verdict((any(codes) or office.gained(201) != 5_000 * len(files)) and f"sound files exit with {codes}")
