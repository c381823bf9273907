# Verdict: holds (files)
"""A block decays on the only replica. The command of 0.2.0 has paid undated CSV in a later block, which is intact.
A spreadsheet then rewrites the row's reference, and this build sends the file under the same name.

Promised: nothing that an earlier release paid is paid again. The search goes back through the feed until it meets a
lost block, but it reads each span forwards, and so passes over the part of that span that is newer than the loss.
With --control nothing decays.
"""

import signal
from contextlib import suppress
from pathlib import Path

from files_kit import CONTROL, Office, verdict

MARK, table = b"the block that decays", "from,to,amount,reference\n101,202,9.00,{}\n".format
# Small segments give it skip indexes, which rule the lost block out for a search by id.
office = Office(replicas=1, sets=["storage.snapshot_interval_blocks=50", "storage.retention_mib=4"]).open()


def holders() -> list[Path]:
    found = []
    for file in office.data(0).iterdir():
        with suppress(FileNotFoundError, IsADirectoryError):
            found += [file] * (MARK in file.read_bytes())
    return found


def pay(member: int, first: int, count: int, reference: str) -> None:
    transfer = {"from": f"{member}01", "to": f"{member}02", "amount": "1", "reference": reference}
    requests = [{"seq": str(seq), "transfer": transfer} for seq in range(first, first + count)]
    assert "answers" in office.api(0, "/v1/batches", {"client": "1", "requests": requests}, member)


for seq in range(10):
    pay(1, seq, 1, MARK.decode() if seq == 5 else "")
assert office.send_by_previous(table("007"), "--message-id C") == 0
# Another member fills the log, until only the history has that block.
seq = 0
while len(holders()) > 1:
    for _ in range(50):
        pay(7, (seq := seq + 1000), 1000, "y" * 64)
office.stop(0, how=signal.SIGTERM)
[file] = holders()
if not CONTROL:
    file.write_bytes(file.read_bytes().replace(MARK, MARK.upper()))
office.start(0)
assert office.ready(0)
before = office.gained(202)
code, _ = office.send("copy", table("7"), 1, "--message-id C")
verdict((paid := office.gained(202) - before) and f"the row is paid again, with {paid} cents and exit code {code}")
