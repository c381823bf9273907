# Verdict: holds (found)
"""A bank sends each month's wages as CSV with plain ids that it never uses twice, always as `--message-id wages`.

Promised (docs/files.md): CSV with plain ids, changed in any way, "pays the unused ids", and a file that is newer than
all history past retention "pays what has not been paid". What happens: once January is past retention, the ledger's
lasting table still has its claim, which is too old to read. No later file is ever paid. With --control the floor stays.
Now a name stands for one file. Its second use must be refused with a way on, and that must pay.
"""

import time

from files_kit import CONTROL, Office, verdict

office = Office(replicas=1).open()


def send(month: int, name: str = "wages") -> tuple[int, str]:
    time.sleep(1)
    created = time.strftime("%FT%TZ", time.gmtime())
    rows = f"id,from,to,amount\nWAGE-{month}-A,101,201,10.00\nWAGE-{month}-B,101,202,20.00\n"
    return office.send(f"wages-{month}.csv", rows, 1, f"--message-id {name} --created {created}")


assert [send(1)[0], send(2)[0], send(2, "february")[0]] == [0, 4, 0]
floor = office.next_height()
if not CONTROL:
    office.raise_floor(floor)
    while office.api(0, "/v1/feed?from_earliest=true")["next"]["height"] != floor:
        time.sleep(0.1)
code, said = send(3)
assert office.gained(201) == 2_000 and "name" in said and code == (4 if CONTROL else 1)
codes = [send(month, f"wages-{month}")[0] for month in (3, 4)]
verdict(office.gained(201) != 4_000 and f"two new files of new ids paid nothing, and exit with {codes}")
