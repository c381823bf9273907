# Verdict: holds (old-payments)
"""A cluster has two archives, as archive.md advises, and the second was started after the floor had risen. The observer
names both. When it first starts, the older one's disk is not mounted. Then that comes back, and the observer restarts.

Promised (old-payments.md): "whenever the archive ... cannot be read, old reads fail as retryable", and an observer
answers for the last 90 days. With --control both can be read at the first start.
"""

from old_payments_kit import CONTROL, Scheme
from operator_kit import comes_true, verdict

desk = Scheme(replicas=1).open()
desk.register_observer()
[(id, old)] = desk.pay_singly(1)
desk.expire_all("first")
later = desk.ask("transfer --from 101 --to 201 --amount 3", 1)
desk.archive_once("--to second")
desk.expire_all("first")
first, second, away = desk.home / "first", desk.home / "second", desk.home / "away"
if not CONTROL:
    first.rename(away)
desk.serve_archive(first, second)
desk.await_floor(old)
place = type(old)(int(later["height"]), 0)
comes_true(lambda: desk.has_receipt(place), 15)
line = f"receipt {old.height}:{old.position} --prefer-observers --deadline-ms 3000"
during = desk.attempt(line, 1)[1]
if not CONTROL:
    # A mount point without its device answers, and is empty.
    first.mkdir()
    desk.serve_archive(first, second)
    comes_true(lambda: desk.has_receipt(place), 15)
    away.rename(first)
desk.serve_archive(first, second)
is_served = comes_true(lambda: desk.has_receipt(old), 15)
after = desk.attempt(line, 1)[1]
desk.print_errors()
verdict(
    not is_served and f"while a copy was away: {during[:60]!r}. With both back, and after a restart: {after[:60]!r}"
)
