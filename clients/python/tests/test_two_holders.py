"""A second holder of a logbook is refused. It never pays twice, nor hears a false "settled"."""

import os
import shutil

import pytest
from cluster import FUNDS, Dev

from kestrel import Logbook, LogbookError, Transfer, Unknown

PAY = Transfer(101, 201, 5)


def test_of_two_holders_of_a_logbook_only_one_pays(cluster: Dev) -> None:
    path, copy = cluster.home / "active", cluster.home / "standby"
    with cluster.client(1) as bank, Logbook(bank, 7, path) as active:
        shared = active.submit("shared", PAY)
        shutil.copy(path, copy)
        with Logbook(bank, 7, copy) as standby:
            assert active.submit("a", PAY).settled
            # The first would have the number of `a`, and the second would pay `a` again.
            for name in "bac":
                with pytest.raises(LogbookError, match="copy"):
                    standby.submit(name, PAY)
            assert standby.submit("shared", PAY) == shared
        assert active.submit("b", PAY).settled
        with pytest.raises(LogbookError, match="copy"):
            Logbook(bank, 7, copy)
        assert bank.balance(101).balance == FUNDS - 15


def test_an_old_copy_takes_no_number_that_may_be_in_flight(cluster: Dev) -> None:
    path, copy = cluster.home / "logbook", cluster.home / "copy"
    with cluster.client(1) as bank:
        with Logbook(bank, 7, path) as logbook:
            shutil.copy(path, copy)
            in_flight = logbook._enter([("in flight", PAY)])
        with Logbook(bank, 7, copy) as old:
            bank._send(7, in_flight, None)
            for name in "other", "in flight":
                with pytest.raises(LogbookError, match="old copy"):
                    old.submit(name, PAY)
        assert bank.balance(101).balance == FUNDS - 5


def test_a_forked_process_adds_no_name(cluster: Dev, monkeypatch: pytest.MonkeyPatch) -> None:
    path = cluster.home / "logbook"
    with cluster.client(1) as bank, Logbook(bank, 7, path) as logbook:
        before = path.read_bytes()
        with monkeypatch.context() as child, pytest.raises(LogbookError, match="fork"):
            child.setattr(os, "getpid", os.getppid)
            logbook.submit("a", PAY)
        assert path.read_bytes() == before


def test_a_logbook_with_a_flipped_bit_is_refused(cluster: Dev) -> None:
    path = cluster.home / "logbook"
    with cluster.client(1) as bank:
        with Logbook(bank, 7, path) as logbook:
            assert logbook.submit("a", PAY).settled and logbook.submit("b", PAY).settled
        whole = path.read_bytes()
        for at, byte in enumerate(whole):
            for bit in 1, 128:
                path.write_bytes(whole[:at] + bytes([byte ^ bit]) + whole[at + 1 :])
                with pytest.raises(LogbookError):
                    Logbook(bank, 7, path)


def test_the_height_of_a_fence_reaches_the_replicas(cluster: Dev) -> None:
    with cluster.client(1) as bank, cluster.client(1, deadline_s=1) as hasty:
        reply = bank._used(7)
        with pytest.raises(Unknown):
            hasty._submit_in(reply.timeline, 7, 1, PAY, 1 << 40)
        assert bank._submit_in(reply.timeline, 7, 2, PAY, reply.height).settled
        assert bank.status(7, 1, "linearizable") is None
