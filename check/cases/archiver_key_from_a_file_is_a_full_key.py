# Verdict: holds (found)
"""The operator adds an archiver's key that `kestrel key new` has made, with an ordinary id, by naming its file.

Promised (help): --archiver makes "a key for `kestrel archive`, which can do nothing else". What happens: with an
existing --out the option is ignored, and the key becomes a full key of the operator's. `--registration` refuses that
key. With --control the key has an archiver's id.
"""

import sys

from operator_kit import Operator, verdict

desk = Operator(replicas=1).open()
desk.run(f"key new 0 --id {4_000_000_050 if '--control' in sys.argv else 50} --out archiver.key")
added = desk.attempt("member keys add 0 --archiver --out archiver.key")[0] == 0
issued = added and desk.attempt("account issue 101 --amount 5 --reference r --key archiver.key")[0] == 0
verdict(issued and "a key that was added with --archiver has issued money")
