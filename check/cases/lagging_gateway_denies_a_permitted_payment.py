# Verdict: holds (guards)
"""The operator allows bearer keys again while one follower is paused for a moment. A bearer key then pays, and sends
the same again to that follower.

P24: a retry gets the first outcome. P29: any error that is not retryable is true. B13: a pause never costs a right
answer. What happens: the follower judges by its own old policy, and says `not_permitted`, which is final and means that
nothing was recorded. With --control nothing is paused, and the retry comes half a second later.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from guards_kit import SETTLED, Line, op, transfer
from known_kit import IS_CONTROL, Site, verdict

site = Site(replicas=3).open()
site.ask("member keys add 0 --signing --out signing.key")
lines = [Line(site, i, 1) for i in range(3)]

for seq in range(1, 41):
    request = [op.Request(seq=seq, transfer=transfer(101, 201))]
    leader, follower = site.leader(), site.followers()[0]
    site.ask("policy require-signatures --approvals 0 --key signing.key")
    assert site.ready(0, 1, 2) and site.api(follower, "/v1/member")["member"]["policy"]["requires_signatures"]
    assert lines[follower].send(request)[0].verdict == op.VERDICT_NOT_PERMITTED
    allow = [op.Request(seq=seq, admin=op.Admin(set_policy={"requires_signatures": False}))]
    with ThreadPoolExecutor() as pool, site.paused(*[] if IS_CONTROL else [follower]):
        assert Line(site, leader, site.home / "signing.key").send(allow, 5)[0].verdict == SETTLED
        assert lines[leader].send(request)[0].verdict == SETTLED
        time.sleep(0.5 * IS_CONTROL)
        retry = pool.submit(lines[follower].send, request)
        time.sleep(0.05)
    if (told := retry.result()[0].verdict) != SETTLED:
        verdict(f"payment {seq} has settled, and its retry is told {op.Verdict.Name(told)}")
verdict()
