# Verdict: holds (found)
"""A CSV file writes round millions as `1'250,000` and `1'250.000`, as Mexico and Colombia do, and as `1250,000`.

Promised (docs/files.md, P187, N35): "Excess decimals are refused, and so is `1,000`, which could mean two things".
What happens: each is paid as 1250.00, with exit code 0.
"""

from files_kit import Office, verdict

office = Office(replicas=1).open()
office.means_copies = True
faults, table = [], "from;to;amount\n101;201;{}\n"
for payer, amount in (102, "1'250,000"), (103, "1'250.000"), (104, "1250,000"):
    office.ask(f"transfer --from {payer} --to 101 --amount 100000000", 1)
    faults.append(office.misread(table.format(amount), table.format("1'250'000"), {201: 125_000_000}))
verdict(*faults)
