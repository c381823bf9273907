# Verdict: holds (files)
"""Two banks' customers stand behind their settlement accounts. Release 0.4.0 pays one customer's pain.001 of 50.00.
This release is then given another customer's, of 50.00 to another payee at the same bank. It calls that a copy, and
sends nothing. So it does after a connector of 0.4.0 has paid 60.00 as JSON under an id, for yet other customers.

Promised (docs/files.md): a copy has the rows of a file of another name. Release 0.4.0 pays all of these.
With --control this release sends the first payments too.
"""

from files_kit import CONTROL, Office, credit, iban, pain_001, program_of, verdict
from hub_kit import Hub, between_customers

office, faults = Office(replicas=1).open(), []
office.directory("1,101,,ALPHDEFF", "2,201,,BETANL2A")
office.previous = office.program if CONTROL else program_of("0.4.0")


def order(customer: int, amount: str) -> str:
    rows = [credit(amount, iban(200 + customer), "BETANL2A")]
    return pain_001(f"M-{customer}", iban(100 + customer), "ALPHDEFF", rows, name=f"Customer {customer}")


assert office.send_by_previous(order(1, "50.00")) == 0
code, _ = office.send("second.xml", order(2, "50.00"), 1)
faults.append(code != 0 and f"another customer's order exits with {code}")
assert Hub(office, 1, office.previous).sent(between_customers("transfer", "T-1", amount="60.00"))["status"] == "settled"
code, _ = office.send("third.xml", order(3, "60.00"), 1)
faults.append(code != 0 and f"an order with the amount of another customer's JSON exits with {code}")
verdict(*faults)
