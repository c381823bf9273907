# Verdict: holds (found)
"""A CSV file is cut short within the amount `"1,250.00"`, so that its quotation mark is never closed.

Promised (docs/files.md, P187): a file that ends in a cut amount, or has a stray quotation mark, is refused. What
happens: `"1,25` is paid as 1.25, which also uses the row's id up.
"""

from files_kit import Office, verdict

office = Office(replicas=1).open()
whole = 'id,from,to,amount\nINV-1,101,201,"5,000.00"\nINV-2,101,202,"1,250.00"\n'
verdict(office.misread(whole.removesuffix('0.00"\n'), whole, {201: 500_000, 202: 125_000}))
