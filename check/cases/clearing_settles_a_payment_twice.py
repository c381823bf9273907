# Verdict: holds (found)
"""Member 1 pays member 2 25,000, the day is closed, and member 2 tries to get the money in both ways.

The guide once had the net position paid at the central bank, and left the balance to be withdrawn too. Under each
settlement model, and under none, the payee must get the money exactly once.
"""

import re
import uuid

from desk import OPENING, PATIENT
from known_kit import Site, verdict

AMOUNT, DAY = 25_000, "2020-01-01"


def paid_out(port, *init):
    """What the central bank and the operator have paid member 2, beyond the money that it had paid in."""
    site = Site(replicas=1, port=port, accounts=1, init=init).open()

    def withdraw(amount):
        return site.attempt(f"withdraw 201 --amount {amount} --reference {uuid.uuid4()} {PATIENT}", 2)[0] == 0

    site.run(f"transfer --from 101 --to 201 --amount {AMOUNT} {PATIENT}", 1)
    assert withdraw(OPENING)
    site.run(f"day close {DAY} {PATIENT}")
    settlements = [f"--member 1 --paid {AMOUNT}", f"--member 2 --received {AMOUNT}"]
    is_net = "--net" in init
    assert not (is_net and withdraw(1)), "an unsettled credit was withdrawn"
    codes = [site.attempt(f"day settle {DAY} {it} --reference RTGS-net {PATIENT}")[0] for it in settlements]
    assert codes == [0, 0] if is_net else all(codes), codes
    withdraw(AMOUNT)

    # What is read back from the disk must show the same.
    site.stop(0)
    site.start(0)
    assert site.ready(0)
    site.run(f"day close 2020-01-02 {PATIENT}")
    site.run("day trial-balance")
    assert site.gained(101) == (0 if is_net else -AMOUNT)
    for member in 1, 2:
        statement = site.api(0, f"/v1/accounts/{member}01/statement", member=member)
        assert int(statement["closing_balance"]) == OPENING + site.gained(f"{member}01"), statement
        assert ("RTGS-net" in site.run("feed", member)) == is_net
    told, own = (re.findall(r"withdrawn by member 2: (\d+)", site.run("feed", member)) for member in (0, 2))
    assert sum(map(int, own)) == OPENING + AMOUNT, own
    site.run(f"backup --out backup {PATIENT}")
    site.run("audit backup")
    return sum(map(int, told)) - OPENING + (AMOUNT if codes[1] == 0 else 0)


sums = [paid_out(11000), paid_out(11010, "--prefunded", "EUR"), paid_out(11020, "--net", "EUR")]
verdict(sums != [AMOUNT] * 3 and f"with no model, prefunded and net, a payment of {AMOUNT} paid out {sums}")
