# Verdict: holds (K31 K46)
# Verdict under rules 4: holds (K31 K46)
"""After a blackout the operator confirms the date, retires clients, raises the floor and adds approvers, by orders.

Promised (docs/signing.md): each is refused to one key under rules 5, says what to do, and works as an order.
A registration that its key has not signed adds no approver under any rules.
"""

import os
import re
import time

from cluster import RULES
from desk import PATIENT
from kestrel import Client, Profile, Transfer
from known_kit import Site, until, verdict

RANGES = 300  # More than one request frees.
site = Site(replicas=1, signed=True)
os.chdir(site.home)
site.start(0, skew_s=-5 * 86_400)
site.bootstrap()
site.run(f"account freeze 302 {PATIENT}")
site.stop(0)
site.start(0)
site.await_leader()


def order(line):
    assert RULES or "this takes 2 approvals" in site.run(f"{line} {PATIENT}", exits=1)
    site.order(f"{line} {PATIENT}")


until("the clocks", lambda: "no majority" not in site.run(f"date show {PATIENT}"))
assert "in doubt" in site.run(f"date show {PATIENT}")
order(f"date confirm {time.strftime('%F', time.gmtime())}")
assert site.ready(0)
with Client(Profile.load(site.dir / "cluster.toml"), site.key(1).read_text(), deadline_s=60) as bank:
    assert all(bank.submit(7, 2 * nth + 1, Transfer(101, 201, 1)).settled for nth in range(RANGES))


def ranges():
    return int(re.search(r"(\d+) of \d+ ranges", site.run(f"member show 1 {PATIENT}"))[1])


floor, retire = site.next_height(), "member retire-clients 1 --first 1 --last 1000"
order(retire)
order(site.raising_floor(floor))
assert site.ask("floor show")["floor"] == floor and ranges() == RANGES - 256
site.run(f"{retire} {PATIENT}")
assert ranges() == 0

sound, other = (site.run(f"key new 0 --id 900 --out {it}").split("registration  ")[1].split()[0] for it in "ab")
*head, proof, public_key = sound.split("_")
false, unproven = "_".join([*head, proof, other[-64:]]), "_".join([*head, public_key])
add, init = "member keys add 0 --role approver --registration", "init --dir new --members 1 --approvals 1 --approver"
for line in f"{add} {unproven} --propose none", f"{init} {unproven}":
    assert "must prove" in site.run(line, exits=1)
for line in f"member keys add 0 --registration {false} --propose none", f"{init} {false}":
    assert "not signed by the key" in site.run(line, exits=1)
if RULES:
    assert "not signed by the key" in site.run(f"{add} {false} --propose none", exits=1)
else:
    assert "WILL REFUSE" in site.run(f"order show {(file := site.approved(f'{add} {false}'))}")
    assert "invalid_key" in site.run(f"order submit {file} {PATIENT}", exits=3)
site.order(f"{add} {sound}")
site.order("member keys add 0 --role approver --out made.key")
site.order("policy require-signatures --approvals 4")
file = site.approved("policy require-signatures --approvals 2")
for key in "a", "made.key":
    site.run(f"order approve {file} --key {key}")
site.run(f"order submit {file} {PATIENT}")
verdict()
