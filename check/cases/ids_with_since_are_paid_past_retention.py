# Verdict: holds (known)
# Verdict under rules 9999: holds (known)
"""The operator is told beforehand who sends ids without `since`, and a caller with no state can pay past retention.

`status` must warn, and the metrics and `floor raise` must name the member.
Once the floor has risen, a new id with a time as its
`since` is paid once, and an old one is too old. With --control the first payment names its `since`, so nobody is named.
"""

import re
import urllib.request
from datetime import UTC, datetime, timedelta

from kestrel import Client, Invalid, Profile, TooOld, Transfer
from known_kit import IS_CONTROL, Site, new_id, until, verdict

site = Site(replicas=3, signed=True).open()
bank = Client(Profile.load(site.dir / "cluster.toml"), site.key(1).read_text(), deadline_s=60)
start, old = datetime.now(UTC), (new_id(), Transfer(101, 201, 7))


def raises(error, *payment, since):
    try:
        bank.pay(*payment, since=since)
    except error:
        return True
    return False


def is_counted(replica):
    with urllib.request.urlopen(f"http://127.0.0.1:{site.port + 3 * replica + 2}/metrics") as page:
        return bool(re.search(rb"\nkestrel_members_without_since\S* 1", page.read()))


assert bank.pay(*old, since=start if IS_CONTROL else None).settled
site.ask("transfer --from 301 --to 401 --amount 2", 3)  # Its id comes with a number.
until("status to warn", lambda: site.status()["ids_lack_since"] != IS_CONTROL)
assert not any("members_without_since" in it for it in site.status()["replicas"] if it), "a page with no key names them"
until("the metric", lambda: any(map(is_counted, range(3))) != IS_CONTROL)
line = f"floor raise --to {site.next_height()}"
until("the warning", lambda: ("without `since`: 1." in site.run(line, exits=1)) != IS_CONTROL)

site.fill_the_table_of_ids()
site.raise_floor(floor := site.next_height())
for replica in range(3):
    until("the floor", lambda at=replica: site.api(at, "/v1/feed?from_earliest=true")["next"]["height"] == floor)
now, new = datetime.now(UTC), (new_id(), Transfer(102, 202, 7))
assert raises(TooOld, *old, since=start)
assert raises(TooOld, *new, since=start)
assert raises(Invalid, *new, since=now + timedelta(hours=1))
assert raises(ValueError, *new, since=now.replace(tzinfo=None))
assert bank.pay(*new, since=now) == bank.pay(*new, since=now) == bank.pay(*new, since=start)
assert bank.offer(new_id(), Transfer(103, 203, 7), 20_000, since=now).settled
verdict(*(f"account {it} gained {sum}, and not 7" for it in (201, 202) if (sum := site.gained(it)) != 7))
