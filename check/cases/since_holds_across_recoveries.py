# Verdict under rules 9999: holds (found)
"""A payment is lost by a restore or a recovery, and is made again below the `since` that it had. Its table forgets it,
and the floor passes it.

Promised (docs/payment-ids.md): with its first `since`, of any kind, it is paid once. New payments are still made: by a
checked token, by a time, by the command line and by a logbook. That holds if a restore follows a recovery too.
"""

import shutil
import time
from datetime import UTC, datetime

from kestrel import Client, Logbook, Profile, Transfer
from known_kit import new_id, transfer, verdict
from operator_kit import Operator
from rust_kit import pass_retention, recover_from_the_last_of_three

seqs, faults = iter(range(1, 10_000)), []


def grow(blocks):
    return [desk.pay(0, next(seqs), 2) for _ in range(blocks)][-1]["height"]


def send(payment):
    answer = desk.api(0, "/v1/transfers", payment)
    return answer.get("verdict") or answer["code"]


def payments(account):
    """One for each kind of `since`, all of this moment."""
    height = grow(1)
    kinds = {"since": height}, {"since": desk.token}, {"since_time_us": time.time_ns() // 1000 + 200_000}
    return [transfer(102, account, 700, payment_id=new_id(), **since) for since in kinds]


def check(what, lose, account):
    grow(40)
    lost = payments(account)
    assert [send(it) for it in lost] == ["settled"] * 3
    lose()
    assert [send(it) for it in lost] == ["settled"] * 3 and desk.gained(account) == 2100
    while int(desk.next_height()) < int(lost[0]["since"]):
        pass
    desk.fill_the_table_of_ids()
    pass_retention(desk, lost[0]["since"])
    if (ends := [send(it) for it in lost]) != ["too_old"] * 3:
        faults.append(f"after {what}, the repeats are {ends}")
    if "code" not in desk.api(0, f"/v1/payments?payment_id={lost[0]['payment_id']}&since={lost[0]['since']}"):
        faults.append(f"after {what}, a search says that a payment was not made")

    new = payments(205)
    # A replica that has restarted must read the token's header from its disk.
    desk.stop(0)
    desk.start(0)
    assert desk.ready(0)
    assert [send(it) for it in new] == ["too_old", "settled", "settled"]
    assert send(new[2] | {"payment_id": new_id(), "since_time_us": str(time.time_ns())}) == "invalid"
    desk.ask("transfer --from 102 --to 205 --amount 2", 1)
    desk.ask(f"transfer --from 102 --to 205 --amount 2 --id {new_id()} --since {datetime.now(UTC):%FT%T.%fZ}", 1)
    with Client(Profile.load(desk.dir / "cluster.toml"), desk.key(1).read_text(), deadline_s=60) as bank:
        saved = {"timeline": bank.timeline(), "since": bank.checked_token}
        assert bank.pay(new_id(), Transfer(102, 205, 2), **saved).settled
        assert bank.pay(new_id(), Transfer(102, 205, 2), since=datetime.now(UTC)).settled
        with Logbook(bank, account, f"logbook-{account}") as logbook:
            assert logbook.submit("invoice", Transfer(102, 205, 2)).settled
    return lost


desk = Operator(replicas=3)
shutil.copytree(desk.dir, desk.home / "blank")
desk.open()
assert desk.api(2, f"/v1/accounts/101?token={desk.next_height()}")["account"]
desk.stop(2)
lost = check("a recovery", lambda: recover_from_the_last_of_three(desk), 201)
desk.run("backup --out backup")
desk.restore("backup")
if (ends := [send(it) for it in lost]) != ["too_old"] * 3:
    faults.append(f"after a restore of the recovered ledger, the repeats are {ends}")
desk.stop(*desk.running)

desk = Operator(replicas=1, port=desk.port + 10).open()
desk.next_height()
desk.run("backup --out backup")
check("a restore", lambda: desk.restore("backup"), 202)
verdict(*faults)
