"""A recovery between the reads of an opening.

See journal/bugs/clients/C13-opening-spans-a-recovery.md.
"""

import contextlib
from pathlib import Path
from typing import Any

from test_forgetting import PAY, two_holders

from kestrel import Logbook, LogbookError, Transfer
from kestrel.logbook import BINDINGS


def test_a_binding_from_after_a_recovery_gets_no_star_from_before_it(tmp_path: Path) -> None:
    """The standby's binding is final. The active copy's has reached only a deposed leader."""
    ledger, active, standby = two_holders(tmp_path)
    with active, standby:
        active._number_of("other")
        deposed = ledger.requests | {BINDINGS + 1: Transfer(0, 0, 0, active._binding(1))}
        standby.submit("invoice", PAY)
    backup, status = dict.fromkeys(ledger.requests), ledger.status

    def recover_first(*arguments: Any) -> Any:
        ledger.status = status
        ledger.recover(deposed)
        return status(*arguments)

    ledger.status = recover_first
    with Logbook(ledger, 7, tmp_path / "active") as active:
        active.submit("other", PAY)
    ledger.recover(backup)
    with contextlib.suppress(LogbookError), Logbook(ledger, 7, tmp_path / "active") as active:
        active.submit("invoice", PAY)
    assert 2 not in ledger.requests, "the invoice is paid twice"
