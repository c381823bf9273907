# Verdict: holds (operator)
"""A stopped observer's outline of the archive loses the head of an index, or the end of a file of headers.

Promised (docs/old-payments.md): if the outline is damaged, the observer makes it again. But its start salvaged that
segment as if it held whole blocks, which failed as "this build cannot read it: run the release that wrote it". That was
tried again for ever, and no read below the floor was answered.
"""

import uuid

from kestrel import Client, Profile, Transfer
from operator_kit import Operator, until, verdict

OBSERVER, SEGMENT_BLOCKS, FAILURES_MAX = 7, 2048, 2
desk = Operator(replicas=1).open()
with Client(Profile.load(desk.dir / "cluster.toml"), desk.key(1).read_text(), deadline_s=60) as bank:
    places = [bank.pay(uuid.uuid4(), Transfer(101, 201, 2)).place for _ in range(SEGMENT_BLOCKS + 2)]
desk.archive_once("--to archive")
desk.add_observer(OBSERVER)
desk.raise_floor(places[-1].height)
until("the floor", lambda: desk.call(OBSERVER, "/v1/header?height=1", None, 1).get("code") == "too_old")
desk.stop(OBSERVER)
outline, log = desk.dir / f"replica-{OBSERVER}/archive-index", desk.home / f"{OBSERVER}.log"


def is_served() -> bool:
    return "code" not in desk.call(OBSERVER, f"/v1/receipts/{places[0].height}/{places[0].position}", None, 1)


def serves_after_a_start() -> bool:
    log.write_text("")
    desk.start(OBSERVER, sets=[f'storage.archive=["{desk.home}/archive"]'])
    assert desk.ready(OBSERVER)
    until("an outline", lambda: is_served() or log.read_text().count("cannot index the archive") >= FAILURES_MAX)
    if served := is_served():
        until("a sealed segment", lambda: any(outline.glob("*.index")))
    desk.stop(OBSERVER)
    return served


assert serves_after_a_start()
for suffix, kept_bytes in ("index", 0), ("blocks", 4096):
    file = min(outline.glob("*.index")).with_suffix(f".{suffix}")
    file.write_bytes(file.read_bytes()[:kept_bytes])
    if not serves_after_a_start():
        verdict(f"after {file.name} was cut short, the observer says: {log.read_text().splitlines()[-1]}")
verdict("")
