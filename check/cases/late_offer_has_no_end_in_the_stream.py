# Verdict: holds (connector)
"""A hub comes back from a crash, and sends an instant payment that was instructed 25 s ago. As the manual says, it
books, and frees its customer's money, from the stream.

Promised (docs/connector.md): such a payment "is refused for good with AB05", and the stream has `outgoing.refused` and
`outgoing.expired`. docs/first-payment.md: "Each offer has exactly one" end, and "Book money from the stream alone".
What happens: only the answer to the POST tells of it. Every other refusal is in the stream, but this one never is.
The export shows it as a transfer of zero from account 0. With --control it is refused for a lack of funds.
"""

from datetime import UTC, datetime, timedelta

from files_kit import CONTROL, verdict
from hub_kit import between_customers, two_banks

office, payer, _ = two_banks()
late = (datetime.now(UTC) - timedelta(seconds=25)).isoformat()
answer = payer.sent(
    between_customers("offer", "T-1", **({"amount": "99000000.00"} if CONTROL else {"instructed": late}))
)
assert answer["status"] == "refused"
ends = [data for _, data, _ in payer.events() if data.get("id") == answer["id"]]
told = [[it.get(name) for name in ("type", "transaction_id", "from", "to", "currency", "reason")] for it in ends]
verdict(
    told != [["outgoing.refused", "T-1", "101", "201", "EUR", answer["reason"]]]
    and f"an offer that is refused with {answer['reason']} has these ends in the stream: {ends}",
    not CONTROL and ">10.00<" not in str(payer.events("")) and "its pacs.002 lacks the amount",
)
