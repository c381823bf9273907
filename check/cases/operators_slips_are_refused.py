# Verdict: holds (P48 P88 P161 P194)
"""What the documents say that `init`, a start, `status`, an observer and a change of the voters refuse or report."""

import re
import shutil
import signal
import time
import uuid
from pathlib import Path

from cluster import PATIENCE_S
from desk import OPENING, PATIENT, Desk
from kestrel import Client, Profile, Transfer

desk = Desk(signed=True).open()
run, ask = desk.run, desk.ask


def becomes_healthy() -> bool:
    deadline = time.time() + PATIENCE_S
    while desk.status().get("health") != "healthy" and time.time() < deadline:
        time.sleep(0.2)
    return time.time() < deadline


# A genesis that is ambiguous, or that could never close a day, creates nothing.
CURRENCIES = "EUR USD GBP CHF JPY SEK NOK DKK PLN CZK HUF".split()
crowd = "".join(f"{n + 1},{n // 11 + 1},1,{CURRENCIES[n % 11]}\n" for n in range(100_001))
ambiguous = [(rows, "--no-total") for rows in ("1,1,5,USD\n2,1,5,\n", "1,1,5.5,EUR\n", crowd)]
for rows, options in ("1,1,5,EUR\n", "--total EUR=6"), ("1,1,5,EUR\n", ""), *ambiguous:
    Path("genesis.csv").write_text("account,member,balance,currency\n" + rows)
    run(f"init --dir other --genesis genesis.csv {options}", exits=1)
    assert not list(Path().glob("other/*"))
Path("genesis.csv").write_text("Account;Member;Balance\r\n1;1;5\r\n", encoding="utf-8-sig")
run("init --dir other --genesis genesis.csv --total EUR=5")

# A replica refuses a second process, a wrong setting, a readable secret and another replica's disk.
assert becomes_healthy()
run(start := f"start --config {desk.dir}/replica-6/replica.toml", exits=75)
desk.stop(5, 6, how=signal.SIGTERM)
ask("transfer --from 101 --to 201 --amount 1", 1)
while desk.status().get("health") == "healthy":
    time.sleep(0.2)
run(f"{start} --set tuning.no_such_key=1", exits=78)
(secret := desk.dir / "replica-6/signing.key").chmod(0o644)
run(start, exits=78)
secret.chmod(0o600)
shutil.copytree(desk.data(5), foreign := desk.data(6, "b"))
before = {it: it.read_bytes() for it in foreign.glob("[hls]*-*")}
desk.start(6, host="b")
assert desk.exits(6, seconds=PATIENCE_S) == [78]
assert before and before == {it: it.read_bytes() for it in foreign.glob("[hls]*-*")}
desk.start(5, 6)
assert becomes_healthy()

# An observer refuses what goes through the log retryably, and the clients then ask a voter.
desk.admit(7)
assert desk.api(7, "/v1/accounts/101/proof")["code"] == "not_voter"
with Client(Profile.load(desk.dir / "cluster.toml"), desk.key(1).read_text(), prefer_observers=True) as bank:
    for is_alive in True, False:
        if not is_alive:
            desk.stop(7)
        ask("transfer --from 101 --to 201 --amount 1 --prefer-observers", 1)
        ask("balance 101 --proof --prefer-observers", 1)
        run(f"backup --out backup-{is_alive} --prefer-observers")
        assert bank.pay(uuid.uuid4(), Transfer(101, 201, 1)).settled
        assert bank.balance(101).balance == OPENING - desk.gained(201)
        assert bank.balance_proof(101)

# A dead observer is not promoted, and a voter that serves is not dropped.
run("roster change --promote 7 --release 0 --timeout 2 --propose dead", exits=1)
desk.start(7)
assert desk.ready(7)
run("roster change --promote 7 --drop 0 --timeout 2 --propose alive", exits=1)
desk.order(change := f"roster change --promote 7 --release 0,1,2 --timeout {PATIENCE_S}")
run(change)
ask("transfer --from 101 --to 201 --amount 1", 1)
assert desk.call(0, "/v1/accounts/101/proof", None, 1)["status"] == 503
assert desk.balance(0) == OPENING - 6

# Three of the five that are left settle. With most of their disks empty, no second bootstrap starts them afresh.
desk.stop(0, 1, 2, 3, 4)
run(f"transfer --from 101 --to 201 --amount 1 {PATIENT}", 1)
assert desk.gained(201) == 7
desk.stop(5)
for i in 3, 4, 5:
    shutil.rmtree(desk.data(i))
desk.start(0, 1, 2, 3, 4, 5)
run(f"bootstrap --dir {desk.dir}", exits=1)
assert not desk.ready(3, seconds=3)

secrets = [re.findall("[0-9a-f]{64}", text)[-1] for m in (0, 1) for text in (desk.key(m).read_text(), desk.bearer(m))]
assert not [log for log in Path().glob("*.log") if any(it in log.read_text() for it in secrets)]
print("Every slip was refused.")
