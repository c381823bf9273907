# Verdict: holds (files)
# Verdict under rules 9999: holds (files)
"""A CSV file with ids and no --message-id is paid with --late. Once that run is past retention, it is sent with --late
again, with rows added below, and its first row is paid again.

Promised (docs/files.md): a file that "was sent with --late before the retained history" sends nothing. The help
excepts only what was paid "without --late".
"""

from files_kit import CONTROL, Office, verdict

office = Office(replicas=1).open()
table = "from,to,amount,id\n101,201,0.07,a\n"
options = "--created 2020-01-01 --late"
office.raise_floor(office.next_height())
office.sent("wages.csv", table, 1, options)
office.forget_history(office.next_height())
office.send("wages.csv", table + "".join(f"101,202,0.01,n{nth}\n" for nth in range(0 if CONTROL else 30)), 1, options)
verdict(office.gained(201) != 7 and f"a row of 7 has paid {office.gained(201)}")
