# Verdict: holds (files)
"""K31. A payroll of two rows is cut short in the first amount, and is sent with neither --count nor --total.

What happens: the rest looks like a whole file, and is paid with exit code 0. With --control the total is given.
"""

from files_kit import CONTROL, Office, verdict

office = Office(replicas=1).open()
wages = "from,to,amount\n101,201,2150.00\n101,202,980.25\n"
office.send("wages.csv", wages[: wages.index("50.00")], 1, "--message-id wages" + " --total 3130.25" * CONTROL)
verdict(office.gained(201) != 0 and f"a row of 215000 has paid {office.gained(201)}")
