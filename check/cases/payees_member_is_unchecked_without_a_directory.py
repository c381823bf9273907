# Verdict: fails (files)
"""A sender that has no directory pays account 301 at member 2. That account is member 3's.

What happens: no read shows who owns another's account, so it is paid. With --control there is a directory.
"""

from files_kit import CONTROL, Office, credit, pain_001, verdict

office = Office(replicas=1).open()
if CONTROL:
    office.directory("2,201,,BETANL2A")
office.send("bill.xml", pain_001("BILL-1", 101, 1, [credit("500.00", 301, 2)]), 1)
verdict(office.gained(301) != 0 and "member 3's account was paid for a payee at member 2")
