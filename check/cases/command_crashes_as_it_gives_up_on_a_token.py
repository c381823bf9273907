# Verdict: holds (tokens)
"""A member pays by the command line, 150 times, with a key that its SoftHSM token lacks for the moment. Each gives up
at its deadline.

docs/signing.md promises that requests then wait until their deadline, and docs/integrating.md the exit code 5 for a
payment that is not yet known. The command exits while its signing thread is in the module, whose destructors then run
under it. With `--sound` the token has the key, and about one command in 750 crashes after it has paid. The control's
key is in a file.
"""

import sys
from collections import Counter

from files_kit import CONTROL, Office, verdict
from token_kit import SOFTHSM, make_tokens, register_token_key

ledger = Office(replicas=1, signed=True).open()
make_tokens(ledger.home, "bank")
register_token_key(ledger, SOFTHSM)
is_sound = CONTROL or "--sound" in sys.argv
if not is_sound:
    (key := ledger.home / "hsm.key").write_text(key.read_text().replace("kestrel-1-2", "not yet restored"))
ends = Counter()
for nth in range(count := 2000 if "--sound" in sys.argv else 150):
    deadline_ms = 60_000 if is_sound else 200 + nth % 30
    command = f"transfer --from 101 --to 201 --amount {nth + 1} --deadline-ms {deadline_ms}" + " --key hsm.key" * (
        not CONTROL
    )
    ends[ledger.cli(*command.split(), member=1)[0]] += 1
print("The exit codes:", dict(ends))
crashes = sum(times for code, times in ends.items() if code < 0)
verdict(crashes and f"{crashes} of {count} commands were ended by a signal, in place of their exit code")
