# Verdict under rules 9999: holds (files)
"""A script names every month's payroll `wages`, which 0.4.0 paid once the last was past retention. This month's has
the same first row and other rows after it. It is refused, with the advice to give it a name of its own.

Under that name it must be paid: no file has paid these rows. With --control the refused run is left out.
"""

import time

from files_kit import CONTROL, Office, now, verdict
from rust_kit import pass_retention

office = Office(replicas=1).open()
office.vouches = False
office.sent("wages", "from,to,amount\n101,201,7.00\n101,202,1.00\n", 1, f"--created {now()}")
office.fill_the_table_of_ids()
pass_retention(office, office.next_height())
time.sleep(1)
rows, options = "from,to,amount\n101,201,7.00\n101,202,2.00\n", f"--created {now()}"
if not CONTROL:
    assert office.send("wages", rows, 1, options)[0] == 1
code, said = office.send("wages-02", rows, 1, options)
verdict(code != 0 and f"rows that were never sent exit with {code}, as a copy that may have been paid")
