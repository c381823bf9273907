# Verdict: holds (aliases)
# Verdict under rules 4: holds (aliases)
"""A connector of 0.4.0 is given an instruction with a text, and a command or a library only that text's hash.

Neither can derive the other's id. In either order, and from rules 5 on together, the instruction must take effect once,
and its first way must keep its outcome. So must this release's connector, which repeats the old one's.
"""

import itertools
import uuid
from concurrent.futures import ThreadPoolExecutor

from desk import PATIENT
from files_kit import Office, interbank, now, pacs_008, program_of, tag, verdict
from hub_kit import Hub
from kestrel import Conflict, Notice, Return, Transfer, payment_id_of
from ways_kit import bank, transfer, tried

office = Office(replicas=1).open()
banks = {it: bank(office, it) for it in (1, 2)}
old, new = ({it: Hub(office, it, *program) for it in (1, 2)} for program in ([program_of("0.4.0")], []))
names, faults = (f'N "{it}"' for it in itertools.count()), []


class Instruction:
    def __init__(self, kind: str) -> None:
        self.kind, self.name, self.member = kind, next(names), 1 + (kind == "return")
        self.payment, self.id = str(uuid.uuid4()), uuid.UUID(payment_id_of(self.name))
        assert banks[1].pay(self.payment, Transfer(101, 201, 10_000)).settled
        self.before = office.gained(201)
        about = {"type": kind, "id": self.name, "payment": self.payment, "reason": "FOCR", "instructed": now()}
        ids = tag("EndToEndId", self.id.hex) + tag("TxId", self.name) + tag("UETR", uuid.uuid4())
        self.body = {
            "JSON": transfer(self.name),
            "message": pacs_008(self.id.hex, [interbank(ids, "7.00", 101, 1, 201, 2)]),
            "return": about | {"payer": 1, "amount": "7.00", "currency": "EUR"},
            "recall": about | {"payee": 2},
        }[kind]

    def by_hub(self, hubs: dict[int, Hub] = old) -> bool:
        code = hubs[self.member].post(self.body, "settle=true" * (self.kind == "message"))[0]
        assert code in (200, 409)
        return code == 200

    def by_command(self) -> bool:
        line = {
            "return": f"return {self.payment} --amount 700 --reason FOCR",
            "recall": f"notice recall {self.payment} --to 2 --reason FOCR",
        }.get(self.kind, "transfer --from 101 --to 201 --amount 700")
        code, _ = office.attempt(f"{line} --id {self.id} {PATIENT}", self.member)
        assert code in (0, 4)
        return code == 0

    def by_python(self) -> bool:
        operation = {
            "return": Return(Transfer(201, 101, 700), 1, self.payment, "FOCR"),
            "recall": Notice(2, 1, self.payment, "recall", "FOCR"),
        }.get(self.kind, Transfer(101, 201, 700))
        result = tried(banks[self.member].pay, self.id, operation)
        return not isinstance(result, Conflict) and result.settled

    def effects(self) -> int:
        notices = banks[2].find_payments(self.payment, freshness="linearizable", with_notices=True).notices
        return abs(office.gained(201) - self.before) // 700 + len(notices)


for kind, bare in itertools.product(("JSON", "message", "return", "recall"), ("by_command", "by_python")):
    for first, second in ("by_hub", bare), (bare, "by_hub"):
        it = Instruction(kind)
        told = [getattr(it, way)() for way in (first, second, first)] + [it.by_hub(new)]
        result = told, it.effects()
        expected = [True, False, True, first == "by_hub"], 1
        faults.append(result != expected and f"a {kind} {first} and {second} ends as {result}")
    if office.rules < 5:
        continue
    it = Instruction(kind)
    with ThreadPoolExecutor(2) as pool:
        told = [sent.result() for sent in [pool.submit(it.by_hub), pool.submit(getattr(it, bare))]]
    faults.append(not sum(told) == it.effects() <= 1 and f"a {kind} that races {bare} is told {told}")
verdict(*faults)
