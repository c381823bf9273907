# Verdict: holds (files)
"""K31. A payroll of two rows is cut short after the first. The rest is a whole file, and was paid."""

from pathlib import Path

from desk import PATIENT
from files_kit import Office, verdict

office = Office(replicas=1).open()
wages = "from,to,amount\n101,201,2150.00\n101,202,980.25\n"
Path("cut.csv").write_text(cut := wages[: wages.index("101,202")])
code, said = office.attempt(f"file send cut.csv --message-id wages {PATIENT}", 1)
verdict(
    (code != 1 or "--total" not in said or office.gained(101)) and f"with no total it exits with {code}",
    "2150" in said and "the refusal offers the file's own sum as its total",
    office.misread(cut, wages, {201: 215_000, 202: 98_025}),
)
