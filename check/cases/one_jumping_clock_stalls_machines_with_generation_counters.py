# Verdict: holds (known)
"""Two of three are up, each has a generation counter, and the raw clock of one jumps 3 s ahead.

Promised (docs/guarantees.md): a connected majority serves. What happens: that replica accuses the other of having lost
time, which waits for the third although its counter shows no restore. A file stands in for the VMClock device.
With --control no clock jumps.
"""

import struct
import tempfile
import time

from known_kit import IS_CONTROL, RAW, Site, transfer, verdict
from operator_kit import comes_true

with tempfile.NamedTemporaryFile() as device:
    device.write(struct.pack("<4s20xQ72xQ", b"VCLK", 1 << 8, 1))
    device.flush()
    site = Site(replicas=3, sets=[f'vmclock="{device.name}"'])
    site.start_with_clocks(0, 1, 2)
    site.bootstrap()
    site.stop(2)

    def settles(seq: int) -> bool:
        """Sends the payment again and again, since a restart ends the calls in flight."""
        answers = []

        def has_settled() -> bool:
            answers.append(site.post_in_background(0, transfer(101, 205, 1, client=1, seq=seq)))
            time.sleep(1)
            return "settled" in str(answers)

        return comes_true(has_settled, 90)

    assert settles(1)
    for nth in range(1, 5):
        site.clocks[nth % 2][RAW] += 0 if IS_CONTROL else 3000
        time.sleep(2)
        if not settles(1 + nth):
            verdict(f"after jump {nth}, two connected replicas of three settle nothing for 90 s")
    verdict()
