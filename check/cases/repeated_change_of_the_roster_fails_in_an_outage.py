# Verdict: holds (known)
"""An observer is added, and two of three replicas then stop. The operator repeats the command, and asks for another
change of the roster.

Promised (docs/integrating.md): the exit code is 5 if the outcome is not yet known. Both commands exited with 1, like
one that is refused, although the first had settled. With --control no replica stops, and the repeat succeeds.
"""

from desk import PATIENT
from known_kit import IS_CONTROL, Site, verdict

site = Site(replicas=3).open()
add = f"observer add --host 127.0.0.1 --port {site.port + 21}"
site.run(f"{add} {PATIENT}")
if IS_CONTROL:
    site.run(f"{add} {PATIENT}")
    verdict()
site.stop(0, 1)
codes = [site.attempt(f"{it} --deadline-ms 3000")[0] for it in (add, "roster change --promote 7 --release 0")]
site.run("observer list --deadline-ms 3000", exits=1)
verdict(codes != [5, 5] and f"changes that may have settled exit with {codes}")
