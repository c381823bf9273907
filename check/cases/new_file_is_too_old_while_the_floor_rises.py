# Verdict: holds (files)
"""A bank sends new CSV files with ids, each dated this very second, while the floor rises to blocks that are 5 s old.

Promised (docs/files.md): only "a file that is older than the retained history is not sent".
What happens: if the floor rises during the first run's checks, it exits with 1, "its name or a TxId may have been used
before the retained history", and advises a new name and new ids. The same command then pays. With --control the floor
stays once it has risen.
"""

import threading
import time
import uuid
from pathlib import Path

from files_kit import CONTROL, Office, now, verdict

site, heights, is_over = Office(replicas=3).open(), [], threading.Event()


def raise_floor() -> None:
    floor = 0
    while not is_over.wait(0.2) and not (CONTROL and floor):
        site.cli("transfer", "--from", 901, "--to", 902, "--amount", 2, member=9)
        heights.append((site.newest_height(), time.time()))
        if (old := max((it for it, at in heights if at < time.time() - 5), default=0)) > floor:
            site.raise_floor(floor := old)


(raiser := threading.Thread(target=raise_floor)).start()
time.sleep(7)
for nth in range(300):
    Path("list.csv").write_text("id,from,to,amount\n" + "".join(f"{uuid.uuid4()},101,201,0.02\n" for _ in range(20)))
    command = f"file send list.csv --message-id list-{nth} --total 0.40 --created {now()}"
    code, said = site.cli(*command.split(), member=1)
    if code:
        break
is_over.set()
raiser.join()
if code:
    print(said)
    assert "retained history" in said
    site.run(command, member=1)
verdict(code and f"new file number {nth + 1} was called too old")
