# Verdict: holds (found)
"""Member 1's position is recorded with --carry-over, and member 2's has no record. The next close is refused.

Promised (clearing.md): "`day close` names those that lack one" (a record).
What happened: it names member 1 too, and advises --carry-over again. With --control member 1 has paid.
"""

from settlement_kit import IS_CONTROL, PATIENT, Scheme, verdict

scheme = Scheme("--net", "EUR")
assert scheme.transfer(101, 201, 7) is None
scheme.run(f"day close 2020-01-01 {PATIENT}")
scheme.run(f"day settle 2020-01-01 --member 1 {'--paid 7' if IS_CONTROL else '--carry-over'} {PATIENT}")
said = scheme.run(f"day close 2020-01-02 {PATIENT}", exits=3)
assert "member 2's" in said
verdict("member 1's" in said and "the close names a position that has its record")
