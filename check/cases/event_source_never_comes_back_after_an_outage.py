# Verdict: holds (connector)
"""A hub reads the stream with a common library. The connector restarts while the ledger is down, and then both are
back. Later a ninth reader comes, and waits for a place.

Promised (docs/connector.md): server-sent events by the WHATWG standard, by which a client reconnects after a broken
connection, but never after a status other than 200. What happened: the connector answered both with 503.
"""

from contextlib import ExitStack

from files_kit import Office, verdict
from hub_kit import EventSource, Hub, eventually, payment

office = Office(replicas=1).open()
payer, payee = Hub(office, 1), Hub(office, 2)
source = EventSource(payee, "format=json")
assert payer.post(payment("transfer", "FIRST", "1.00", 101, 201))[1] == "settled"
assert eventually(lambda: source.has("FIRST"))
office.stop(0)
payee.command[-1] = "2000"
payee.restart()
assert eventually(lambda: len(source.answers) > 1)
office.start(0)
assert office.ready(0)
later = payment("transfer", "LATER", "1.00", 101, 201)
assert eventually(lambda: payer.post(later)[1] == "settled")
is_back = set(source.answers) == {200} and eventually(lambda: source.has("LATER"))

with ExitStack() as readers:
    assert {readers.enter_context(payer.open()).status for _ in range(8)} == {200}
    ninth = EventSource(payer, "format=json")
    assert eventually(lambda: ninth.answers)
verdict(
    not is_back and "the reader has ended for good, and hears of no later payment",
    not (set(ninth.answers) == {200} and eventually(lambda: ninth.has("LATER"))) and "a ninth reader ends for good",
)
