# Verdict: holds (files)
"""An earlier release pays CSV with no ids, and claims no digest of its rows. This release then sends it under a new
name, with its rows in any order. It must be paid only with --again, and a file with another amount must be paid.
"""

from files_kit import Office, program_of, verdict

office, faults = Office(replicas=1).open(), []
for release, payee in ("0.4.0", 201), ("0.3.0", 202):
    office.previous, rows = program_of(release), [f"101,{payee},7.00\n", "101,301,1.00\n"]
    options = f"--message-id first-{release}" + " --total 8.00" * (release == "0.4.0")
    assert office.send_by_previous("from,to,amount\n" + "".join(rows), options) == 0
    for name, table, options, paid in (
        ("copy", rows, "", 700),
        ("sorted", rows[::-1], "", 700),
        ("other", [f"101,{payee},9.00\n"], "", 1600),
        ("meant", rows, "--again", 2300),
    ):
        code, _ = office.send(f"{name}-{release}", "from,to,amount\n" + "".join(table), 1, options)
        result = code, office.gained(payee)
        faults.append(result != (4 * (paid == 700), paid) and f"after {release}, the {name} file ends as {result}")
verdict(*faults)
