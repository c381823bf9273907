# Verdict: fails (files)
"""K31. A payroll of two rows is cut short after the first, and is sent with neither --count nor --total.

What happens: the rest is a whole file, and is paid with exit code 0. With --control the count is given.
"""

from files_kit import CONTROL, Office, verdict

office = Office(replicas=1).open()
wages = "from,to,amount\n101,201,2150.00\n101,202,980.25\n"
code, _ = office.send("wages.csv", wages[: wages.index("101,202")], 1, "--message-id wages" + " --count 2" * CONTROL)
verdict(code == 0 and "one of two rows is paid, with exit code 0")
