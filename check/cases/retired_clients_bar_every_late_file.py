# Verdict: holds (files)
"""The operator retires a member's client numbers from 1000 up. The member then sends a new file with --late.

Promised (docs/files.md): a file that is older than the history and was never sent is paid with --late. What happens:
it is refused for ever, since "its message id or a TxId may have been used". The control retires a shorter span.
"""

from files_kit import CONTROL, Office, verdict
from rust_kit import pass_retention

office = Office(replicas=1).open()
office.run(f"member retire-clients 1 --first 1000 --last {999_999 if CONTROL else 2**53 - 1}")
pass_retention(office, office.next_height())
code, said = office.send("file", "from,to,amount\n101,201,7.00\n", 1, "--message-id new --created 2020-01-01 --late")
verdict(code != 0 and f"a late file that was never sent exits with {code}: {said}")
