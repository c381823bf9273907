# Verdict: holds (aliases)
"""A connector of 0.4.0 pays JSON under texts, with details. After the upgrade each text's hash is the id of a row of
CSV, or of JSON for this release's connector. Both are paid again.

Promised (docs/payment-ids.md): for a bare hash the gateway looks for the instruction under its other ids.
With --control the hashes are given to `kestrel transfer`.
"""

from desk import PATIENT
from files_kit import CONTROL, Office, now, program_of, verdict
from hub_kit import Hub, payment
from kestrel import payment_id_of

office, began = Office("0.4.0", replicas=1).open(), now()
old = Hub(office, 1, program_of("0.4.0"))
for payee in 201, 202:
    assert old.sent(payment("transfer", f"T-{payee}", "7.00", 101, payee, instructed=began))["status"] == "settled"
old.kill()
office.upgrade(5)
ids = {payee: payment_id_of(f"T-{payee}") for payee in (201, 202)}
if CONTROL:
    for payee, id in ids.items():
        office.attempt(f"transfer --from 101 --to {payee} --amount 700 --id {id} {PATIENT}", 1)
else:
    office.send("rows.csv", f"id,from,to,amount\n{ids[201]},101,201,7.00\n", 1)
    Hub(office, 1).post(payment("transfer", str(ids[202]), "7.00", 101, 202, instructed=began))
ways = {201: "CSV", 202: "JSON"}
verdict(*(office.gained(payee) != 700 and f"a hash in {way} is paid twice" for payee, way in ways.items()))
