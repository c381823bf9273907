"""The logbook's file. What it asks of the ledger is in test_client.py."""

import os
from pathlib import Path
from unittest.mock import Mock

import pytest

from kestrel import Logbook


def test_a_logbook_keeps_every_number_that_it_gave_through_a_power_cut(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    path, synced_sizes = tmp_path / "logbook", dict[int, int]()

    def note_sync(descriptor: int) -> None:
        status = os.fstat(descriptor)
        synced_sizes[status.st_ino] = status.st_size

    monkeypatch.setattr(os, "fsync", note_sync)
    bank = Mock(member=1, next_seq=lambda _: 1)
    for seq, name in enumerate("abc", 1):
        with Logbook(bank, 7, path) as logbook:
            assert logbook.seq(name) == seq
        assert tmp_path.stat().st_ino in synced_sizes, "the file's name would be lost"
        os.truncate(path, synced_sizes.get(path.stat().st_ino, 0))
