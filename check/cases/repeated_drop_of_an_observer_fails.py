# Verdict: holds (found)
"""`roster change` promotes one newcomer and drops another, and the operator repeats it.

Promised (docs/roster.md): "Every command is safe to repeat". What happens: the repeat exits with 1, "there is no
replica 8", although the change has settled. With --control the command drops nothing, and its repeat exits with 0.
"""

import sys

from operator_kit import Operator, verdict

desk = Operator(replicas=3).open()
desk.add_observer(7)
desk.run(f"observer add --port {desk.port + 24}")
line = "roster change --promote 7 --release 0 --timeout 60" + " --drop 8" * ("--control" not in sys.argv)
desk.run(line)
code, said = desk.attempt(line)
verdict(code and f"the repeat of a settled change exits with {code}: {said}")
