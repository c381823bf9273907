# Verdict: holds (files)
"""A CSV file under the title "Amounts in euro cents" pays 1250 as 1,250.00 EUR. Under "Amounts in cents" it is
refused.

Promised (docs/files.md): "a title that names another currency or unit" refuses a file. P187.
"""

from files_kit import CONTROL, Office, verdict

office = Office(replicas=1).open()
titles = [
    "Amounts in euro cents",
    "Amounts in EUR cents",
    "Wages (EUR cents)",
    "Unit: cents",
    "Amounts in EUR thousands",
]
faults = []
for nth, title in enumerate(["Amounts in cents"] if CONTROL else titles):
    code, _ = office.send("wages.csv", f"{title}\nfrom,to,amount\n101,201,1250\n", 1, f"--message-id wages-{nth}")
    faults.append(code == 0 and f"1250 under {title!r} pays 1250.00 EUR")
verdict(*faults)
