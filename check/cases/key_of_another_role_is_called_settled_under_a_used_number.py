# Verdict: holds (found)
"""The operator asks for a read key and an archiver's key under a number that has added a full key.

Promised (docs/guarantees.md): another operation under a used number gets `conflict`. What happens: `member keys add`
sends the first operation again, exits with 0, and prints the full key's file as that of the new key. Whoever is given
that file can issue money. With --control each command has its own number.
"""

import json
import sys

from operator_kit import Operator, verdict

desk, wrong = Operator(replicas=1).open(), []
desk.ask("member keys add 0 --client 7 --seq 1")
for own, option in (2, "--role read"), (3, "--archiver"):
    seq = own if "--control" in sys.argv else 1
    code, said = desk.attempt(f"member keys add 0 {option} --client 7 --seq {seq} --json")
    if code == 0:
        file = json.loads(said)["key_file"]
        if desk.attempt(f"account issue 101 --amount 5 --reference r{own} --key {file}")[0] == 0:
            wrong.append(option)
verdict(wrong and f"{' and '.join(wrong)} were called settled, and named a key that issues money")
