# Verdict: holds (core)
"""A member sends one batch of four transfers under client 2^53 - 5, whose old numbers rules 5 forget: two numbers in a
row, one that frees them, and the first again. The last must be a repeat. Others then pay as usual.

Promised (docs/guarantees.md): "A member's limits are its own", and one member's requests hold up no other's. While it
settled anew: the index of that segment has runs that overlap. Each merge into a skip index takes it for damaged, so
every replica reads, indexes and writes the segment again, without end, and also after a restart. No skip index is ever
made. With segments of the default size that is 140 MB a second on an idle ledger. Other members' repeats and statements
get `history_missing` now and then, and `kestrel status` says at times that blocks are lost. With --control the fourth
transfer is left out.
"""

import time

from known_kit import IS_CONTROL, Site, transfer, verdict

NAMES_CLIENT, COUNT, ALL = 2**53 - 5, 2**35, range(3)
site = Site(replicas=3, sets=["storage.retention_mib=1"]).open()  # That only makes the segments small.


def send(member, client, seqs):
    requests = [
        {"seq": str(it), "transfer": transfer(f"{member}01", f"{member}02", 1, reference="x" * 35)} for it in seqs
    ]
    answer = site.api(0, "/v1/batches", {"client": str(client), "requests": requests}, member)
    assert [it["verdict"] for it in answer["answers"]] == ["settled"] * len(seqs), answer
    return {(it["height"], it.get("index")) for it in answer["answers"]}


def rests(i):
    """Whether the replica's history gets no new file for five seconds, within half a minute."""
    names, since, deadline = None, 0, time.monotonic() + 30
    while time.monotonic() < deadline:
        if names != (names := sorted(it.name for it in site.data(i).rglob("history-*.blocks"))):
            since = time.monotonic()
        elif time.monotonic() > since + 5:
            return True
        time.sleep(0.1)
    print(f"replica {i} has {len(names)} segments, and is at {names[-1]}")
    return False


places = send(1, NAMES_CLIENT, [COUNT, COUNT + 1, 2000 * COUNT] + [COUNT] * (not IS_CONTROL))
for client in range(10, 30):
    send(2 + client % 8, client, range(1, 1001))
site.stop(*ALL)
site.start(*ALL)
assert site.ready(*ALL)
verdict(
    len(places) > 3 and "a number was recorded twice",
    not rests(1) and "on an idle ledger, a replica writes one segment of its history again and again",
)
