# Verdict: holds (found)
"""Three sound files that 0.2.0 takes: a quoted name with an address, a title with numbers, and a whole group's status.

Promised (docs/files.md, N29, N31): such files are read. What happens: each is refused for a reason that is untrue.
With --control the program of 0.2.0 checks them.
"""

import os
import uuid
from pathlib import Path

from cluster import KESTREL
from files_kit import CONTROL, START, Office, pacs_002, tag, verdict

office, faults = Office(replicas=1).open(), []
group = tag("OrgnlMsgId", "A") + tag("OrgnlMsgNmId", "pacs.008") + tag("OrgnlNbOfTxs", 1) + tag("GrpSts", "ACTC")
FILES = {
    "address": 'id,from,to,amount,name\nINV-1,101,201,5.00,"Ann Lee,\nFlat 2, 12 High St, London"\n',
    "title": "Q1 2027,3 payments\nid,from,to,amount\nINV-1,101,201,5.00\n",
    "status": pacs_002("B", [tag("OrgnlUETR", uuid.uuid4()) + tag("TxSts", "RJCT")], group),
}
program = START / os.environ["KESTREL_0_2"] if CONTROL else KESTREL
for name, content in FILES.items():
    Path(name).write_text(content)
    code, said = office.cli("file", "check", name, *["--currency=EUR"] * (name == "title"), program=program)
    faults.append(code != 0 and said)
verdict(*faults)
