# Verdict: holds (found)
"""The archiver writes five packs a second, as packs of 16 MiB make it at about 80 MB/s. A listing takes 0.3 s.

Promised (docs/archive.md): an archive gives its status, receipts, statements and audits. What happens: a reader takes
each newer pack for the sign of a loss, lists again, and finds a newer one still. So no command opens the archive for as
long as payments go on. With --control they stop, and the listings are as slow.
"""

import itertools
import subprocess
import sys
import threading
import time

from operator_kit import Archiver, Bucket, Operator, verdict

bucket, desk = Bucket(), Operator(replicas=1).open()
archiver, is_over = Archiver(desk, "--to s3://b/a --flush-ms 200"), threading.Event()


def pay():
    for seq in itertools.count(1):
        if is_over.wait(0.02):
            return
        desk.pay(0, seq, 1)


def list_slowly(method, name):
    """On a starved machine it takes longer, as the archiver does."""
    if method == "GET" and name.startswith("a/blocks/") and name.endswith("/"):
        packs, deadline = len(bucket.names("a/blocks/")), time.time() + 5
        time.sleep(0.3)
        while len(bucket.names("a/blocks/")) == packs and time.time() < deadline and not is_over.wait(0.05):
            pass


archiver.reach("executed_height", desk.next_height())
(payer := threading.Thread(target=pay, daemon=True)).start()
time.sleep(2)
if "--control" in sys.argv:
    is_over.set()
bucket.fault = list_slowly
try:
    code, said = desk.cli("archive", "status", "--from", "s3://b/a", seconds=45)
except subprocess.TimeoutExpired:
    code, said = None, ""
is_over.set()
payer.join()
assert not code, said
verdict(code is None and "`archive status` has not ended after 45 s")
