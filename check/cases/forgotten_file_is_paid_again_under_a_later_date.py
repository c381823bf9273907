# Verdict under rules 9999: holds (files)
"""CSV and a pain.001 are paid. The ledger's table of ids forgets them, and they pass retention. Each is then sent again
under its old name, with its date renewed.

Neither may be paid twice, and next month's files, which have the same rows, must be paid. No month passes here, so
the kit gives --again, which switches off the guard against equal rows within a day.
"""

import time

from files_kit import Office, credit, day, now, pain_001, redated, verdict
from rust_kit import pass_retention

office = Office(replicas=1).open()


def send_both(month: str) -> list[int]:
    message = pain_001(f"M-{month}", 101, 1, [credit("3.00", 201, 2)], when=f"<Dt>{day(-2)}</Dt>")
    return [
        office.send(f"wages-{month}", "from,to,amount\n101,201,7.00\n", 1, f"--created {now()}")[0],
        office.send("message", redated(message), 1)[0],
    ]


assert send_both("01") == [0, 0]
office.fill_the_table_of_ids()
pass_retention(office, office.next_height())
time.sleep(1)
codes, paid = send_both("01"), office.gained(201)
later = send_both("02")
verdict(
    (codes, paid) != ([1, 1], 1000) and f"the copies exit with {codes}, and {paid} cents are paid in place of 1000",
    (later, office.gained(201) - paid) != ([0, 0], 1000) and f"next month's files exit with {later}",
)
