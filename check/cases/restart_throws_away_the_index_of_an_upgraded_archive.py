# Verdict: holds (old-payments)
"""A ledger began under rules 2, as every ledger of release 0.2.0 did, and was upgraded. An observer indexes its
archive, and is then restarted in good order.

Promised (old-payments.md): the index is rebuilt only if it is damaged, or has a block that a recovery gave up. That can
take days. With --control the ledger begins under rules 3.
"""

import os
import signal

import cluster
from desk import PATIENT
from old_payments_kit import CONTROL, QUICK, SEGMENT_BLOCKS, Scheme
from operator_kit import verdict

THIS, PREVIOUS = cluster.KESTREL, os.environ["KESTREL_PREVIOUS"]
cluster.KESTREL = PREVIOUS
desk = Scheme(replicas=1, init=["--rules", "3" if CONTROL else "2"], sets=QUICK)
cluster.KESTREL = THIS
os.chdir(desk.home)
desk.start(0, program=PREVIOUS)
assert desk.cli("bootstrap", "--dir", desk.dir, program=PREVIOUS)[0] == 0 and desk.ready(0)
first = desk.pay_singly(10)[0][1]
assert CONTROL or desk.cli("rules", "activate", 3, *PATIENT.split(), program=PREVIOUS)[0] == 0
desk.stop(0, how=signal.SIGTERM)
desk.start(0)
assert desk.ready(0)
desk.run(f"rules activate 4 {PATIENT}")
desk.pay_singly(SEGMENT_BLOCKS)
desk.expire_all()

desk.register_observer()
desk.serve_archive()
desk.await_old(first)
is_deleted = desk.watch_index()
desk.serve_archive()
desk.await_old(first)
desk.print_errors()
verdict(is_deleted() and "a clean restart has deleted the index of the archive")
