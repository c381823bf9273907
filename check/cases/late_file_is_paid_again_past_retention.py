# Verdict: holds (files)
# Verdict under rules 9999: holds (files)
"""K17. A file is paid with --late, and the same command is run again once that run is past retention.

Promised (`kestrel file send --help`): "It is safe to run this again, from any machine."
In 0.2.0 the sender's word that the file was never sent holds for ever, so the file is paid again.
"""

from files_kit import Office, verdict

office = Office(replicas=1).open()
run = "wages.csv", "from,to,amount\n101,201,0.07\n", 1, "--message-id wages --created 2020-01-01 --late"
office.raise_floor(office.next_height())
office.sent(*run)
assert "sent before" in office.sent(*run)
office.forget_history(office.next_height())
office.send(*run)
verdict(office.gained(201) != 7 and f"a file of 7 has paid {office.gained(201)}")
