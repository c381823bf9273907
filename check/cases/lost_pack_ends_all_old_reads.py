# Verdict: holds (old-payments)
"""Every copy of the archive loses one pack from the middle of an observer's period. Later it is put back.

Promised (old-payments.md): the blocks on both sides of it can be read and returned, and its own are not too old.
"""

from desk import PATIENT
from old_payments_kit import OBSERVER, Scheme, receipt_of
from operator_kit import comes_true, verdict

desk, paid = Scheme(replicas=1).open(), []
desk.register_observer()
for _ in range(3):
    paid += desk.pay_singly(1)
    desk.archive_once("--to archive")
desk.expire_all()
below, lost, above = paid
packs = [(it, *map(int, it.name.split("-")[:2])) for it in desk.home.glob("archive/blocks/*/*/*")]
[(pack, last)] = [(it, last) for it, first, last in packs if first <= lost[1].height <= last]
pack.rename(aside := desk.home / "aside")

desk.serve_archive()
desk.await_floor(above[1])
if not comes_true(lambda: desk.has_receipt(below[1]) and desk.has_receipt(above[1]), 60):
    verdict("one lost pack keeps the observer from serving the blocks beside it")
faults = []
for path in receipt_of(lost[1]), f"/v1/payments?payment_id={lost[0]}", "/v1/accounts/101/statement?from_height=1":
    answer = desk.call(OBSERVER, path, None, 1)
    faults += [f"{path} gives {answer}"] * (answer.get("code") != "history_missing")
for path in f"/v1/payments?payment_id={below[0]}", "/v1/accounts/101/statement":
    answer = desk.api(OBSERVER, path)
    faults += [f"{path} gives {answer}"] * ((len(answer["entries"]), answer["truncated_before"]) != (1, str(last + 1)))
for id, _ in below, above:
    desk.run(f"return {id} --reason FOCR --prefer-observers {PATIENT}", 2)

aside.rename(pack)
# A running observer looks once a minute. A start only spares this case that wait.
desk.serve_archive()
desk.await_old(lost[1])
desk.await_old(above[1])
whole = desk.api(OBSERVER, "/v1/accounts/101/statement")
faults += [f"once it is back, the statement is {whole}"] * (len(whole["entries"]) != 5 or "truncated_before" in whole)
verdict("; ".join(faults))
