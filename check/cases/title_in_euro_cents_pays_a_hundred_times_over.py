# Verdict: holds (files)
"""A CSV file under the title "Amounts in euro cents" paid 1250 as 1,250.00 EUR. Only some wordings were refused."""

from files_kit import Office, verdict

office = Office(replicas=1).open()
office.means_copies = True
table, faults = "{}\nfrom;to;amount\n101;201;{}\n", []
for title in "Amounts in euro cents", "Wages (EUR cents)", "Unit: cents", "Montants en centimes":
    cents = table.format(title, "1250")
    faults.append(office.misread(cents, table.format("Wages", "12,50"), {201: 1_250}, "--currency EUR"))
    # The system that made the file may state its total in cents too.
    code, _ = office.send("cents.csv", cents, 1, "--currency EUR --total 1250")
    faults.append(code != 1 and f"a total in cents exits with {code}")
thousands = table.format("Amounts in EUR thousands", "12")
verdict(*faults, office.misread(thousands, table.format("Wages", "12000"), {201: 1_200_000}, "--currency EUR"))
