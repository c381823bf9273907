# Verdict: holds (known)
"""A payment follows the last backup, and is archived. The disks are lost, and the backup is restored.

Promised: data that was confirmed as saved is never lost. The archive is listed beside the profile.
What happens: `restore` exits with 0, and founds a ledger without that payment. To refuse is right, also in a
rehearsal beside the running cluster. With --control the backup is taken after the payment.
"""

from known_kit import IS_CONTROL, Site, verdict

site = Site(replicas=1).open()
(site.home / "archive").mkdir()
end = site.ask("backup --out before")["height"]
assert site.pay(0, 1, 777)["verdict"] == "settled"
site.run("backup --out after")
site.run(f"archive --once --key {site.keys}/archiver.key --to archive")
site.run("restore before --dir rehearsal --replicas 1", exits=1)
site.run(f"restore before --dir rehearsal --replicas 1 --give-up-after {end}")
site.stop(0)
site.empty(0)
code, said = site.attempt(f"restore {'after' if IS_CONTROL else 'before'} --dir new --replicas 1 --lost 0")
if code:
    assert not IS_CONTROL and "holds later requests" in said and f"--give-up-after {end}" in said
    for option in f"--ends-at {end}", f"--give-up-after {end + 1}", f"--give-up-after {end - 1}":
        site.run(f"restore before --dir wrong --replicas 1 --lost 0 {option}", exits=1)
    assert "holds later requests" in site.run(f"restore before --dir given-up --replicas 1 --give-up-after {end}")
    site.run(site.ending("restore archive --dir whole --replicas 1"))
    # An archive that cannot be restored must not bar the backup.
    for snapshot in (site.home / "archive/snapshots").iterdir():
        snapshot.unlink()
    assert "may hold later requests" in site.run(
        last_resort := "restore before --dir last --replicas 1 --lost 0", exits=1
    )
    site.run(f"{last_resort} --give-up-after {end}")
verdict(code == 0 and not IS_CONTROL and "the restore gave up a payment that the listed archive holds")
