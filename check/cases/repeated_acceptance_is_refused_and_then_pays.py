# Verdict: holds (found)
"""A payee accepts an offer that has not been made yet, while its line to one gateway is ten seconds slow. The outcome
is unknown, so the payee repeats the acceptance on the command line.

Promised (N7): a repeat whose first run may have settled ends with 5, and a refusal is final. What happens: the repeat
exits with 3. The offer is then made, and the first attempt accepts it. With --control no line is slow.
"""

import time

from clients_kit import Line
from desk import PATIENT
from kestrel import Accept, Client, Profile, Transfer
from known_kit import IS_CONTROL, Site, new_id, verdict

site = Site(replicas=3, signed=True).open()
line, id = Line(site), new_id()
payer = Client(Profile.load(site.dir / "cluster.toml"), site.key(1).read_text())
payee = Client(Profile.load(line.profile), site.key(2).read_text())
payee.balance(201)
time.sleep(3)
line.up_s[payee.replica] = 0 if IS_CONTROL else 10
print(payee.answer_batch([Accept(1, id)]))
code, _ = site.attempt(f"offer accept {id} --payer 1 {PATIENT}", 2)
assert payer.offer(id, Transfer(101, 201, 700), 600_000).settled
if code == 3:
    time.sleep(15)
assert code == 3 or code == 5 and site.ask(f"offer accept {id} --payer 1", 2)["verdict"] == "settled"
verdict(code == 3 and site.received(201) and "the last word on an acceptance was a refusal, and it has since been paid")
