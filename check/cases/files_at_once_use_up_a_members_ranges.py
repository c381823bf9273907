# Verdict: holds (files)
"""A hub sends its customers' pain.001 files to four connectors, 32 at a time. A limit of 256 ranges keeps this short.

Files that are sent at once get the same count, so the window holds several times as many. They must take at
most a quarter of the member's ranges, a later file must still be remembered, and --late must still work.
With --control they are sent one at a time.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from files_kit import CONTROL, Office, credit, day, now, pain_001, redated, verdict
from hub_kit import Hub

FILES = 100 if CONTROL else 400
office = Office(replicas=1).open()
office.run("member limits 1 --ranges-max 256")
hubs = [Hub(office, 1) for _ in range(4)]


def send(nth: int) -> int:
    message = pain_001(f"M-{nth}", 101, 1, [credit("0.03", 201, 2, f"E-{nth}")], when=f"<Dt>{day(-2)}</Dt>")
    return hubs[nth % 4].post(redated(message), quiet=True)[0]


def ranges() -> tuple[int, int]:
    member = office.ask("member show 1")["member"]
    return int(member["ranges"]), int(member["limits"]["ranges_max"])


began = time.time()
with ThreadPoolExecutor(1 if CONTROL else 32) as pool:
    assert set(pool.map(send, range(FILES))) == {200}
used, limit = ranges()
print(f"{FILES} files took {time.time() - began:.0f} s, and {used} of {limit} ranges")
assert {send(FILES + nth) for nth in range(20)} == {200}
print("After 20 more, one at a time:", ranges())
late = office.send("late.csv", "from,to,amount\n101,202,7.00\n", 1, f"--late --created {now()}")[0]
verdict(
    used > limit // 4 + 16 and f"remembered files take {used} of {limit} ranges",
    ranges()[0] >= limit * 3 // 4 and "no later file is remembered or frees an old one",
    late != 0 and f"a late file exits with {late}",
)
