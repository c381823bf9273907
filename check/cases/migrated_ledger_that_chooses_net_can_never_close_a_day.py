# Verdict: holds (found)
"""Under release 0.1.0 member 1 pays member 2. The ledger is migrated, activates rules 5, and makes its currency net, as
clearing.md says that it must before the central bank pays anything. It has never closed a day.

Promised (clearing.md): a currency's "first model can be chosen at any time", and a refused close has a way out: record
each position, or carry it over.
What happened: the migration opens each book with its net debit, so it awaits the record of a close that never was.
Every close is `positions_unsettled`, every record `not_last_close`, and the change to prefunded `positions_unsettled`.
No command leads out, so no day can ever be closed, in any currency. With --control a day is closed before net is
chosen.
"""

import os
import shutil
import subprocess

from desk import PATIENT
from known_kit import IS_CONTROL, Site, until, verdict

old, site = os.environ["KESTREL_OLD"], Site(replicas=1)
shutil.rmtree(site.dir)
init = ["init", "--dir", site.dir, "--genesis", site.home / "accounts.csv", "--base-port", str(site.port)]
subprocess.run([old, *init, "--replicas", "1"], check=True, capture_output=True)
site.start(0, program=old)
assert site.cli("bootstrap", "--dir", site.dir, program=old)[0] == 0 and site.ready(0)
assert site.pay(0, 1, 700)["verdict"] == "settled"
site.stop(0)
site.run(f"migrate --dir {site.dir}")
site.start(0)
assert site.ready(0)
site.run("rules show")
until("rules 5", lambda: site.attempt(f"rules activate 5 {PATIENT}")[0] == 0, seconds=20, pause_s=1)
if IS_CONTROL:
    site.run(f"day close 2020-01-01 {PATIENT}")
if site.attempt(f"day model EUR net {PATIENT}")[0] == 3:
    site.run(f"day close 2020-01-01 {PATIENT}")
    site.run(f"day model EUR net {PATIENT}")


def closes():
    return site.attempt(f"day close 2020-01-02 {PATIENT}")[0] == 0


if closes():
    verdict()
for date in "2020-01-01", "2020-01-02", "1970-01-01":
    for record in "1 --paid 700 --account 101", "2 --received 700 --account 205", "1 --carry-over", "2 --carry-over":
        site.attempt(f"day settle {date} --member {record} {PATIENT}")
if closes():
    verdict()
site.run(f"transfer --from 205 --to 101 --amount 700 {PATIENT}", 2)
site.attempt(f"day model EUR prefunded {PATIENT}")
verdict(not closes() and "no day can be closed, no position recorded, and the model cannot be changed")
