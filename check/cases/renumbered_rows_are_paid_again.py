# Verdict: holds (files)
"""A CSV file has the ids 1, 2, 3, and a --message-id. A forgotten row is put at the top, and the ids are counted off
again. The last row is paid twice, beside conflicts in all the others.

Promised (P188): "A file sent again, from any machine, pays nothing twice." docs/files.md does ask for ids that are
never used for another payment, but the run has the evidence in its own conflicts.
"""

from files_kit import CONTROL, Office, verdict

office = Office(replicas=1).open()


def table(*payees: int) -> str:
    return "id,from,to,amount\n" + "".join(f"{id},101,{to},1.00\n" for id, to in enumerate(payees, 1))


office.sent("wages.csv", table(201, 202, 203), 1, "--message-id wages")
office.send("wages.csv", table(201, 202, 203, 204) if CONTROL else table(204, 201, 202, 203), 1, "--message-id wages")
verdict(office.gained(203) != 100 and f"a row of 100 has paid {office.gained(203)}")
