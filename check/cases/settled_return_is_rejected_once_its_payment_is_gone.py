# Verdict: holds (files)
"""A return settles, and the floor then passes its payment, but neither the return nor its file's date. It is repeated.

Promised: "A repeat gets its first outcome while the history retains that" (docs/payment-ids.md), and "A report rejects
no row that was paid" (P189). What happens: the pacs.004 exits with 1, "the retained history does not have that
payment". Once another bank has used that TxId, its report says RJCT. The control raises no floor.
"""

import uuid
from datetime import UTC, datetime
from pathlib import Path

from desk import PATIENT
from files_kit import CONTROL, Office, euros, interbank, pacs_004, pacs_008, parse, tag, verdict
from rust_kit import pass_retention

office = Office(replicas=1).open()


def dated_now(message: str) -> str:
    return message.replace(parse(message).findtext(".//CreDtTm"), datetime.now(UTC).isoformat())


def pay(member: int) -> None:
    payment = interbank(tag("TxId", "T1"), "5.00", 100 * member + 1, member, 201, 2)
    office.sent("file", dated_now(pacs_008("A", [payment])), member, "--settle")


pay(1)
office.run(f"transfer --from 101 --to 201 --amount 9 --id {(id := uuid.uuid4())} {PATIENT}", 1)
floor = office.next_height()
back = pacs_004("R", [tag("RtrId", "R1") + tag("OrgnlTxId", "T1") + euros("RtrdIntrBkSttlmAmt", "5.00")])
back = dated_now(back)
office.sent("back", back, 2)
office.run(command := f"return {id} --reason AC04 --id {uuid.uuid4()} --since {floor} {PATIENT}", 2)
if not CONTROL:
    pass_retention(office, floor)
of_command, of_file = office.attempt(command, 2)[0], office.send("back", back, 2)[0]
pay(3)
office.send("back", back, 2, f"--report {(report := Path('report.xml'))}")
verdict(
    report.exists() and "RJCT" in report.read_text() and "a return that settled is reported as RJCT",
    of_file and f"the repeat of a settled pacs.004 exits with {of_file}",
    of_command and f"the repeat of a retained `kestrel return --id` exits with {of_command}",
)
