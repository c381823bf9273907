"""Notices, with a bearer key and with a signing key."""

from dataclasses import replace
from pathlib import Path

import pytest
from cluster import dev

from kestrel import Conflict, Invalid, Notice, Notified, Transfer, payment_id_of


@pytest.mark.parametrize("flags", [[], ["--signed"]])
def test_a_recall_is_sent_read_and_proven(tmp_path: Path, flags: list[str]) -> None:
    with dev(tmp_path, 1, *flags) as cluster, cluster.client(1) as bank, cluster.client(2) as payee:
        feed, paid, own = payee.feed(only_events=True), payment_id_of("paid"), payment_id_of("own")
        assert bank.pay(paid, Transfer(101, 201, 5)).settled
        recall = Notice(2, 1, paid, "recall", "DUPL", b"twice")
        sent = bank.pay(own, recall)
        assert sent.settled and bank.pay(own, recall) == sent
        with pytest.raises(Conflict):
            bank.pay(own, replace(recall, reason=None))
        with pytest.raises(Invalid, match="reason"):
            bank.pay(payment_id_of("bad"), replace(recall, reason="dupl"))
        recorded = bank.payment(own)
        assert recorded and recorded.operation == recall

        while not (notices := feed.next_page().notices):
            pass
        assert [(it.place, it.sender, it.id, it.notice) for it in notices] == [
            (sent.place, 1, own, recall)
        ]
        assert payee.receipt(sent.place, with_details=True).fact == Notified(recall)
        assert payee.receipt(sent.place).fact == Notified(replace(recall, details=b""))
        assert payee.find_payments(paid).notices == []
        assert payee.find_payments(paid, with_notices=True).notices == notices

        answer = Notice(1, 1, paid, "recall_refusal")
        assert bank.receipt(payee.pay(own, answer).place).fact == Notified(answer)
        wrong = payee.pay(payment_id_of("wrong"), replace(answer, kind="recall"))
        assert wrong.refusal == "unknown_payment"
