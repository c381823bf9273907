# Verdict: holds (found)
"""One voter is down during a change. The other two are then rebuilt from copies of their directories from before it.

Promised (docs/runbooks.md, step 4): `recover` shows what each disk holds. If none has the block that made the present
voters, it says to restore the best disk. What happens: the emptied new voter takes itself for an observer, and is shown
as `kept`. The command exits with 0: "A majority of the disks are sound, so there is nothing to recover".
Cause: `read` (cli/src/recover/mod.rs) counts a disk as lost only if its replica is suspect, which no observer is.
With --control the copies have the file `handovers`.
"""

from known_kit import IS_CONTROL, Site, until, verdict

site = Site(replicas=3).open()
site.ask(f"observer add --port {site.port + 21}")
site.start(7)
assert site.ready(7)
site.stop(1)
site.ask("roster change --promote 7 --release 2 --without 1 --timeout 60")
site.stop(0, 2, 7)
site.empty(0, 7)
for i in () if IS_CONTROL else (0, 1, 7):
    (site.dir / f"replica-{i}/handovers").unlink()
site.start(0, 1, 7)


def answer():
    said = site.attempt(f"recover --dir {site.dir}")[1]
    return "must answer" not in said and said


verdict("disks are sound" in until("an answer", answer) and "two of three disks are empty, and are called sound")
