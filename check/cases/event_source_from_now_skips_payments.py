# Verdict: holds (connector)
"""A hub reads `?cursor=now` with a common library. Before its first payment the connector restarts, and one comes in.

Promised (docs/connector.md): the connector may be killed at any moment, a reader resumes with `Last-Event-ID`, and the
cursor may be `now`. What happened: the stream gave its position only as an `id` with no `data`, which such libraries
drop, so they asked for `now` again. A program must also be able to save a quiet stream's cursor as that moves on.
"""

from files_kit import Office, verdict
from hub_kit import EventSource, Hub, eventually, payment

office = Office(replicas=1).open()
payer, payee = Hub(office, 1), Hub(office, 2)
source = EventSource(payee, "format=json&cursor=now")
assert eventually(lambda: source.answers)
has_cursor = eventually(lambda: source.cursor)
payee.kill()
assert payer.post(payment("transfer", "MISSED", "250.00", 101, 201))[1] == "settled"
payee.start()
assert eventually(lambda: len(source.answers) > 1)
assert payer.post(payment("transfer", "LATER", "1.00", 101, 201))[1] == "settled"
assert eventually(lambda: source.has("LATER"))

elsewhere = int(payer.sent(payment("transfer", "OTHER", "1.00", 101, 301))["place"].split(":")[0])
verdict(
    not (has_cursor and source.has("MISSED")) and "the stream went on with no error, and never told of 250.00",
    not eventually(lambda: int(source.cursor.split(":")[0]) > elsewhere) and "a quiet reader's cursor stands still",
)
