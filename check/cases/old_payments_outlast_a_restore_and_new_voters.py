# Verdict: holds (old-payments)
"""A payment is made, the ledger is restored, and its voter is then replaced. An observer indexes the
archive, whose blocks have the certificates of two clusters and two epochs.

Promised (old-payments.md): an observer's receipts reach back through the archive, and let members return old payments.
"""

from desk import PATIENT
from old_payments_kit import Scheme
from operator_kit import verdict

NEW = 8
desk = Scheme(replicas=1).open()
paid = desk.pay_singly(1)
desk.archive_once("--to old")
desk.restore("old", options="--from-height 1")
paid += desk.pay_singly(1)
desk.register_observer()
desk.serve_archive()
desk.add_observer(NEW)
desk.run(f"roster change --promote {NEW} --release 0 {PATIENT}")
paid += desk.pay_singly(1)
desk.expire_all()
for id, place in paid:
    desk.await_old(place)
    desk.run(f"return {id} --reason FOCR --prefer-observers {PATIENT}", 2)
verdict("")
