# Verdict: fails (files)
"""The command of 0.3.0 pays CSV, and a later block decays on the only replica. A copy with a respelt id has no date.

The search for its original ends at the lost block, so it is paid again.
"""

import signal

from disks_kit import CONTROL, Site, transfer, verdict, wait_for
from files_kit import program_of

# That setting only makes the segments small, as no archiver runs.
site = Site(replicas=1, sets=["storage.retention_mib=4"]).found()


def pay_until(sealed):
    while len(list(site.data(0).glob("history-*.index"))) < sealed:
        assert "answers" in site.pay_by_id(1000, member=7)


wages = site.home / "wages.csv"
wages.write_text("id,from,to,amount\n007,103,201,1.00\n")
assert site.cli("file", "send", wages, member=1, program=program_of("0.3.0"))[0] == 0
pay_until(2)
site.send(2, {"transfer": transfer(201, 103, 1, "Credit-1")})
pay_until(14)
height = 0
while len(holders := site.holders(0, "Credit-1")) > 1 or height < 2500:
    site.pay_up_to(height := height + 2500)
site.stop(0, how=signal.SIGTERM)
file = site.data(0) / holders[0]
if not CONTROL:
    file.write_bytes(file.read_bytes().replace(b"Credit-1", b"Credit-0"))
site.start(0)
assert site.ready(0)

wages.write_text("id,from,to,amount\n7,103,201,1.00\n")
send = ["file", "send", wages, "--deadline-ms", 5000, "--message-id", "wages", "--total=1.00"]
wait_for(lambda: site.cli("balance", 103, member=1)[0] == 0, "the replica serves")
verdict(any(site.cli(*send, member=1)[0] == 0 for _ in range(5)) and "the copy is paid again")
