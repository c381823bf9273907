"""The logbook's file. What it asks of the ledger is in test_client.py."""

import copy
import os
from pathlib import Path
from typing import Any
from unittest.mock import Mock, patch

import pytest
from forgetful import PAY, Ledger

from kestrel import Client, Logbook, LogbookError
from kestrel.logbook_file import REFUSAL, WITH_ID, LogbookFile
from kestrel.v1.ledger_pb2 import GetClientRequest, GetClientResponse, SeqRange


def test_a_logbook_keeps_every_number_that_it_gave_through_a_power_cut(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    path, synced_sizes = tmp_path / "logbook", dict[int, int]()

    def note_sync(descriptor: int) -> None:
        status = os.fstat(descriptor)
        synced_sizes[status.st_ino] = status.st_size

    monkeypatch.setattr(os, "fsync", note_sync)
    bank: Any = Ledger()
    # A ledger that shows no used number cannot refuse a file that has lost a name.
    bank._used = lambda _: GetClientResponse(next_seq=1)
    for seq, name in enumerate("abc", 1):
        with Logbook(bank, 7, path) as logbook:
            assert logbook.submit(name, PAY).settled and bank.log[-1].request.seq == seq
        assert tmp_path.stat().st_ino in synced_sizes, "the file's name would be lost"
        os.truncate(path, synced_sizes.get(path.stat().st_ino, 0))


def test_a_logbook_is_checked_against_no_replica_that_lags(tmp_path: Path) -> None:
    def read(method: str, request: GetClientRequest, *_: object) -> GetClientResponse:
        """A replica that has reached the client's token, and has missed the payment after it."""
        used = [] if request.HasField("token") else [SeqRange(first=1, last=1)]
        return GetClientResponse(next_seq=len(used) + 1, used=used, height=5)

    with patch("kestrel.client.Driver", return_value=Mock(read=read)):
        bank = Client(Mock(), "kestrel_1_1_" + "0" * 64)
    bank.next_seq(8)
    with patch.object(bank, "submit"), pytest.raises(LogbookError, match="old copy"):
        Logbook(bank, 7, tmp_path / "logbook")


def test_lines_ids_and_checksums_are_those_of_the_rust_client(tmp_path: Path) -> None:
    bank: Any = Ledger()
    with Logbook(bank, 7, tmp_path / "logbook") as logbook:
        logbook.submit_many([("a", PAY), ("bb", PAY), ("a", PAY)])
    lines = "kestrel logbook v5 member 1 client 7\n943183a5 > a\n828836a5 > bb\n"
    assert (tmp_path / "logbook").read_text() == lines
    assert bank.log[0].request.payment_id == "7fefc4ed-51e7-8340-80fd-a35e4b258095"
    assert bank._used(7).used[0].id_sum == 0xD6BB6D9C37C126B7


def test_a_logbook_of_an_older_version_is_refused_and_left_as_it_is(tmp_path: Path) -> None:
    bank: Any = Ledger()
    path, text = tmp_path / "logbook", f"kestrel logbook v3 member 1 client 7 id {'0' * 32}\ntorn"
    path.write_text(text)
    with pytest.raises(LogbookError, match="of version 4 or 5"):
        Logbook(bank, 7, path)
    assert path.read_text() == text


def test_a_refusal_is_dropped_only_if_a_crash_has_torn_it(tmp_path: Path) -> None:
    path = tmp_path / "logbook"

    def refusals(data: bytes) -> int:
        path.write_bytes(data)
        (file := LogbookFile(path, 1, 7)).close()
        return len(file.refusals)

    file = LogbookFile(path, 1, 7)
    file.append([(WITH_ID, b"a")])
    names = path.read_bytes()
    file.append([(REFUSAL, b"1 0 0 insufficient_funds")])
    file.close()
    whole = path.read_bytes()
    assert refusals(whole) == 1
    for at in range(len(names), len(whole)):
        for byte in (0, whole[at] ^ 1, whole[at] ^ 0x80):
            with pytest.raises(LogbookError, match="line 3"):
                refusals(whole[:at] + bytes([byte]) + whole[at + 1 :])
        assert refusals(whole[:at]) == 0
    assert refusals(names.ljust(512, b"\0") + whole[len(names) :]) == 0


def page(*used: tuple[int, int], **fields: Any) -> GetClientResponse:
    return GetClientResponse(used=[SeqRange(first=a, last=b) for a, b in used], **fields)


HIGHEST = page((5, 5), (7, 7), height=1, truncated=True)


@pytest.mark.parametrize(
    ("later", "whole"),
    [
        ([page((1, 1), (3, 5), height=2)], page((1, 1), (3, 5), (7, 7), height=1, truncated=False)),
        ([page((1, 1), timeline=9), page((1, 2), timeline=9)], page((1, 2), timeline=9)),
        ([page(retired=True)] * 2, page(retired=True)),
    ],
    ids=["joined", "recovered", "retired"],
)
def test_used_ranges_may_change_between_their_pages(tmp_path: Path, later: Any, whole: Any) -> None:
    bank: Any = Ledger()
    with Logbook(bank, 7, tmp_path / "logbook") as logbook:
        bank._used = Mock(side_effect=[copy.deepcopy(it) for it in (HIGHEST, *later)])
        assert logbook._all_used() == whole
