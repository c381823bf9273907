# Verdict: holds (connector)
"""A payee rejects one offer and returns another payment. Both messages give their reason as `Rsn/Prtry`, as several
schemes do, with a code of four capital letters or digits.

Promised (docs/offers.md): "The payee rejects, with a reason." docs/returns.md: a return has "an ISO 20022 reason".
A recall's reason in `Rsn/Prtry` is passed on.
What happens: both are taken with 200, and the payer is told MS03, "reason not specified".
With --control the codes are in `Rsn/Cd`.
"""

from files_kit import CONTROL, euros, pacs_002, pacs_004, program_of, tag, verdict
from hub_kit import Hub, credit_transfer, originals, two_banks

office, payer, payee = two_banks()
payer.sent(credit_transfer("1"))
payer.sent(credit_transfer("2"), "settle=true")
reason = "Rsn/Cd" if CONTROL else "Rsn/Prtry"
rejection = pacs_002("S-1", [originals("1") + tag("TxSts", "RJCT") + tag(f"StsRsnInf/{reason}", "E433")])
back = tag("RtrId", "R-1") + originals("2") + euros("RtrdIntrBkSttlmAmt", "10.00") + tag(f"RtrRsnInf/{reason}", "FRAD")

faults = []
for message, name, code in (
    (rejection, "outgoing.rejected", "E433"),
    (pacs_004("R-1", [back]), "incoming.returned", "FRAD"),
):
    assert payee.post(message)[0] == 200
    if (told := payer.last(name)["reason"]) != code:
        faults.append(f"{name} has the reason {told}, and not {code}")

# What release 0.4.0 has sent with no reason gets its first outcome.
earlier = Hub(office, 2, program_of("0.4.0"))
payer.sent(credit_transfer("3"))
rejection = rejection.replace("E-1", "E-3").replace("T-1", "T-3")
first = earlier.sent(rejection)
verdict(*faults, payee.sent(rejection) != first and "the repeat of an earlier release's rejection differs")
