# Verdict: holds (old-payments)
"""An observer keeps a day of the archive. A member fetches the receipt of one of the oldest payments just as the
observer deletes that part of its index, in its daily course. The read is held up to make the two meet.

Promised (old-payments.md): the index is rebuilt only if it is damaged, or has a block that a recovery gave up. That can
take days. With --control nothing is read.
"""

import contextlib
import threading

from old_payments_kit import CONTROL, OBSERVER, QUICK, SEGMENT_BLOCKS, Scheme
from operator_kit import comes_true, until, verdict

desk = Scheme(replicas=1, sets=QUICK).open()
desk.register_observer()
expiring = desk.pay_singly(SEGMENT_BLOCKS + 10)
desk.travel(0.6)
staying = desk.pay_singly(3)[0][1]
desk.expire_all()
oldest, hang = desk.dir / f"replica-{OBSERVER}/archive-index/history-0000000000.blocks", desk.home / "hang"
shim = {"LD_PRELOAD": desk.library("hang_at_open"), "HANG_PATH": str(oldest), "HANG_FILE": str(hang)}
desk.serve_archive(sets=("storage.archive_days=1",), env=shim)
desk.await_old(staying)
desk.watch_index()
is_deleted = desk.watch_index("history-0000000001.blocks")


def read():
    with contextlib.suppress(OSError):
        desk.has_receipt(expiring[100][1])


if not CONTROL:
    hang.touch()
    threading.Thread(target=read, daemon=True).start()
    until("the read to begin", lambda: not hang.exists())
desk.travel(1.2)
desk.expire_all()
until("the oldest payments to go", lambda: not oldest.exists(), 180)
comes_true(is_deleted, 30)
desk.print_errors()
verdict(is_deleted() and "the observer has deleted its whole index, which was sound")
