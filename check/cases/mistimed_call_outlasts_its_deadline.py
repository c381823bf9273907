# Verdict: holds (found)
"""A member's line is down for 4 s of a signed payment whose deadline is 12 s. The payment is mistimed, and the
line breaks again just after that answer.

Promised (N17): the Python client ends a call at its deadline. What happens: after `mistimed` it reads the ledger's date
with a whole new deadline, so a call can take twice as long. With --control the clocks agree.
"""

import threading
import time

from clients_kit import Line
from kestrel import Client, Profile, Transfer
from known_kit import IS_CONTROL, Site, new_id, until, verdict

DEADLINE_S = 12
site = Site(replicas=1, signed=True)
site.start(0, skew_s=0 if IS_CONTROL else 60)
site.bootstrap()
line = Line(site)
bank = Client(Profile.load(line.profile), site.key(1).read_text(), DEADLINE_S)
bank.balance(101)
line.cut()


def mend_and_break():
    time.sleep(4)
    line.up_s[0], line.is_broken = 0.4, False
    until("the payment", lambda: site.has_logged(0, "a late invoice"), pause_s=0.01)
    time.sleep(0.2)
    line.cut()


threading.Thread(target=mend_and_break, daemon=True).start()
began = time.monotonic()
print(bank.pay_batch([(new_id(), Transfer(101, 201, 1, reference="a late invoice"))]))
took_s = time.monotonic() - began
verdict(took_s > DEADLINE_S + 3 and f"a call with a deadline of {DEADLINE_S} s took {took_s:.1f} s")
