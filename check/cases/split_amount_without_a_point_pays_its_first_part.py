# Verdict: holds (files)
"""An amount whose comma lacks quotation marks pays only the part before it: 1,002,150.00 pays 1.00, 2,150.00€ pays
2.00, and 1,250 or 12,50 before an empty name pay 1.00 and 12.00.

Promised (docs/files.md): "an amount that a comma has split" refuses a file. P187.
"""

from files_kit import CONTROL, Office, verdict

office = Office(replicas=1).open()
faults = []
for nth, (columns, amount) in enumerate(
    [("reference,name", "1,002,150.00"), ("reference", "2,150.00€"), ("name", "1,250"), ("name", "12,50")]
):
    before = office.gained(201)
    office.send(
        "wages.csv",
        f"from,to,amount,{columns}\n101,201,{'2,150.00' if CONTROL else amount}\n",
        1,
        f"--message-id w{nth}",
    )
    faults.append(office.gained(201) != before and f"{amount} pays {office.gained(201) - before} cents")
verdict(*faults)
