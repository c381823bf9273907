# Verdict: holds (found)
"""The operator retires an open logbook's client number. A new name fails as unknown, and the program starts again.

Promised (docs/sequence-numbers.md, N15): any name that the logbook did not hold by then is "never *retired*". What
happens: the failed attempt wrote the name down, and the next run is told `Retired`. The control does not open the file
again.
"""

from files_kit import CONTROL, Office, verdict
from kestrel import Client, Logbook, LogbookError, Profile, Transfer

office = Office(replicas=1).open()
bank = Client(Profile.load(office.dir / "cluster.toml"), office.key(1).read_text())
logbook, payment = Logbook(bank, 40, "invoices.logbook"), Transfer(101, 201, 1)
assert logbook.submit("invoice-1", payment).settled
office.run("member retire-clients 1 --first 40 --last 40")
assert isinstance(logbook.submit_many([("invoice-2", payment)])[0], LogbookError)
if not CONTROL:
    logbook.close()
    logbook = Logbook(bank, 40, "invoices.logbook")
[end] = logbook.submit_many([("invoice-2", payment)])
verdict(not isinstance(end, LogbookError) and f"a name from after the retirement is told {end!r}")
