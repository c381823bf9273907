# Verdict: fails (files)
"""Release 0.4.0 pays CSV with no ids, and claims no digest of its rows. This release then sends it under a new name."""

from files_kit import Office, program_of, verdict

office, table = Office(replicas=1).open(), "from,to,amount\n101,201,7.00\n"
office.previous = program_of("0.4.0")
assert office.send_by_previous(table, "--message-id first --total 7.00") == 0
office.send("copy", table, 1)
verdict((paid := office.gained(201)) != 700 and f"a row of 7.00 has paid {paid} cents")
