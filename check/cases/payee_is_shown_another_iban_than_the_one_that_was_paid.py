# Verdict: holds (connector)
"""Both banks have the manual's directory, and the ledger has their BICs. The payee's bank adds a row for one of its
own customers, who has account 202. The payer, which does not know of that, pays the customer's IBAN at that bank's BIC,
and so into its settlement account, 201.

Promised (docs/files.md): an IBAN is paid at "the one that is listed, or else the settlement account of the BIC beside
it". docs/files-parties.md: "the payee's bank learns whom to credit".
What happens: the payee's event keeps the customer's name, but gives as the creditor's account the IBAN that its
directory has for 201, which the payer never wrote. A hub that credits `creditor.account` credits somebody else.
With --control the payee's bank does not add the row.
"""

from files_kit import CONTROL, Office, iban, verdict
from hub_kit import PAYEES_IBAN, Hub, between_customers

office = Office(replicas=1).open()
office.run("member bic 1 ALPHDEFF --account 101")
office.run("member bic 2 BETANL2A --account 201")
shared = f"1,101,{iban(101)},ALPHDEFF", f"2,201,{iban(201)},BETANL2A"
office.directory(*shared)
payer = Hub(office, 1)
office.directory(*shared, *[f"2,202,{PAYEES_IBAN},BETANL2A"] * (not CONTROL))
payee = Hub(office, 2)

assert payer.sent(between_customers("transfer", "T-1"))["status"] == "settled"
creditor = payee.last("incoming.settled")["creditor"]
print(f"The payer wrote {PAYEES_IBAN}, and the payee reads {creditor}")
verdict(creditor.get("account") != PAYEES_IBAN and f"a payment to {PAYEES_IBAN} arrives as one to {creditor}")
