# Verdict: holds (connector)
"""The operator closes today's business day at 18:00 in UTC, as the guide does. Then one more payment is made.

Promised (docs/files-parties.md): "The ledger supplies the amount, the date". docs/clearing.md: "The day ends with the
block that closes it", and a payment "counts on the day that it settles".
What happens: the payee's pacs.008 has the closed day as its IntrBkSttlmDt, but that day's statement lacks the payment.
A bank that reconciles by the date of settlement finds a break for every payment from the close to midnight.
With --control the day that is closed is yesterday.
"""

import re
from datetime import UTC, datetime, timedelta

from files_kit import CONTROL, parse, redated, verdict
from hub_kit import Hub, between_customers, credit_transfer
from sepa_kit import office_at

office, skew = office_at(18, 0)
payer, payee = Hub(office, 1), Hub(office, 2)
closed = f"{datetime.now(UTC) + skew - timedelta(days=CONTROL):%Y-%m-%d}"
payer.sent(between_customers("transfer", "T-0", instructed=(datetime.now(UTC) + skew).isoformat()))
office.ask(f"day close {closed}")
payer.sent(between_customers("transfer", "T-1", instructed=(datetime.now(UTC) + skew).isoformat()))
opened = f"{datetime.now(UTC) + skew + timedelta(days=not CONTROL):%Y-%m-%d}"
of_open_day = re.sub("<IntrBkSttlmDt>[^<]*", f"<IntrBkSttlmDt>{opened}", credit_transfer("2"))
payer.sent(redated(of_open_day, (datetime.now(UTC) + skew).isoformat()), "settle")

dates = [parse(it).findtext(".//IntrBkSttlmDt") for name, it, _ in payee.events("") if name == "incoming.settled"]
booked = []
for query in f"&date={closed}", "":
    with payee.call(f"/v1/statement?account=201{query}") as statement:
        booked += [it.text for it in parse(statement.read().decode()).findall(".//Ntry/ValDt/Dt")]
expected = [opened if CONTROL else closed, opened, opened]
verdict(not dates == booked == expected and f"the messages are dated {dates}, and the entries {booked}")
