# N4: one flipped bit in a logbook paid an invoice twice

A name with a flipped bit counted as new, because lines had no checksum. [W3](bug-W3-two-holders.md) fixed it, and gives the cost: each line now carries a chained hash.
`test_a_logbook_with_a_flipped_bit_is_refused`, in `clients/python/tests/test_two_holders.py`, shows it.
