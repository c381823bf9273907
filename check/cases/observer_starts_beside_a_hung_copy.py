# Verdict: holds (old-payments)
"""The first of two copies hangs before the observer has indexed anything. In the second, the signature of an old
payment's block has decayed since.

Promised (archive.md, old-payments.md): any one copy is enough to read the archive, and a receipt verifies.
"""

import threading

from desk import PATIENT
from old_payments_kit import Scheme, receipt_of
from operator_kit import Bucket, comes_true, verdict

COPIES = "s3://b/one", "s3://b/two"
bucket, desk = Bucket(), Scheme(replicas=1).open()
desk.register_observer()
(id, place), (_, later) = desk.pay_singly(2)
[vote] = desk.api(0, receipt_of(place))["finality"]["votes"]
desk.expire_all(*COPIES)

hung = []
bucket.fault = lambda _, name: name.startswith("one/") and (hung.append(name) or threading.Event().wait())
desk.serve_archive(*COPIES)
desk.await_floor(later)
# Each call to that copy has a timeout of 30 s, and a pass makes at least six.
if not comes_true(lambda: desk.has_receipt(later), 100):
    verdict(f"the observer has waited for {len(hung)} calls to the copy that hangs, and serves nothing")

signature = bytes.fromhex(vote["signature"])
[pack] = [it for it in bucket.names("two/blocks/") if signature in bucket.objects[f"two/blocks/{it}"]]
bucket.objects[f"two/blocks/{pack}"] = bucket.objects[f"two/blocks/{pack}"].replace(signature, bytes(64))
# That copy now fails, and so no longer holds up the search for a sound signature.
bucket.fault = lambda _, name: 403 if name.startswith("one/") else None
code, _ = desk.attempt(f"return {id} --reason FOCR --prefer-observers {PATIENT}", 2)
verdict(code and "a payment cannot be returned, although a later block's certificate proves it")
