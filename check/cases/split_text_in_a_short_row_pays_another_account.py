# Verdict: holds (files)
"""A name holds the delimiter and a number, and its row omits a blank last cell. The row then has as many cells as the
header, the total is right, and the number stands in `to`. Sound rows beside it do not show that.

The same rows must be paid once `to` stands before the name, and so must rows that have only one reading.
"""

from files_kit import Office, verdict

office = Office(replicas=1).open()
header, moved = "from,amount,name,to,reference\n", "from,amount,to,name,reference\n"
verdict(
    office.misread(f"{header}101,7.00,Mill,203,305\n", f'{moved}101,7.00,305,"Mill,203"\n', {305: 700}),
    office.misread(
        f"{header}101,1.00,Ann,201,Rent\n101,7.00,Mill,203,305\n",
        f'{header}101,1.00,Ann,201,Rent\n101,7.00,"Mill,203",305,\n',
        {201: 100, 305: 700},
    ),
)
