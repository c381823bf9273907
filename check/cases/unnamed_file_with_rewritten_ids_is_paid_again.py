# Verdict: holds (files)
"""CSV with ids is paid without --message-id. It is sent again once saving has changed an id's case or encoding.

Promised (P188): a file that is sent again pays nothing twice. Such a file had no claim. Now it needs a name.
"""

from files_kit import Office, verdict

office = Office(replicas=1).open()
for nth, ids in enumerate([(b"JAN-27", b"Jan-27"), ("Müller-1".encode(), "Müller-1".encode("mac_roman"))]):
    first, saved = (b"id,from,to,amount\n" + it + b",101,201,1.00\n" for it in ids)
    options = f"--message-id rent-{nth}"
    office.sent("rent.csv", first, 1, options)
    office.send("rent.csv", saved, 1, options)
verdict(office.gained(201) != 200 and f"files of 200 have paid {office.gained(201)}")
