# Verdict: holds (files)
"""The command of 0.3.0 pays CSV. A later block, and an earlier one, are then lost at the only replica. A copy with a
respelt id is sent under a name, with no date.

The search must go on past the lost blocks, and find the original. A new file must still be paid. The cluster is a
restored one only so that those blocks are not in the log too. With --control nothing decays.
"""

import signal
import uuid
from pathlib import Path

from files_kit import CONTROL, Office, program_of, verdict
from kestrel import Transfer
from operator_kit import Operator
from ways_kit import bank


class Site(Office, Operator):
    pass


def seal_segments() -> None:
    """The index of ids keeps those of a sealed segment, even if its block is lost."""
    sealed, payer = len(list(office.data(0).glob("history-*.index"))) + 12, bank(office, 7)
    while len(list(office.data(0).glob("history-*.index"))) < sealed:
        payer.pay_batch([(uuid.uuid4(), Transfer(701, 702, 1, "y" * 64)) for _ in range(1000)])


# That setting only makes the segments small, as no archiver runs.
office = Site(replicas=1, sets=["storage.retention_mib=4"]).open()
office.previous = program_of("0.3.0")
office.directory(name="directory.csv")
table = "id,from,to,amount\n{},101,201,{}\n".format
office.ask("transfer --from 102 --to 202 --amount 2 --reference invoice-1.", 1)
assert office.send_by_previous(table("007", "5.00")) == 0
# The search halves the span between the two, and must not come upon the original by chance.
for _ in range(20):
    office.next_height()
office.ask("transfer --from 102 --to 202 --amount 2 --reference invoice-2.", 1)
office.run("backup --out backup")
office.restore("backup")
office.directory()
seal_segments()
options = f"--deadline-ms 5000 --after-recovery {office.api(0, '/v1/clients/1', member=3)['timeline']}"
office.stop(0, how=signal.SIGTERM)
for text in [] if CONTROL else [b"invoice-1", b"invoice-2"]:
    [file] = [it for it in office.data(0).glob("history-*") if text + b"." in it.read_bytes()]
    file.write_bytes(file.read_bytes().replace(text + b".", text + b","))
office.start(0)
assert office.ready(0)


def send(name: str, id: int, amount: str) -> int:
    """Each lost block takes a whole deadline, so that is short, and a busy machine may need another run."""
    Path(name).write_text(table(id, amount))
    for _ in range(5):
        code, said = office.attempt(f"file send {name} --message-id {name} --total {amount} {options}", 1)
        if "not yet known" not in said and code != 3:
            break
    return code


codes = send("copy", 7, "5.00"), send("next", 8, "5.01")
verdict((paid := office.gained(201)) != 1001 and f"the files exit with {codes}, and {paid} is paid in place of 1001")
