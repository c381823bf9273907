# Verdict: holds (files)
"""A CSV file with no message id had row numbers as ids. A renumbered copy beside its slow run paid a row twice.

Now a file needs a name. renumbered_list_beside_a_slow_run_pays_a_row_twice.py has the race.
"""

from pathlib import Path

from desk import PATIENT
from files_kit import Office, verdict

office = Office(replicas=1).open()

Path("wages.csv").write_text("id,from,to,amount\nR-0,101,201,1.00\nR-1,101,202,7.00\n")
code, said = office.attempt("file send wages.csv --total 8.00", 1)
is_refused = code == 1 and "--message-id" in said and office.gained(101) == 0
office.run(f"file send wages.csv --total 8.00 --message-id january {PATIENT}", 1)
verdict(
    not is_refused and f"a file with no name exits with {code}", office.gained(202) != 700 and "it is not paid once"
)
