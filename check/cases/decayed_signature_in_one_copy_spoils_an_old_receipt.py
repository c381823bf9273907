# Verdict: holds (old-payments)
"""The archive has two copies. One bit of a pack decays in the first, within the signatures of a block's certificate.
The second copy is sound. The payee asks the observer for that payment's receipt, and tries to return the payment.

Promised (archive.md, old-payments.md): any one copy is enough to read the archive, an observer's receipts let members
return old payments, and a read that the archive cannot serve fails as retryable. With --control the bit decays in the
payment's reference instead, and the observer goes on to the second copy.
"""

import uuid

from kestrel import Transfer
from old_payments_kit import CONTROL, OBSERVER, Scheme, receipt_of
from operator_kit import verdict

desk = Scheme(replicas=1).open()
desk.register_observer()
with desk.client(1) as payer:
    place = payer.pay(payment := uuid.uuid4(), Transfer(101, 201, 55, "the-rent")).place
later = desk.pay_singly(1)[0][1]
path = receipt_of(place)
sound = desk.api(0, path, member=2)
desk.expire_all("a", "b")
desk.serve_archive(desk.home / "a", desk.home / "b")
desk.await_old(later)

[signature] = sound["finality"]["votes"]
marker = b"the-rent" if CONTROL else bytes.fromhex(signature["signature"])
[pack] = [it for it in desk.home.glob("a/blocks/*/*/*") if marker in it.read_bytes()]
decayed = bytearray(pack.read_bytes())
decayed[decayed.index(marker) + 3] ^= 1
pack.write_bytes(decayed)

desk.run(f"archive receipt {place.height}:{place.position} --from a --from b")
served = desk.api(OBSERVER, path, member=2)
fetched, _ = desk.attempt(f"receipt {place.height}:{place.position} --prefer-observers", 2)
returned, said = desk.attempt(f"return {payment} --reason AC04 --prefer-observers", 2)
is_false = "finality" in served and served["finality"] != sound["finality"]
verdict(
    (is_false or fetched or returned)
    and f"the receipt is false ({is_false}), and the return ends with: {said.splitlines()[-1]}"
)
