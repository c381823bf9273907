# Verdict: holds (found)
"""`kestrel feed --follow` meets an outage before its first entry, and exits.

Promised (P21): a feed resumes with no gap and no repeat. What happens: it has printed no cursor, so the next run either
misses what arrived meanwhile, or starts from the beginning. In the control an entry arrives before the outage.
"""

import time

from desk import PATIENT
from known_kit import IS_CONTROL, Site, verdict

site = Site(replicas=1).open()
reader = site.spawn("feed --follow", 2)
time.sleep(3)
site.run(f"transfer --from 101 --to {201 if IS_CONTROL else 301} --amount 1 {PATIENT}", 1)
time.sleep(2)
site.stop(0)
code, said = site.finish(reader)
verdict("--cursor" not in said and f"the feed ends with exit code {code}, and gives no cursor to resume from")
