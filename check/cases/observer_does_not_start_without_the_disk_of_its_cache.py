# Verdict: holds (old-payments)
"""An observer keeps the index of the archive on a disk of its own, as the manual advises. That disk cannot be written
at the next start, as when it has failed, or the shipped unit keeps the process out of it.

Promised (old-payments.md): the index is a cache, and while it is of no use, old reads fail as retryable. The observer's
other reads need none of it. With --control the disk is sound.
"""

import subprocess

from old_payments_kit import CONTROL, OBSERVER, Scheme
from operator_kit import verdict

desk = Scheme(replicas=1).open()
desk.register_observer()
desk.pay_singly(3)
desk.expire_all()
(disk := desk.home / "index-disk").mkdir()
subprocess.run(["mount", "-t", "tmpfs", "-o", "rw" if CONTROL else "ro", "tmpfs", disk], check=True)
desk.start(OBSERVER, sets=[f'storage.archive=["{desk.home}/archive"]', f'storage.archive_index_dir="{disk}"'])
serves = desk.ready(OBSERVER)
desk.print_errors()
subprocess.run(["umount", "--lazy", disk], check=True)
verdict(not serves and f"the observer serves nothing, and exits with {desk.exits(OBSERVER)}")
