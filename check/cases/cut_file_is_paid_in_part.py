# Verdict: holds (files)
"""K31. A payroll of two rows is cut short in the first amount. The rest looked like a whole file, and was paid."""

from files_kit import Office, verdict

office = Office(replicas=1).open()
wages = "from,to,amount\n101,201,2150.00\n101,202,980.25\n"
verdict(office.misread(wages[: wages.index("50.00")], wages, {201: 215_000, 202: 98_025}))
