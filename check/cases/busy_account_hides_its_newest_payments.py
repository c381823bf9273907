# Verdict: holds (found)
"""Release 0.2.0 pays a payroll of 11,500 rows, and then a file of one row. That row's reference is corrected at once.

Promised (docs/files.md): its payment is sought "in the latest entries" of the account, and only "some 10,000 later
entries" hide it (docs/known-issues.md). What happens: `latest_debits` (crates/files/src/send/history.rs) reads the
newest 256 blocks forwards and stops after some 10,000 entries, so earlier ones hide the very last. The row is paid
again with exit code 0. The control has a payroll of 100 rows.
"""

from files_kit import CONTROL, Office, verdict

office, count = Office("0.2.0", replicas=1).open(), 100 if CONTROL else 11_500
office.send_by_previous("id,from,to,amount\n" + "".join(f"W-{at},101,202,0.01\n" for at in range(count)))
office.send_by_previous("from,to,amount,reference\n101,201,7.00,Rnet\n", "--message-id rent")
code, _ = office.send("file", "from,to,amount,reference\n101,201,7.00,Rent\n", 1, "--message-id rent")
verdict((paid := office.gained(201)) != 700 and f"a row of 7.00 has paid {paid} cents, with exit code {code}")
