# Verdict: holds (old-payments)
"""An observer answers from an archive in a sound bucket, which takes 20 ms for each request. A member asks
`kestrel statement --csv --prefer-observers` for 500 payments that are past the voters' retention.

Promised (old-payments.md): with `prefer_observers`, statements reach back through the archive.
With --control the bucket answers at once.
"""

import time

from old_payments_kit import CONTROL, Scheme
from operator_kit import Bucket, verdict

PAYMENTS, ARCHIVE = 500, "s3://b/archive"
bucket, desk = Bucket(), Scheme(replicas=1).open()
desk.register_observer()
paid = desk.pay_singly(PAYMENTS)
desk.expire_all(ARCHIVE)
desk.serve_archive(ARCHIVE)
desk.await_old(paid[0][1])
desk.await_floor(paid[0][1], 0)

bucket.fault = lambda *_: None if CONTROL else time.sleep(0.02)
code, said = desk.attempt("statement 201 --as 2 --csv --prefer-observers --deadline-ms 120000 --from-height 1", 2)
shown = sum(it.startswith("entry,") for it in said.splitlines())
verdict(shown != PAYMENTS and f"the statement exits with {code}, and shows {shown} of {PAYMENTS} archived payments")
