# Verdict: holds (files)
"""Release 0.4.0 pays two pain.001, and this release is given each again under a new MsgId.

One has rows with no ids beside a row whose UETR the second export has drawn afresh, and comes at once. The other has no
ids, and comes 21 hours later with the same date of execution. The rows with no ids of both are paid again.

Promised (docs/files.md): a pain.001 is a copy if a file of another name has had its rows with no ids in the last 20
hours or for the same day of execution. With --control this release sends the originals too.
"""

import os
import signal
import uuid
from datetime import UTC, datetime

from files_kit import CONTROL, credit, pain_001, program_of, redated, tag, verdict
from sepa_kit import office_at

office, skew = office_at(10, 0)
office.directory()
office.previous, began = office.program if CONTROL else program_of("0.4.0"), datetime.now(UTC) + skew


def message(name: str, payee: int, has_uetr: bool) -> str:
    urgent = credit("9.00", 205, 2, "INVOICE-2").replace("</PmtId>", tag("UETR", uuid.uuid4()) + "</PmtId>")
    rows = [credit("7.00", payee, 2, "INVOICE-1")] + [urgent] * has_uetr
    return redated(pain_001(name, 101, 1, rows, when=tag("Dt", began.date())), began.isoformat())


assert office.send_by_previous(message("A-1", 201, True)) == office.send_by_previous(message("B-1", 202, False)) == 0
office.send("a.xml", message("A-2", 201, True), 1)
office.stop(0, how=signal.SIGTERM)
os.environ["SKEW_S"] = str(skew.seconds + 3600 * 21)
office.start(0)
assert office.ready(0)
office.next_height()
office.send("b.xml", message("B-2", 202, False), 1)
ways = {201: "beside a new UETR", 202: "after 21 hours"}
verdict(*(office.gained(payee) != 700 and f"a row with no id is paid again {way}" for payee, way in ways.items()))
