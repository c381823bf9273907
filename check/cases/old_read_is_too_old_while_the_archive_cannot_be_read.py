# Verdict: holds (old-payments)
"""The bucket of an observer's archive answers 503 for a while. A member looks up an old payment with
`prefer_observers`.

Promised (old-payments.md): whenever the archive cannot be read, old reads fail as retryable. A client takes too old as
final. With --control the bucket stays sound.
"""

from kestrel import errors
from old_payments_kit import CONTROL, Scheme
from operator_kit import Bucket, verdict

ARCHIVE = "s3://b/archive"
bucket, desk = Bucket(), Scheme(replicas=1).open()
desk.register_observer()
paid = desk.pay_singly(5)
desk.expire_all(ARCHIVE)
desk.serve_archive(ARCHIVE)
desk.await_old(paid[0][1])
desk.await_floor(paid[0][1], 0)

bucket.fault = lambda *_: None if CONTROL else 503
(id, place), faults = paid[3], []
too_old = desk.attempt(f"receipt {place.height}:{place.position}", 2)[1]  # A voter's own, final answer.
assert too_old.startswith("error: ")
for line in f"payment {id} --as 2", f"receipt {place.height}:{place.position}", f"return {id} --reason FOCR --as 2":
    code, said = desk.attempt(f"{line} --prefer-observers --deadline-ms 15000", 2)
    if code != 0 and too_old.removeprefix("error: ") in said:
        faults.append(f"`kestrel {line.split()[0]}` calls it too old, and exits with {code}")
with desk.client(2, prefer_observers=True, deadline_s=15) as payee:
    try:
        print(payee.find_payments(id))
    except errors.TooOld:
        faults.append("Python raises TooOld")
    except errors.KestrelError as error:
        print(repr(error))
verdict("; ".join(faults))
