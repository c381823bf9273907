# Verdict: holds (P188)
# Verdict under rules 9999: holds (P188)
"""A member whose clock is an hour ahead dates a file by it, pays it, and sends it again once it is past retention.

Promised (docs/files.md): a file that is sent again with the same `--created` pays nothing twice.
What happens: the file seems newer than the history that held its first run, so its ids count as new.
"""

import os
import sys
from datetime import UTC, datetime, timedelta
from pathlib import Path

from desk import PATIENT, Desk

desk = Desk(replicas=1).open()
os.environ |= {"LD_PRELOAD": desk.library("skew"), "SKEW_S": "3600"}
Path("wages.csv").write_text("from,to,amount\n101,201,0.07\n")
created = f"{datetime.now(UTC) + timedelta(minutes=59):%Y-%m-%dT%H:%M:%SZ}"
send = f"file send wages.csv --message-id a --created {created} {PATIENT}"
code, said = desk.attempt(send, 1)
if code == 0:
    desk.forget_history(desk.next_height())
    desk.attempt(send, 1)
else:
    assert "future" in said
    # A clock that is only a little fast costs a wait.
    soon = datetime.now(UTC) + timedelta(seconds=3)
    desk.run(send.replace(created, f"{soon:%Y-%m-%dT%H:%M:%S.%fZ}"), 1)
    assert desk.gained(201) == 7 and datetime.now(UTC) > soon - timedelta(milliseconds=250)
is_twice = desk.gained(201) > 7
print("BUG: the file was paid twice" if is_twice else "holds")
sys.exit(is_twice)
