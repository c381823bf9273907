# Verdict: holds (found)
"""As thin_line_never_carries_a_file.py, but with the default deadline. One run must pay all of each file.

A full batch of any file but the first takes 19 s on this line, and the deadline is 10 s. A client that gets no answer
also leaves three gateways, whose copies share the line.
With --control the line is a hundred times as fast.
"""

from pathlib import Path

from files_kit import CONTROL, Office, verdict
from rust_kit import ThinLine

# The rows of each file, and the bytes of each row's details.
FILES = [(3000, 0)] + [(1024, 500)] * 4

office = Office(replicas=3).open()
line = ThinLine(office, 25_600 if CONTROL else 256)
for number, (count, details_bytes) in enumerate(FILES):
    name, before = f"wages-{number}", office.gained(201)
    rows = "".join(f"{name}-{nth},101,201,0.01,{nth:060},{'x' * details_bytes}\n" for nth in range(count))
    Path("wages.csv").write_text("id,from,to,amount,reference,details\n" + rows)
    options = f"--message-id {name} --total {count / 100:.2f} --profile {line.profile}"
    code, _ = office.attempt(f"file send wages.csv {options}", 1)
    if (code, paid := office.gained(201) - before) != (0, count):
        verdict(f"a run exits with {code} and has paid {paid} rows of {count}, with {line.carried['up']} bytes sent")
verdict()
