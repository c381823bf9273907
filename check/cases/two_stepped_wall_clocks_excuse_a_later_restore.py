# Verdict: holds (found)
"""The wall clocks of a replica and of one peer step ahead. It must not save the boot date on which those two agree.

Promised (docs/guarantees.md): three wrong wall clocks, and a restored machine, lose no payment.
"""

from boot_date_kit import LOST_MS, restore_after_wrong_clocks

restore_after_wrong_clocks((0, 3), step_ms=LOST_MS)
