# Verdict: fails (files)
"""The command of 0.2.0 pays a message on a ledger that has left rules 2. Its only row is then corrected, and this build
sends it under the same MsgId.

This is a stated limit. Release 0.2.0 claims no name, the row's id has changed, and the date shows no upgrade since. So
the ledger has nothing that links the two. With --control the first run is that of 0.3.0.
"""

from files_kit import CONTROL, Office, credit, pain_001, program_of, verdict

office = Office("0.3.0", replicas=1).open()
bill = pain_001("BILLS", 101, None, [credit("7.00", 201, end_to_end="Rnet")])
office.previous = office.previous if CONTROL else program_of("0.2.0")
assert office.send_by_previous(bill) == 0
code, _ = office.send("file", bill.replace("Rnet", "Rent"), 1)
verdict((paid := office.gained(201)) != 700 and f"a row of 7.00 has paid {paid} cents, with exit code {code}")
