# Verdict: holds (files)
"""A copy reaches the connector just after the command of 0.3.0 has paid its original, so the connector claims its
name before it learns of that payment. The ledger is then as if the connector had been killed after its claims.

Promised: nothing that an earlier release paid is paid again, and the connector may be killed at any moment. So that
claim must not let any repeat skip the search: at the same connector, at a new one, or by `file send`.
A copy that comes too late for that claim is refused too, so the case tries several.
"""

from connector_kit import Connector, rent
from files_kit import Office, program_of, verdict

TRIES, OPTIONS = 10, "settle=true&format=json"
office = Office(replicas=1)
office.previous = program_of("0.3.0")
hub = Connector(office.open(), 1)
for number in range(1, TRIES + 1):
    assert hub.send(new := rent("NEW", -number), OPTIONS) == (200, "settled")
    assert office.send_by_previous(rent("M", number), "--settle") == 0
    answers = [hub.send(copy := rent("N", number), OPTIONS), hub.send(copy, OPTIONS)]
    hub.kill()
    hub.start()
    answers.append(hub.send(copy, OPTIONS))
    code, _ = office.send("copy.xml", copy, 1, "--settle")
    # The same kind of claim does not stand in the way of a message that is no copy.
    office.sent("new.xml", new, 1, "--settle")
    if office.gained(201) != 2 * 700 * number:
        verdict(f"a copy is paid again: the connector answers {answers}, and `file send` exits with {code}")
    assert answers == [(409, "conflict")] * 3 and code != 0
verdict("")
