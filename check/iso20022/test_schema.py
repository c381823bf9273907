"""That the validation can fail."""

import pytest
from cluster import ROOT
from schema import validate

INSTANT = (ROOT / "docs/files/instant.xml").read_text()


@pytest.mark.parametrize("name", ["instant", "pacs.008", "pacs.002", "pacs.004", "camt.056"])
def test_the_manuals_messages_are_valid(name: str) -> None:
    validate((ROOT / f"docs/files/{name}.xml").read_bytes())


@pytest.mark.parametrize(
    ("good", "bad"),
    [
        ("E2E-0001", "E" * 36),
        ("3c9d4e1a-6b2f-4", "3c9d4e1a-6b2f-8"),
        ("125.00", "1.000001"),
        ("SLEV", "SELF"),
        ("<ChrgBr>SLEV</ChrgBr>", ""),
        ("<ChrgBr>SLEV</ChrgBr>", "<ChrgBr>SLEV</ChrgBr>" * 2),
        ("<Ctry>DE</Ctry><AdrLine>1 Mill Lane</AdrLine>", "<AdrLine>1 Mill Lane</AdrLine><Ctry>DE</Ctry>"),
        ("<Cd>GDDS</Cd>", "<Cd>GDDS</Cd><Prtry>a</Prtry>"),
        ('Ccy="EUR"', 'Ccy="eur"'),
    ],
)
def test_each_kind_of_fault_is_found(good: str, bad: str) -> None:
    assert good in INSTANT
    with pytest.raises(AssertionError):
        validate(INSTANT.replace(good, bad))
