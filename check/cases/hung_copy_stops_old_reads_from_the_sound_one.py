# Verdict: holds (old-payments)
"""An observer is given both copies of the archive. The first stops answering, and the second is sound.

Promised (archive.md, old-payments.md): any one copy is enough to read the archive, and the observer is to be given all.
With --control the copy that hangs is the second.
"""

import threading

from old_payments_kit import CONTROL, Scheme
from operator_kit import Bucket, verdict

COPIES = "s3://b/one", "s3://b/two"
bucket, desk = Bucket(), Scheme(replicas=1).open()
desk.register_observer()
paid = desk.pay_singly(3)
desk.expire_all(*COPIES)
desk.serve_archive(*COPIES)
desk.await_old(paid[0][1])
desk.await_floor(paid[0][1], 0)

bucket.fault = lambda _, name: name.startswith("two/" if CONTROL else "one/") and threading.Event().wait()
code, _ = desk.attempt(f"payment {paid[1][0]} --as 2 --prefer-observers --deadline-ms 20000", 2)
verdict(code and f"`kestrel payment` of an old payment exits with {code}, although one copy is sound")
