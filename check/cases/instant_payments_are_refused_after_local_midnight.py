# Verdict: holds (connector)
"""At 00:15 in Frankfurt, which is 23:15 in UTC, a bank sends an instant payment that its customer has just made.

Its `IntrBkSttlmDt` is that day's date in Frankfurt, as are its `CreDtTm` and `AccptncDtTm`, which state their offset.
docs/files-parties.md promises an offer of 20 s for it, and SEPA Instant runs at every hour. The control is at 01:15.
"""

from datetime import UTC, datetime, timedelta, timezone

from files_kit import CONTROL, verdict
from hub_kit import Hub
from sepa_kit import office_at, sct_inst

office, skew = office_at(0 if CONTROL else 23, 15)
payer = Hub(office, 1)
print("It is", accepted := (datetime.now(UTC) + skew).astimezone(timezone(timedelta(hours=1))))
code, status, _ = payer.post(sct_inst("T-1", accepted))
verdict(status != "offered" and f"an instant payment of this moment gets {code}, as will all until midnight in UTC")
