# Verdict: holds (outside)
"""The first of a member's two name servers is down, so each lookup takes the resolver's default of 5 s.

Expected: a payment is made within the default deadline of 10 s.
What happens: the client gives up its first dials while they look the name up, and begins that again, so every command
with the default deadline fails. With --control the first server answers too.
"""

from concurrent.futures import ThreadPoolExecutor

from operator_kit import Operator, verdict
from outside_kit import CONTROL, cover, name_server, profile_by_name

name_server("127.0.0.51", *["127.0.0.1"] * CONTROL)
name_server("127.0.0.52", "127.0.0.1")
cover("/etc/resolv.conf", "nameserver 127.0.0.51\nnameserver 127.0.0.52\n")
desk = Operator(replicas=3).open()
profile = profile_by_name(desk, "ledger.example")


def pay(member):
    return desk.attempt(f"transfer --from {member}01 --to 901 --amount 5 --profile {profile}", member)[0]


with ThreadPoolExecutor() as threads:
    failures = sum(code != 0 for code in threads.map(pay, range(1, 6)))
verdict(failures and f"{failures} of 5 commands reached no replica, although a lookup takes half of their deadline")
