# Verdict: holds (found)
"""A pain.001 comes from a machine whose clock is 20 s fast, and is sent at once, with the default deadline.

Promised (docs/files.md): if a file "is dated after the ledger's date", the command "waits for up to 30 s". What
happens: it gives up at once, and pays nothing. The control's clock is 3 s fast.
"""

import re
from datetime import UTC, datetime, timedelta
from pathlib import Path

from files_kit import CONTROL, Office, credit, pain_001, verdict
from rust_kit import pass_retention

office = Office(replicas=1).open()
pass_retention(office, office.next_height())
made = datetime.now(UTC) + timedelta(seconds=3 if CONTROL else 20)
message = pain_001("RENT", 101, None, [credit("700.00", 201)])
Path("file").write_text(re.sub("(?<=<CreDtTm>)[^<]+", f"{made:%Y-%m-%dT%H:%M:%SZ}", message))
code, said = office.attempt("file send file", 1)
verdict(code != 0 and f"exit code {code}: {said.splitlines()[-1]}")
