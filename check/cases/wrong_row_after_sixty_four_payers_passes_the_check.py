# Verdict: holds (found)
"""A bank's file debits 70 of its customers' accounts. The last row is in a currency that its account does not hold.

Promised (docs/files.md): `file send` "checks a whole file, and then pays it", and "The paying account must hold" the
currency. What happens: only the first 64 paying accounts are checked. The file is paid in part, and the wrong row's id
is used up, so the corrected file is a conflict for good. With --control the wrong row comes first: nothing is sent, and
the corrected file is paid.
"""

from files_kit import CONTROL, Office, verdict

office = Office(replicas=1, accounts=70).open()
wrong = 1 if CONTROL else 70
rows = "".join(f"fee-{nth},10{nth},201,1.00,{'USD' if nth == wrong else 'EUR'}\n" for nth in range(1, 71))
text = "id,from,to,amount,currency\n" + rows
first, paid = office.send("fees.csv", text, 1, "--count 70")[0], office.gained(201)
second = office.send("fees.csv", text.replace("USD", "EUR"), 1, "--count 70")[0]
verdict(
    (first, paid, second) != (1, 0, 0)
    and f"the wrong file paid {paid} with exit {first}, and the corrected one exits {second}"
)
