# Verdict: fails (files)
"""Under rules 4 the operator retires the client number of late files. After the upgrade the member sends a new one.

Promised (docs/files.md): a file that is older than the history and was never sent is paid with --late.
"""

from desk import PATIENT
from files_kit import Office, verdict
from rust_kit import pass_retention

office, number = Office("0.4.0", replicas=1).open(), 2**53 - 2
office.run(f"member retire-clients 1 --first {number} --last {number} {PATIENT}")
office.upgrade(5)
pass_retention(office, office.next_height())
code, said = office.send("file", "from,to,amount\n101,201,7.00\n", 1, "--message-id new --created 2020-01-01 --late")
verdict(code != 0 and f"a late file that was never sent exits with {code}: {said.splitlines()[-1]}")
