# Verdict: holds (found)
"""`archive fill` runs on a replica whose data directory is empty, as when it has not caught up or is not mounted.

Promised (its help): "The exit code is 0 only if the history is then whole." What happens: it gives no block, says that
the history is whole, and exits with 0.
Cause: `fill` (cli/src/archive/maintain.rs) counts only gaps below the disk's own last block or snapshot.
With --control the disk is the replica's own.
"""

from known_kit import IS_CONTROL, Site, verdict

site = Site(replicas=1).open()
assert site.pay(0, 1, 777)["verdict"] == "settled"
site.run(f"archive --once --key {site.keys}/archiver.key --to archive")
site.stop(0)
if not IS_CONTROL:
    site.empty(0)
    site.data(0).mkdir()
code, said = site.attempt(f"archive fill --config {site.dir}/replica-0/replica.toml --from archive")
assert code == 0 or ("holds no block" in said and not any(site.data(0).iterdir()))
verdict(code == 0 and not any(site.data(0).glob("history-*.blocks")) and "a history with no block is called whole")
