# Verdict: holds (P71 P144 P177 P190)
"""The rules about money that no random traffic reaches, each tried once under the default policy."""

import json
import re
import uuid
from pathlib import Path

from desk import PATIENT, Desk, place

FILES = Path("docs/files").resolve()
desk = Desk(replicas=3, signed=True).open()
run, ask, gained = desk.run, desk.ask, desk.gained

# A retired client is told what it had settled, and `retired` only of the rest.
first = ask("transfer --from 301 --to 401 --amount 5 --client 7 --seq 1", 3)
desk.order("member retire-clients 3 --first 7 --last 7")
assert place(ask("transfer --from 301 --to 401 --amount 5 --client 7 --seq 1", 3)) == place(first)
assert ask("transfer --from 301 --to 401 --amount 5 --client 7 --seq 2", 3, exits=4)["verdict"] == "retired"
assert gained(401) == 5

# One member's limit on offers stops only that member, and an answer frees a place.
ask("member offer-limit 3 2")
offer = "offer make --to 402 --amount 1 --lifetime-ms 3600000 --from"
made = [ask(f"{offer} 301", 3) for _ in range(2)]
assert ask(f"{offer} 301", 3, exits=3)["refusal"] == "too_many_offers"
ask(f"{offer} 501", 5)
ask(f"offer accept {made[0]['payment_id']} --payer 3", 4)
ask(f"{offer} 301", 3)

# A wrong currency comes before a lack of funds, and nothing is rounded.
assert ask("transfer --from 301 --to 403 --amount 999999999 --currency USD", 3, exits=3)["refusal"] == "wrong_currency"
run("account open 306 --owner 3 --currency ABC", exits=2)
for amount, total in ("0.001", "1.00"), ('"1,000"', "2.00"), ('"1,000"', "1001.00"):
    Path("odd.csv").write_text(f"from,to,amount\n301,403,1.00\n301,403,{amount}\n")
    assert "line 3: the amount" in run(f"file send odd.csv --message-id odd --total {total}", 3, exits=1)
assert gained(403) == 0

# A row that is inserted far down among like ones pays nothing, and one below them pays once.
for cents, exits in (range(1, 41), 0), ([*range(1, 30), 99, *range(30, 41)], 4), ([*range(1, 41), 99], 0):
    Path("like.csv").write_text("from,to,amount\n" + "".join(f"301,404,0.{it:02}\n" for it in cents))
    run(f"file send like.csv --message-id like --total {sum(cents) / 100:.2f} {PATIENT}", 3, exits)
assert gained(404) == sum(range(1, 41)) + 99

# Each message between banks takes effect once, however often it is sent.
for _ in range(2):
    for name, member in ("pacs.008", 1), ("pacs.002", 2), ("pacs.004", 2):
        run(f"file send {FILES}/{name}.xml --directory {FILES}/directory.csv {PATIENT}", member)
assert (gained(101), gained(201)) == (-250, 250)

# A return is not returned, and only the parties find a payment by its reference.
paid = ask(f"transfer --from 301 --to 405 --amount 777 --reference =invoice-9 --id {uuid.uuid4()}", 3)
back = ask(f"return {paid['payment_id']} --amount 7 --reason FOCR", 4)
assert desk.attempt(f"return {back['payment_id']} --reason FOCR {PATIENT}", 3)[0] in (1, 3)
assert gained(405) == 770
found = [len(ask("payment --reference==invoice-9", member)["entries"]) for member in (0, 3, 4, 5)]
assert found == [1, 1, 1, 0], found
assert "'=invoice-9" in run("statement 405 --csv", 4)

# A receipt names its signer, and fails if any one number or hash in it is altered.
receipt = run(f"receipt {place(paid)} --json {PATIENT}", 3)
Path("receipt.json").write_text(receipt)
for member, exits in (3, 0), (4, 1):
    public = re.findall("[0-9a-f]{64}", run(f"key show {desk.key(member)}"))[-1]
    run(f"verify receipt.json --signed-by {public}", exits=exits)
passed = []
for value in (values := list(re.finditer(r'[0-9a-f]+"?[,}\]]', json.dumps(json.loads(receipt))))):
    at = value.start() + len(value[0].rstrip('",}]')) - 1
    Path("altered.json").write_text(value.string[:at] + "12"[value.string[at] == "1"] + value.string[at + 1 :])
    if desk.cli("verify", "altered.json")[0] == 0:
        passed.append(value.string[max(0, at - 40) : at + 1])
assert len(values) > 20 and not passed, passed
print(f"Every rule held, and {len(values)} altered receipts were refused.")
