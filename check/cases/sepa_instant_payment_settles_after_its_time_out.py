# Verdict: holds (connector)
"""A bank sends a SEPA Instant pacs.008.

Since 5 October 2025 that scheme's time-out is 7 s from `AccptncDtTm`, and at 10 s the payer's bank must give its
customer the money back. The 20 s of docs/files-parties.md are those of the rulebook before.
What happens: the ledger records an offer that its payee can still accept after those 10 s.
"""

import json
import re
from datetime import UTC, datetime, timedelta

from files_kit import verdict
from hub_kit import two_banks
from sepa_kit import sct_inst

office, payer, payee = two_banks()
# On a starved machine, a message's time can be up before it is read.
for nth in range(5):
    if payer.sent(sct_inst(f"T-{nth}", accepted := datetime.now(UTC)))["status"] == "offered":
        break
offer = payee.last("incoming.offered")
recorded = json.dumps(office.api(0, f"/v1/payments?payment_id={offer['id']}"))
lifetime = timedelta(milliseconds=int(re.search(r'"lifetime_ms": "?(\d+)', recorded)[1]))
open_s = (datetime.fromisoformat(offer["time"]) + lifetime - accepted).total_seconds()
verdict(open_s > 10 and f"the offer can settle until {open_s:.0f} s after its time stamp")
