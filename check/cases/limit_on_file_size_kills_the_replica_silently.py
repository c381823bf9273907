# Verdict: holds (found)
"""A replica reaches its limit on the size of a file, as `ulimit -f` or systemd's LimitFSIZE sets it.

Promised (docs/runbooks.md): it "exits with 74 at the first write or fsync that fails". SIGXFSZ once killed it without
a word.
"""

import contextlib
import itertools
import resource

from operator_kit import Operator, until, verdict

desk, seqs = Operator(replicas=1).open(), itertools.count(1)
replica, log = desk.running[0], desk.home / "0.log"
# Its own log must still fit.
limit = log.stat().st_size + (64 << 10)
resource.prlimit(replica.pid, resource.RLIMIT_FSIZE, (limit, limit))


def has_ended():
    transfer = {"from": "101", "to": "102", "amount": "1", "reference": "x" * 64}
    requests = [{"seq": str(next(seqs)), "transfer": transfer} for _ in range(1000)]
    with contextlib.suppress(Exception):
        desk.api(0, "/v1/batches", {"client": "1", "requests": requests}, 1)
    return replica.poll() is not None


until("the replica's end", has_ended)
is_explained = replica.returncode == 74 and "ulimit -f" in log.read_text()
verdict(not is_explained and f"the replica ends with {replica.returncode}, and does not name the limit")
