# Verdict: holds (old-payments)
"""A majority of the disks are lost, and the outage lasts two hours. The archive holds a few blocks more than the disk
that is left, and the recovery gives those up. The observer and its index hold none of them. The runbook opens the
cluster in step 7, and gives the archiver the new profile in step 9.

Promised (old-payments.md): the index is rebuilt only if it is damaged, or has a block that a recovery gave up, and
blocks are checked against the observer's own chain of headers. With --control the archiver has the profile before the
observer looks at the archive again.
"""

import shutil
import signal

from old_payments_kit import CONTROL, OBSERVER, QUICK, SEGMENT_BLOCKS, Scheme
from operator_kit import comes_true, until, verdict

TWO_HOURS = 7200
desk = Scheme(replicas=3, sets=QUICK).open()
desk.register_observer()
place = desk.pay_singly(SEGMENT_BLOCKS)[0][1]
desk.expire_all()
desk.serve_archive()
desk.await_old(place)
is_deleted = desk.watch_index()

desk.stop(OBSERVER, how=signal.SIGTERM)
desk.balance(0)
desk.stop(0, how=signal.SIGTERM)
last_lost = desk.pay_singly(10)[-1][1].height
desk.archive_once("--to archive")
desk.stop(1, 2)
for i in 1, 2:
    shutil.rmtree(desk.data(i))
desk.reboot(0, 1, 2, OBSERVER)
desk.start(0, 1, 2, skew_s=TWO_HOURS)
desk.recover("--without-archive", "archive", "--without-observer", OBSERVER)
desk.start(OBSERVER, skew_s=TWO_HOURS)
until("the ledger to pass the archive", lambda: desk.pay_singly(60)[-1][1].height > last_lost + 200)
assert desk.ready(OBSERVER)
desk.balance(OBSERVER)
if CONTROL:
    desk.archive_once("--to archive")

# A running observer looks once a minute. A start only spares this case that wait.
desk.serve_archive(skew_s=TWO_HOURS)
comes_true(is_deleted, 90)
desk.print_errors()
verdict(is_deleted() and "the observer has deleted an index that had no block which the recovery gave up")
