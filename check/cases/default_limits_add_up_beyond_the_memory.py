# Verdict: fails (K36)
"""`init` is told that the replicas have 8 GiB, and admits 10,000 members with the default limits.

Hoped for: it refuses, or lowers the limits, since their ranges and holds could take 18 GiB. What happens: it counts
only the accounts. With --control the limits are low enough.
"""

import re
import subprocess

from cluster import KESTREL
from desk import PATIENT
from known_kit import IS_CONTROL, Site, verdict

MEMBERS, GIB, RANGE_BYTES, HOLD_BYTES = 10_000, 8, 180, 290
options = ["--members", str(MEMBERS), "--memory-gib", str(GIB)]
options += ["--ranges-max", "500", "--holds-max", "500"] * IS_CONTROL
try:
    site = Site(replicas=1, init=options).open()
except subprocess.CalledProcessError as refusal:
    assert not IS_CONTROL and refusal.cmd[0] == KESTREL and b"memory" in refusal.stderr, refusal.stderr
    verdict()
ranges, holds = map(
    int, re.search(r"of (\d+) ranges, \d+ of (\d+) holds", site.run(f"member show 1 {PATIENT}")).groups()
)
granted = MEMBERS * (ranges * RANGE_BYTES + holds * HOLD_BYTES) >> 30
verdict(granted >= GIB and f"the members may take {granted} GiB of a replica that has {GIB}")
