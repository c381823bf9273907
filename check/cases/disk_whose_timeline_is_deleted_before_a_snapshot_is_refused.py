# Verdict: fails (known)
"""After a recovery, a replica's log and both copies of its timeline are deleted before it has saved a snapshot.

Promised (docs/runbooks.md): "A replica mends its own directory when it starts, from its peers if need be."
What happens: the rest looks like the history of a timeline that was given up, copied into a new directory. It exits
with 78. With --control it keeps one copy of its timeline.
"""

from pathlib import Path

from lost_timeline_kit import start_after

start_after(Path.unlink)
