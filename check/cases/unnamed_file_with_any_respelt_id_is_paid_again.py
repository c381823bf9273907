# Verdict: holds (files)
"""Release 0.3.0 pays CSV with no name, whose only id a spreadsheet then respells. This build sends that copy with its
true date, under rules 3, and after the earlier command has outlived those.

Promised: nothing that an earlier release paid is paid again. A file that is new must still be paid.
"""

from files_kit import Office, now, verdict

office = Office("0.3.0", replicas=1).open()
table, faults = "id,from,to,amount\n{},{}01,{},{}\n", []
for member, rules in (1, 3), (2, 4):
    office.upgrade(rules)
    office.next_height()
    created, payee, other = f"--created {now()}", 300 + member, 303
    respellings = ("JAN-5", "5-Jan"), ("wahr", "WAHR"), ("inv-1", "INV-1")
    for written, _ in respellings:
        assert office.send_by_previous(table.format(written, member, payee, "1.00"), created, member) == 0
    before = office.gained(other)
    # Its amount was never paid, so it is new whatever its date.
    office.sent("first.csv", table.format("INV-8", member, other, "2.00"), member, created)
    for _, saved in respellings:
        office.send(f"{saved}.csv", table.format(saved, member, payee, "1.00"), member, created)
    office.sent("later.csv", table.format("9", member, other, "1.00"), member, f"--created {now()}")
    unsent = "unsent.csv", table.format("10", member, other, "1.00"), member
    if office.send(*unsent, created)[0]:
        office.sent(*unsent, f"{created} --late")
    paid = office.gained(payee), office.gained(other) - before
    faults.append(paid != (300, 400) and f"under rules {rules}, rows of 300 and 400 have paid {paid}")
verdict(*faults)
