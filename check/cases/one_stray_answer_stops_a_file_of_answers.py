# Verdict: holds (found)
"""A pacs.002 accepts 80,000 offers, and a few ids that were never offered. The member's connection breaks once.

A broken connection costs only time (P35), and each transaction stands alone (N33). What happens: the wrong ids that
were in flight are unknown for the rest of the process. The sender takes that for an overload, shrinks its window to
nothing, and never sends the rest of the file. Release 0.2.0 accepts all offers. With --control no connection breaks.
"""

import time
from pathlib import Path

from clients_kit import Line
from desk import PATIENT
from kestrel import Client, Offer, Profile, Transfer
from known_kit import IS_CONTROL, Site, new_id, until, verdict

BATCHES, SIZE = 80, 1000
site = Site(replicas=3).open()
payer, ids = Client(Profile.load(site.dir / "cluster.toml"), site.key(1).read_text()), []
for _ in range(BATCHES):
    offers = [(new_id(), Offer(Transfer(101, 201, 1), 600_000)) for _ in range(SIZE)]
    assert all(it.settled for it in payer.pay_batch(offers))
    ids += [new_id(), *(id for id, _ in offers)]
Path("answers.xml").write_text(
    '<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.002.001.10"><FIToFIPmtStsRpt>'
    f"<GrpHdr><MsgId>answers</MsgId><CreDtTm>{time.strftime('%FT%TZ', time.gmtime())}</CreDtTm></GrpHdr>\n"
    + "".join(f"<TxInfAndSts><OrgnlUETR>{id}</OrgnlUETR><TxSts>ACCP</TxSts></TxInfAndSts>\n" for id in ids)
    + "</FIToFIPmtStsRpt></Document>\n"
)
line = Line(site)
line.down_s[:] = [0.1] * 3
run = site.spawn(f"file send answers.xml --payer 1 --profile {line.profile} {PATIENT}", 2)
until("the first acceptance", lambda: site.received(201) or run.poll() is not None, pause_s=0.005)
if not IS_CONTROL:
    line.cut()
    line.is_broken = False
code, said = site.finish(run)
assert code in (3, 5), said
left = BATCHES * SIZE - site.received(201)
verdict(left and f"{left} sound acceptances were never sent, and the run exited with {code}")
