# Verdict: holds (found)
"""The wall clocks of all three peers of a bare majority creep ahead. The fourth replica must not save their boot date.

Promised (docs/guarantees.md): three wrong wall clocks, and a restored machine, lose no payment.
"""

from boot_date_kit import restore_after_wrong_clocks

restore_after_wrong_clocks((0, 1, 2), step_ms=200)
