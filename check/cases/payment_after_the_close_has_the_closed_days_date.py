# Verdict: fails (connector)
"""The operator closes today's business day at 18:00 in UTC, as the guide does. Then one more payment is made.

Promised (docs/files-parties.md): "The ledger supplies the amount, the date". docs/clearing.md: "The day ends with the
block that closes it", and a payment "counts on the day that it settles".
What happens: the payee's pacs.008 has the closed day as its IntrBkSttlmDt, but that day's statement lacks the payment.
A bank that reconciles by the date of settlement finds a break for every payment from the close to midnight.
With --control the day that is closed is yesterday.
"""

from datetime import UTC, datetime, timedelta

from files_kit import CONTROL, parse, verdict
from hub_kit import Hub, between_customers
from sepa_kit import office_at

office, skew = office_at(18, 0)
payer, payee = Hub(office, 1), Hub(office, 2)
closed = f"{datetime.now(UTC) + skew - timedelta(days=CONTROL):%Y-%m-%d}"
office.ask(f"day close {closed}")
payer.sent(between_customers("transfer", "T-1", instructed=(datetime.now(UTC) + skew).isoformat()))
date = parse(payee.last("incoming.settled", "")).findtext(".//IntrBkSttlmDt")
with payee.call(f"/v1/statement?account=201&date={closed}") as statement:
    entries = parse(statement.read().decode()).findall(".//Ntry")
print(f"The payment's date of settlement is {date}. The statement of {closed} has {len(entries)} entries.")
verdict(date == closed and not entries and f"a payment is dated {date}, and is not in that day's statement")
