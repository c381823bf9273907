import shutil
from collections.abc import Iterator
from pathlib import Path

import pytest
from banks import Connector, connector
from cluster import ROOT, dev


@pytest.fixture
def home(tmp_path: Path) -> Iterator[Path]:
    """The directory of a ledger that requires signatures."""
    with dev(tmp_path, 1, "--signed"):
        shutil.copy(ROOT / "docs/files/directory.csv", tmp_path / "kestrel-dev")
        yield tmp_path


@pytest.fixture
def payer(home: Path) -> Iterator[Connector]:
    with connector(home, 1) as started:
        yield started


@pytest.fixture
def payee(home: Path) -> Iterator[Connector]:
    with connector(home, 2) as started:
        yield started
