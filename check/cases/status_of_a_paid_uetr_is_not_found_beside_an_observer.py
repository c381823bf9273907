# Verdict: holds (connector)
"""A connector prefers an observer that has the archive. The floor keeps rising, and the hub asks for the status of its
own payments as they pass it. Some get 404: not found, "though one may be on its way".

Promised (docs/payment-ids.md): finding nothing means that no such payment was final yet, and is too old otherwise. With
--control the connector asks only the voter.
"""

import os
import time
from collections import Counter

from files_kit import CONTROL, verdict
from hub_kit import Hub
from old_payments_kit import Scheme

scheme = Scheme(replicas=1).open()
scheme.register_observer()
paid = scheme.pay_singly(150)
scheme.archive_once("--to archive")
scheme.serve_archive()
os.environ |= {} if CONTROL else {"KESTREL_PREFER_OBSERVERS": "true"}
hub, codes = Hub(scheme, 1), Counter[int]()
os.environ.pop("KESTREL_PREFER_OBSERVERS", None)
for id, place in paid:
    scheme.raise_floor(place.height + 1)
    began = time.monotonic()
    while (code := hub.post({"type": "status", "id": id}, quiet=True)[0]) != 404 and time.monotonic() < began + 0.3:
        codes[code] += 1
    codes[code] += 1
    if code == 404:
        break
print(codes)
verdict(404 in codes and "a payment that has settled is not found, and may be on its way")
