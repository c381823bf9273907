# Verdict: holds (old-payments)
"""The replica from which the archiver reads has caught up after a stop, and so has one certificate for many blocks. The
operator raises the floor to a height among them, and a member asks the observer for a receipt from just below.

Promised (old-payments.md): an observer's receipts reach back through the archive, and let members return such payments.
With --control the floor is raised above the block that has the certificate.
"""

import re

from desk import PATIENT
from old_payments_kit import CONTROL, OBSERVER, Scheme, receipt_of
from operator_kit import comes_true, until, verdict

desk = Scheme(replicas=3).open()
desk.register_observer()


def pay_behind_its_back():
    """A payment whose block has no certificate of its own at replica 2, if there is one."""
    desk.stop(2)
    paid = desk.pay_singly(40)
    desk.start(2)
    assert desk.ready(2)
    for id, place in paid:
        if until("the block", lambda place=place: desk.api(2, receipt_of(place)).get("finality"))["descendants"]:
            return id, place


id, place = until("blocks that share a certificate", pay_behind_its_back)
top = int(desk.next_height())
# With this profile the archiver reaches only replica 2.
others = "|".join(str(desk.client_port(i)) for i in (0, 1))
profile = re.sub(f'127.0.0.1:({others})"', r'127.0.0.2:\1"', (desk.dir / "cluster.toml").read_text())
(desk.dir / "one.toml").write_text(profile)
desk.archive_once(f"--to archive --profile {desk.dir}/one.toml")
desk.run(f"floor raise --to {top if CONTROL else place.height + 1} --kept-in archive {PATIENT}")
desk.serve_archive()
desk.await_floor(place)
until("the index", lambda: desk.api(OBSERVER, f"/v1/payments?payment_id={id}").get("entries"))
is_served = comes_true(lambda: desk.has_receipt(place), 10)
verdict(not is_served and f"an archived payment has no receipt: {desk.call(OBSERVER, receipt_of(place), None, 1)}")
