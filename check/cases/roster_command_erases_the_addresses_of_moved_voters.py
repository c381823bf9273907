# Verdict: holds (found)
"""Two of three later voters are lost, and are recovered at new addresses, by step 3 of the runbook.

That step gives each new address in an `[[observer]]` table of `cluster.toml`. Promised: any majority serves, and
members are given the profile that a roster command writes. What happens: the next `observer add`, `roster admit` or
`roster change` replaces all those tables, so the profile has the dead machines' addresses again. Members then reach
only one voter, and nothing settles while that one is down. With --control no observer is added.
"""

import shutil

from core_kit import IS_CONTROL, admit, change, verdict
from operator_kit import Operator

MOVED, SHIFT = (7, 8), 300
desk = Operator(replicas=3).open()
admit(desk, *MOVED)
change(desk, "--promote", "7,8", "--release", "0,1")
change(desk, "--drop", "0,1")
assert desk.pay(2, 1, 1)["verdict"] == "settled"
desk.stop(*desk.running, how=15)
desk.reboot(*MOVED)

profile = desk.dir / "cluster.toml"
for i in MOVED:
    shutil.rmtree(desk.data(i))
    settings, port = desk.dir / f"replica-{i}/replica.toml", desk.port + 3 * i
    for old in range(port, port + 3):
        settings.write_text(settings.read_text().replace(f':{old}"', f':{old + SHIFT}"'))
    key = desk.run(f"key show {desk.dir}/replica-{i}/signing.key")
    table = f'\n[[observer]]\nid = {i}\naddress = "127.0.0.1:{port + SHIFT + 1}"\npublic_key = "{key}"\n'
    profile.write_text(profile.read_text() + table)
desk.start(2, *MOVED, sets=[f'peer_addresses.{i}="127.0.0.1:{desk.port + 3 * i + SHIFT}"' for i in MOVED])
desk.recover(stay_closed=True)
desk.run(f"open --dir {desk.dir}")
if not IS_CONTROL:
    desk.ask(f"observer add --port {desk.port + 27}")

desk.stop(2)
code, said = desk.attempt("transfer --from 101 --to 201 --amount 1 --deadline-ms 20000", 1)
is_erased = f":{desk.client_port(7) + SHIFT}" not in profile.read_text()
verdict(code != 0 and is_erased and "the profile has lost the new addresses, so no member reaches the majority")
