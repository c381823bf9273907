# Verdict: holds (old-payments)
"""An observer has indexed blocks of the archive that a recovery then gives up. Its data is rebuilt, as its log advises.
The floor rises into those heights before the ledger has made as many blocks again.

Promised (old-payments.md): an index that has a block which a recovery gave up is rebuilt, and the log says why old
reads fail. With --control the ledger passes those heights first.
"""

import shutil

from old_payments_kit import CONTROL, OBSERVER, QUICK, SEGMENT_BLOCKS, Scheme
from operator_kit import comes_true, verdict

desk = Scheme(replicas=3, sets=QUICK).open()
desk.register_observer()
kept = desk.pay_singly(5)[0][1]
desk.expire_all()
desk.balance(2)
desk.stop(2)
lost = desk.pay_singly(SEGMENT_BLOCKS)[-1][1]
desk.expire_all()
desk.serve_archive()
desk.await_old(lost)
desk.watch_index()

desk.stop(0, 1, OBSERVER)
for i in 0, 1, OBSERVER:
    shutil.rmtree(desk.data(i))
desk.reboot(0, 1)
desk.start(0, 1, 2)
desk.recover("--without-observer", OBSERVER, "--without-archive", desk.home / "archive")
desk.serve_archive()
later = desk.pay_singly(SEGMENT_BLOCKS + 100 if CONTROL else 5)[-1][1]
desk.expire_all()
desk.await_floor(later)
is_served = comes_true(lambda: desk.has_receipt(kept), 20)
desk.print_errors()
verdict(not is_served and "the observer serves no old payment, and has not begun its index anew")
