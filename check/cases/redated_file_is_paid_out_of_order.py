# Verdict: holds (found)
"""The ledger's date is a minute ahead of a member's clock. The member sends a CSV file with ids, in which each row is
funded by the row above it.

`kestrel file send` sends rows in their order, and under rules 3 nothing overtakes a mistimed request
(docs/payment-ids.md). What happens: the whole batch is mistimed, and the client dates each row anew alone, when that
row's own read of the header returns. So the rows are shuffled, and many are refused for good for want of funds.
Release 0.2.0 left them all unknown, and used up no id. With --control the clocks agree.
"""

import csv
from pathlib import Path

from desk import PATIENT
from known_kit import IS_CONTROL, Site, new_id, verdict

site = Site(replicas=3, signed=True)
site.start(0, 1, 2, skew_s=0 if IS_CONTROL else 60)
site.bootstrap()
for member in range(1, 6):
    accounts = f"{member}01,{member}02", f"{member}02,{member}01"
    rows = [f"{accounts[nth % 2]},{2 if nth else 1}000000.00,row {nth},{new_id()}\n" for nth in range(200)]
    Path("sweep.csv").write_text("from,to,amount,reference,id\n" + "".join(rows))
    send = "file send sweep.csv --message-id sweep --total 399000000.00"
    code, said = site.attempt(f"{send} --report {member}.csv {PATIENT}", member)
    assert code in (0, 3), said
    refused = sum(it["status"] == "refused" for it in csv.DictReader(Path(f"{member}.csv").read_text().splitlines()))
    if refused:
        verdict(f"{refused} of 200 rows were refused, although the rows above them fund them")
verdict()
