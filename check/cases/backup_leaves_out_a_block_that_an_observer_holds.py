# Verdict: holds (found)
"""Every voter has lost one old block, which a running observer serves. The operator backs up with `--accept-missing`.

Promised (docs/backup.md): it "asks each replica for the next block that it holds", and so "keeps all that the replicas
in touch have". What happens: it asks only the voters, so the backup lacks the block, and so would a cluster that is
restored from it. The cluster is a restored one only so that the block is not in the logs too. With --control one voter
keeps the block.
"""

import json
import signal
import sys

from desk import PATIENT, place
from operator_kit import Operator, verdict

desk = Operator(replicas=3).open()
paid = [desk.ask(f"transfer --from 101 --to 201 --amount 1 --reference invoice-{n}.", 1) for n in range(10)][5]
desk.run("backup --out first")
desk.restore("first")
desk.add_observer(7)
desk.stop(0, 1, 2, how=signal.SIGTERM)
for i in range(2 if "--control" in sys.argv else 3):
    [file] = [it for it in desk.data(i).glob("history-*") if b"invoice-5." in it.read_bytes()]
    file.write_bytes(file.read_bytes().replace(b"invoice-5.", b"invoice-5,"))
desk.start(0, 1, 2)
desk.gained(101)
desk.run(f"receipt {place(paid)} --prefer-observers {PATIENT}", 1)

said = desk.run("backup --out second --accept-missing --json")
missing = json.JSONDecoder().raw_decode(said)[0]["missing"]
verdict(missing and f"the backup lacks the blocks {missing}, although an observer serves them")
