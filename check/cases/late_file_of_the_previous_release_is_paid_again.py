# Verdict: holds (files)
"""Release 0.3.0 pays CSV with ids and no name, with --late. Past retention, this build sends it with a name and --late.

Promised (docs/files.md): a file that was sent with --late before the retained history sends nothing. Release 0.3.0
recorded that run under the file's first id, and not under a name.
"""

from files_kit import Office, verdict
from rust_kit import pass_retention

office, table = Office("0.3.0", replicas=1).open(), "id,from,to,amount\n{},101,201,0.07\n"
assert office.send_by_previous(table.format("rent-1"), "--late") == 0
office.upgrade(4)
pass_retention(office, office.next_height())
code, _ = office.send("rent", table.format("rent-1") + "rent-2,101,202,0.07\n", 1, "--late")
office.sent("other", table.format("rent-3"), 1, "--late")
verdict((code, office.gained(101)) != (1, -14) and f"the file exits with {code}, and {-office.gained(101)} are paid")
