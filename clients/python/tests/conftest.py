from collections.abc import Iterator
from pathlib import Path

import pytest
from cluster import Dev, dev


@pytest.fixture
def cluster(tmp_path: Path) -> Iterator[Dev]:
    with dev(tmp_path, replicas=3) as running:
        yield running
