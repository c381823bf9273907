# Verdict: holds (found)
"""A CSV file writes round millions as `1'250,000` and `1'250.000`, as Mexico and Colombia do, and as `1250,000`.

Promised (docs/files.md, P187, N35): "Excess decimals are refused, and so is `1,000`, which could mean two things".
What happens: each is paid as 1250.00, with exit code 0. The control ends each in 001, which is refused.
"""

from files_kit import CONTROL, Office, verdict

office, faults = Office(replicas=1).open(), []
for payee, start in enumerate(["1'250,", "1'250.", "1250,"], 201):
    amount = start + ("001" if CONTROL else "000")
    office.send("file", f"id;from;to;amount\nINV-{payee};101;{payee};{amount}\n", 1)
    if paid := office.gained(payee):
        faults.append(f"{amount} was paid as {paid} cents")
verdict(*faults)
