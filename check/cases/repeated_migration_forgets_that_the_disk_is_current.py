# Verdict: holds (found)
"""One machine is dead, and the others have not rebooted. `migrate apply` fails at its last step, and is run again.

Promised: "The others are enough if boot markers show a majority's disks to be current", and "Each command can be
interrupted, and run again" (docs/migrating.md). What happens: the second run succeeds, but leaves the replica
untrusted, so the cluster stalls until a person vouches. With --control the first run does not fail.
"""

from disks_kit import CONTROL, OLD, Site, transfer, verdict

site = Site(OLD).found()
site.stop(2)
site.send(1, {"transfer": transfer(101, 205, 1)})
site.stop(0, 1)
site.all = range(2)
plan, refusal = site.plan()
assert plan, refusal
if not CONTROL:
    # The genesis cannot be copied, as on a full disk.
    obstacle = site.dir / "replica-0/genesis.snapshot.draft"
    obstacle.mkdir()
    code, said = site.cli("migrate", "apply", *site.settings(0), plan)
    assert code != 0, said
    obstacle.rmdir()
site.apply(plan)
site.start(0, 1)
verdict(not site.ready(0, 1, seconds=30) and f"the cluster does not serve: {site.status()['summary']}")
