# Verdict: holds (files)
"""An old block that credits an account decays on the only replica, so the account's statement cannot be read whole.

A new file from that account must still be paid. With --control nothing decays.
"""

import signal

from disks_kit import CONTROL, Site, transfer, verdict, wait_for

# That setting only makes the segments small, as no archiver runs.
site = Site(replicas=1, sets=["storage.retention_mib=4"]).found()


def pay_until(sealed):
    while len(list(site.data(0).glob("history-*.index"))) < sealed:
        assert "answers" in site.pay_by_id(1000, member=7)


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

wages = site.home / "wages.csv"
wages.write_text("to,amount\n201,1.00\n")
send = ["file", "send", wages, "--deadline-ms", 5000, "--message-id", "wages", "--from", 103, "--total=1.00"]
wait_for(lambda: site.cli("balance", 103, member=1)[0] == 0, "the replica serves")
verdict(all(site.cli(*send, member=1)[0] != 0 for _ in range(5)) and "a new file is not paid in five runs")
