# Verdict: holds (connector)
"""A customer called Åke Ström pays, with Unicode's line ends in the reference. The payee's hub reads as `requests` does
with `iter_lines`: in the charset that is stated, or else in Latin-1, and splitting at every line end.

Promised (docs/first-payment.md): a hub needs only an HTTP client. What happened: the stream stated no charset, so the
second byte of Å ended a line. So did the line ends in a reference, after which a payer could forge a field.
"""

import json

from files_kit import Office, verdict
from hub_kit import Hub, payment

office, name, reference = Office(replicas=1).open(), "Åke Ström", "1\x85event: a\u2028id: b\u2029c"
payer, payee = Hub(office, 1), Hub(office, 2)
debtor = {"account": "101", "name": name}
assert payer.post(payment("transfer", "T-1", "1.00", 101, 201, debtor=debtor, reference=reference))[1] == "settled"
faults = []
for form, end in ("json", "}"), ("iso", "</Document>"):
    with payee.open(f"format={form}&follow=false") as stream:
        lines = stream.read().decode(stream.headers.get_content_charset("latin-1")).splitlines()
    [data] = [it.removeprefix("data: ") for it in lines if it.startswith("data: ")]
    is_whole = data.endswith(end) and name in data and (form == "iso" or json.loads(data)["reference"] == reference)
    faults.append(not is_whole and f"the event in {form} is cut off or garbled")
verdict(*faults)
