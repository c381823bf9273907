# Verdict: holds (files)
"""An amount whose comma lacks quotation marks pays only the part before it: 1,002,150.00 pays 1.00, 2,150.00€ pays
2.00, and 1,250 or 12,50 before an empty name pay 1.00 and 12.00.

Promised (docs/files.md): "an amount that a comma has split" refuses a file. P187.
"""

from files_kit import Office, verdict

office = Office(replicas=1).open()
office.ask("transfer --from 102 --to 101 --amount 100000000", 1)
faults = []
for columns, split, sound, cents in [
    ("reference,name", "1,002,150.00", "1,002,150.00", 100_215_000),
    ("reference", "2,150.00€", "2,150.00€", 215_000),
    ("name", "1,250", "1,250.00", 125_000),
    ("name", "12,50", "12,50", 1_250),
]:
    table = f"from,to,amount,{columns}\n101,201,{{}}\n"
    faults.append(office.misread(table.format(split), table.format(f'"{sound}"'), {201: cents}))
verdict(*faults)
