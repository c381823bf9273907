"""Returns and stated currencies, with a bearer key and with a signing key."""

from pathlib import Path

import pytest
from cluster import FUNDS, dev

from kestrel import InCurrency, NotFound, Payment, ReturnOf, Settled, Transfer, payment_id_of


@pytest.mark.parametrize("flags", [[], ["--signed"]])
def test_returns_stop_at_their_payment(tmp_path: Path, flags: list[str]) -> None:
    paid, wrong, first, second = map(payment_id_of, "abcd")
    transfer = Transfer(101, 201, 100)
    with dev(tmp_path, 1, *flags) as cluster, cluster.client(1) as bank, cluster.client(2) as payee:
        assert bank.pay(wrong, InCurrency("USD", transfer)).refusal == "wrong_currency"
        made = bank.pay(paid, InCurrency("EUR", transfer))
        assert payee.receipt(made.place).fact == Settled((Payment(transfer, "EUR"),))

        part = payee.received(paid).returning("AC04", 60)
        returned = payee.pay(first, part)
        assert returned.settled and payee.pay(first, part) == returned
        assert payee.pay(second, part).refusal == "exceeds_payment"
        assert bank.receipt(returned.place).fact == Settled((Payment(part.transfer, "EUR"),))
        [statement] = bank.statement(101, freshness="linearizable")
        assert [it.returns for it in statement.entries] == [None, ReturnOf(paid, "AC04")]
        assert statement.closing_balance == FUNDS - 40
        with pytest.raises(NotFound):
            payee.received(wrong)
