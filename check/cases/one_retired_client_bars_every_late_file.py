# Verdict: holds (files)
"""The operator retires the one client number under which late files are recorded. The member then sends a new one.

Promised (docs/files.md): a file that is older than the history and was never sent is paid with --late.
What happens: no late file of that member's is ever paid again. To refuse the retirement is right too.
With --control another number is retired.
"""

from desk import PATIENT
from files_kit import CONTROL, Office, verdict
from rust_kit import pass_retention

office, number = Office(replicas=1).open(), 1000 if CONTROL else 2**53 - 2
office.attempt(f"member retire-clients 1 --first {number} --last {number} {PATIENT}")
pass_retention(office, office.next_height())
code, said = office.send("file", "from,to,amount\n101,201,7.00\n", 1, "--message-id new --created 2020-01-01 --late")
verdict(code != 0 and f"a late file that was never sent exits with {code}: {said.splitlines()[-1]}")
