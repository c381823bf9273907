# Verdict: holds (files)
"""A bank's JSON, message and CSV are refused for a lack of funds, and it replaces them. A recovery loses the refusals,
and each is then sent again, as after any crash.

None may settle until the bank names the recovery. What was kept has its outcome, and what is new is paid at once.
"""

import re
from collections.abc import Callable

from after_recovery_kit import lose_two
from files_kit import Office, interbank, now, pacs_008, redated, tag, verdict
from hub_kit import Hub, later, payment

office = Office(replicas=3).open()
hub = Hub(office, 1)
Send = Callable[[str], tuple[bool, str]]


def instructions(name: str, amount: str, instructed: str = "") -> list[Send]:
    """Each takes an option, and gives whether it has an outcome, and what was said."""
    instruction, created = payment("transfer", f"{name}-json", amount, 101, 201, instructed=instructed or now()), now()
    ids = tag("EndToEndId", name) + tag("TxId", name)
    message = redated(pacs_008(name, [interbank(ids, amount, 101, 1, 201, 2)]))

    def post(body: str | dict[str, object], query: str) -> tuple[bool, str]:
        while (answer := hub.post(body, query))[0] == 503:
            pass
        return answer[0] == 200, answer[2]

    def send(file: str, options: str) -> tuple[bool, str]:
        code, said = office.send(file, f"from,to,amount\n101,201,{amount}\n", 1, options)
        return code in (0, 3), said

    return [
        lambda option: post(instruction, option),
        lambda option: post(message, f"settle=true&format=json&{option}"),
        lambda option: send(f"{name}.csv", f"--created {created} {option and '--' + option}"),
        lambda option: send(f"{name}-undated.csv", option and f"--{option}"),
    ]


kept, refused = instructions("kept", "1.00"), instructions("refused", "1000000.00")
assert all(send("")[0] for send in kept)
office.api(2, "/v1/accounts/101")
office.stop(2)
assert all(send("")[0] for send in refused) and office.gained(201) == 400
lose_two(office)
for account in range(102, 106):
    office.ask(f"transfer --from {account} --to 101 --amount 100000000", 1)

answers = [send("") for send in refused]
if office.gained(201) != 400:
    verdict("an instruction that was refused before the recovery has settled after it")
[option] = {re.findall(r"after-recovery=\d+", said)[0] for _, said in answers}
faults = [
    any(send("after-recovery=1")[0] for send in refused) and "another timeline's name is taken",
    not all(send("")[0] for send in kept) and "what was kept has lost its outcome",
    not all(send("")[0] for send in instructions("new", "1.00", later())[:3]) and "a new instruction is not paid",
    not all(send(option)[0] and send("")[0] for send in refused) and "the option does not pay",
]
verdict(*faults, (paid := office.gained(201)) != 400_000_700 and f"{paid} cents are paid in all")
