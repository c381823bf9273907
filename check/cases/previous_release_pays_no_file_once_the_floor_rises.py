# Verdict: holds (found)
# Verdict under rules 2: fails (found)
"""A member sends its files with the command of 0.2.0, and never with --late. The operator raises the floor.

CHANGELOG.md names only `file send --late` as what would be too old, and says that `floor raise` tells of the members
that it would hurt. But that command sends `since` until the floor rises, and leaves it out for a fresh file afterwards.
So nothing warns, and then each new file is "too old". With --control the member has this release.
"""

from datetime import UTC, datetime

from desk import PATIENT
from files_kit import CONTROL, Office, verdict
from known_kit import Site
from rust_kit import pass_retention

office = Office(replicas=1).open()


def send(name: str) -> None:
    content, options = "from,to,amount\n101,201,1.00\n", f"--message-id {name} --created {datetime.now(UTC):%FT%TZ}"
    if CONTROL:
        office.send("file", content, 1, options)
    else:
        office.send_by_previous(content, options)


send("january")
floor = office.next_height()
for _ in range(100):  # Most blocks are older than the next file, as on any ledger that is in use.
    office.cli(*f"transfer --from 901 --to 902 --amount 1 {PATIENT}".split(), member=9)
Site.outlast_the_table_of_ids(office)
is_warned = "since" in office.run(f"floor show {PATIENT}")
pass_retention(office, floor)
send("february")
verdict(office.gained(201) != 200 and not is_warned and "0.2.0 cannot pay a new file, and nothing warned the operator")
