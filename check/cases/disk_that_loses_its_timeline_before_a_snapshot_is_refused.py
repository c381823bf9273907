# Verdict: holds (known)
"""After a recovery, a replica loses its log and both copies of its timeline before its slow disk has saved a snapshot.

Promised (docs/runbooks.md): "A replica mends its own directory when it starts, from its peers if need be."
What happens: it takes itself to be in the first timeline, refuses its own files, and exits with 78.
With --control it keeps one copy of its timeline.
"""

from lost_timeline_kit import start_after

start_after(lambda file: file.write_bytes(b""))
