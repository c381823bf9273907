from collections.abc import Iterator

import pytest

from calls import Call, prepare
from live import Live, founded


@pytest.fixture(scope="session")
def live(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Live]:
    with founded(tmp_path_factory.mktemp("live"), 1, "--approvals", "0") as cluster:
        yield cluster


@pytest.fixture(scope="session")
def calls(live: Live) -> list[Call]:
    return prepare(live)
