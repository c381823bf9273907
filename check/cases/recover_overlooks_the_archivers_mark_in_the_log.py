# Verdict: holds (found)
"""As recover_cannot_know_of_an_archive_that_began_later.py, but the disk that is left has the archiver's mark in its
log. Its replica was slow, and had not made that block final.

Promised (docs/archive.md): `recover` knows by the mark that an archive exists, and refuses until it is named or given
up. What happens: it lists the mark among the requests that it executes, exits with 0, and gives the payment up.
Cause: `is_archived` (cli/src/recover/archives.rs) reads only the final state. With --control the replica is not slow.
"""

import shutil

from known_kit import IS_CONTROL, Site, transfer, until, verdict

site = Site(replicas=3, sets=["tuning.place_leader=false", "tuning.election_timeout_ms=1000"]).open()
slow, *_ = site.followers()
lost = [i for i in range(3) if i != slow]
site.stop(slow)
site.start(slow, sets=[] if IS_CONTROL else ["execution.slowdown_ns=40000000"])
assert site.ready(slow) and all(site.balance(i) for i in range(3))
(site.home / "elsewhere").mkdir()
profile = shutil.copy(site.dir / "cluster.toml", "elsewhere")
archive = f"archive --once --profile {profile} --key {site.keys}/archiver.key --to archive"
# One follower is still executing these while it logs all that follows.
busy = [{"seq": str(seq), "transfer": transfer(901, 902, 1)} for seq in range(1, 1001)]
assert "code" not in site.api(lost[0], "/v1/batches", {"client": "77", "requests": busy}, 9)
site.run(archive)
site.ask("transfer --from 901 --to 902 --amount 1 --reference after-the-mark", 9)
until("the block after the mark", lambda: site.has_logged(slow, "after-the-mark"))
assert not IS_CONTROL or site.balance(slow)
site.stop(slow)
assert site.pay(lost[0], 1, 777)["verdict"] == "settled"
acknowledged = site.balance(lost[0])
site.run(archive)
site.stop(*lost)
site.empty(*lost)
site.start(0, 1, 2)
code, said = site.attempt(f"recover --dir {site.dir} --continue-from {site.offered_height()}")
print(said)
if code:
    assert "--without-archive" in said
    verdict()
site.run(f"open --dir {site.dir}")
verdict(site.balance(0) != acknowledged and "recover gave up a payment of an archive whose mark is in the kept log")
