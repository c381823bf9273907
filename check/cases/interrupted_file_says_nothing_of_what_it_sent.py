# Verdict: holds (found)
"""A member presses Ctrl-C while `file send` waits for answers. The rows have been sent, and they settle.

Promised (docs/integrating.md): "Ctrl-C after the sending ends a command as not yet known", which is exit code 5. What
happens: the signal kills the command. It prints nothing, and writes no report. With --control the command is
`transfer`, which does exit with 5.
"""

import signal
import subprocess
import time
import uuid
from pathlib import Path

from clients_kit import Line
from cluster import KESTREL, PATIENCE_S
from desk import PATIENT
from files_kit import CONTROL, Office, verdict

office = Office(replicas=1).open()
line = Line(office)
line.down_s[0] = 0.4
Path("wages.csv").write_text("id,from,to,amount\nwage-1,101,201,5.00\n")
words = "file send wages.csv --message-id wages --total 5.00 --report paid.csv"
if CONTROL:
    words = f"transfer --from 101 --to 201 --amount 500 --id {uuid.uuid4()}"
command = [KESTREL, *f"{words} {PATIENT}".split(), "--profile", line.profile, "--key", office.key(1)]
signal.signal(signal.SIGINT, signal.default_int_handler)  # A child would inherit an ignored signal.
sender = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
deadline = time.time() + PATIENCE_S
while True:
    # It stands still while the ledger is read, so it cannot end between that read and the signal.
    sender.send_signal(signal.SIGSTOP)
    if is_paid := office.gained(201):
        sender.send_signal(signal.SIGINT)
    sender.send_signal(signal.SIGCONT)
    if is_paid:
        break
    assert time.time() < deadline
    time.sleep(0.05)
said = sender.communicate(timeout=PATIENCE_S)[0]
print(f"exit {sender.returncode}: {said!r}")
verdict(
    sender.returncode not in (0, 5) and f"the payment settled, and the command ended with {sender.returncode}: {said!r}"
)
