# Verdict: holds (old-payments)
"""An observer keeps a day of an archive that has daily snapshots. Every copy loses one pack, which stops the indexing.
Once that block is older than `archive_days`, the operator deletes the index, as old-payments.md says.

Promised (old-payments.md): that ends the stop, so that the last day's payments are served again.
With --control the operator deletes it another day later.
"""

import shutil
import signal

from old_payments_kit import CONTROL, OBSERVER, Scheme
from operator_kit import comes_true, verdict

ONE_DAY = ("storage.archive_days=1",)
desk = Scheme(replicas=1).open()
desk.pay_singly(3)
desk.expire_all()
desk.travel(0.2)
lost = desk.pay_singly(3)[0][1].height
desk.expire_all()
for day in 1.1, 1.7, *[2.2, 2.7] * CONTROL:
    desk.travel(day)
    recent = desk.pay_singly(3)[0][1]
    desk.expire_all()
for pack in desk.home.glob("archive/blocks/*/*/*"):
    first, last = map(int, pack.name.split("-")[:2])
    if first <= lost <= last:
        pack.unlink()

desk.register_observer()
desk.serve_archive(sets=ONE_DAY)
desk.await_floor(recent)
desk.stop(OBSERVER, how=signal.SIGTERM)
shutil.rmtree(desk.dir / f"replica-{OBSERVER}/archive-index")
desk.serve_archive(sets=ONE_DAY)
desk.await_floor(recent)
is_served = comes_true(lambda: desk.has_receipt(recent), 15)
desk.print_errors()
verdict(not is_served and "the lost block is 1.5 days old, and a new index of a day serves not even today's payments")
