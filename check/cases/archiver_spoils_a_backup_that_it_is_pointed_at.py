# Verdict: holds (found)
"""By a slip, `kestrel archive --to` names the directory of a backup. The command fails.

Promised (P5, P79): no command destroys a last copy, and an audit passes a sound backup.
What happens: the archiver has written `cluster/` there, so `audit` and `restore` take the backup for an archive that
"holds no snapshot", and advise running the archiver. Nothing says to remove that directory.
Cause: `Location::create` (archive/src/storage/location.rs) takes any directory, and `is_archive` looks only for
`cluster/`. With --control the archive has its own directory.
"""

from known_kit import IS_CONTROL, Site, verdict

site = Site(replicas=3).open()
site.next_height()
site.run("backup --out backup")
site.attempt(f"archive --once --key {site.keys}/archiver.key --to {'archive' if IS_CONTROL else 'backup'}")
verdict(site.attempt("audit backup")[0] and "a sound backup can no longer be audited or restored")
