"""Business days and listings, with a bearer key and with a signing key."""

from datetime import date
from pathlib import Path

import pytest
from cluster import Dev, dev

from kestrel import (
    Administered,
    Forbidden,
    Hold,
    Invalid,
    NotFound,
    Transfer,
    Turnover,
    close_day,
    payment_id_of,
    record_settlement,
    set_settlement_model,
    settle_net,
)
from kestrel.v1 import listing_pb2

MONDAY = date(2020, 1, 6)


@pytest.mark.parametrize("flags", [[], ["--signed"]])
def test_a_day_is_closed_once_and_needs_a_model(tmp_path: Path, flags: list[str]) -> None:
    with (
        dev(tmp_path, 1, *flags) as cluster,
        cluster.client(0) as operator,
        cluster.client(1) as bank,
    ):
        assert bank.submit(1, 1, Transfer(101, 201, 30)).settled
        unfinished = bank.day_statement()
        assert unfinished.day.interim and unfinished.positions["EUR"].sent == Turnover(1, 30)
        with pytest.raises(NotFound):
            bank.day_statement(MONDAY)
        with pytest.raises(Invalid):
            bank.day_statement("2020-02-30")
        with pytest.raises(Invalid):
            operator.submit(1, 1, close_day("2020-02-30"))

        close = operator.submit(1, 1, close_day(MONDAY))
        assert close.settled and operator.submit(1, 1, close_day(MONDAY)) == close
        assert operator.submit(1, 2, close_day(MONDAY)).refusal == "day_already_closed"
        assert operator.submit(1, 3, close_day("2999-01-01")).refusal == "day_not_begun"
        statement = bank.day_statement(MONDAY, freshness="linearizable")
        day = statement.day
        assert (day.number, day.date, day.to_height) == (1, MONDAY, close.place.height)
        assert statement.positions == unfinished.positions
        balance = operator.trial_balance()
        assert statement.positions["EUR"] in balance.positions
        euros = [it.closing.balance for it in balance.positions if it.currency == "EUR"]
        assert sum(euros) == balance.totals["EUR"].money

        unmoved = operator.submit(1, 4, record_settlement(2, "EUR", MONDAY, -30, "RTGS-1"))
        assert unmoved.refusal == "exceeds_position"
        assert operator.receipt(unmoved.place).place == unmoved.place
        assert isinstance(operator.receipt(close.place).fact, Administered)
        members = {it.id: it.positions for it in operator.members()}
        assert [members[id]["EUR"].net_debit for id in (1, 2)] == [30, -30]
        assert operator.trial_balance(MONDAY) == balance


def test_a_net_settlement_moves_the_balance_and_has_a_receipt(tmp_path: Path) -> None:
    with dev(tmp_path, 1) as cluster, cluster.client(0) as operator, cluster.client(1) as bank:
        before = operator.balance(201).balance
        chosen = operator.submit(1, 1, set_settlement_model("EUR", "net"))
        assert bank.submit(1, 1, Transfer(101, 201, 30)).settled
        assert operator.submit(1, 2, close_day(MONDAY)).settled
        unmoved = operator.submit(1, 3, record_settlement(2, "EUR", MONDAY, -30))
        assert unmoved.refusal == "exceeds_position"

        settled = operator.submit(1, 4, settle_net(2, "EUR", MONDAY, -30, "RTGS-1", account=201))
        repeat = operator.submit(1, 5, settle_net(2, "EUR", MONDAY, -30, account=201))
        assert repeat.refusal == "already_settled"
        balance = operator.trial_balance(MONDAY)
        assert [it.closing.net_debit for it in balance.positions if it.member == 2] == [-30]
        assert operator.submit(1, 6, close_day("2020-01-07")).refusal == "positions_unsettled"
        carried_over = operator.submit(1, 7, record_settlement(1, "EUR", MONDAY, 0))
        for decision in chosen, settled, carried_over:
            assert isinstance(operator.receipt(decision.place).fact, Administered)
        assert operator.balance(201).balance == before
        [position] = [it.positions["EUR"] for it in operator.members() if it.id == 2]
        assert (position.net_debit, position.settlement_model) == (0, "net")
        with pytest.raises(ValueError, match="prefunded"):
            set_settlement_model("EUR", "gross")  # type: ignore[arg-type]


def test_listings_come_in_pages_and_show_only_what_is_the_members(cluster: Dev) -> None:
    transfer, ids = Transfer(101, 201, 5, "invoice"), sorted(map(payment_id_of, "abcde"))
    with cluster.client(1) as bank, cluster.client(2) as payee, cluster.client(3) as stranger:
        for number, id in enumerate(ids, 1):
            assert bank.offer(id, transfer, 600_000).settled
            assert bank.submit(1, number, Hold(number, transfer, 600_000)).settled
        assert [it.id for it in bank.accounts()] == [101, 102, 103, 104, 105]
        assert [(it.id, it.transfer) for it in bank.holds()] == [(n, transfer) for n in range(1, 6)]
        for party in bank, payee:
            assert [(it.payment_id, it.transfer) for it in party.offers()] == [
                (id, transfer) for id in ids
            ]
        assert [*stranger.offers(), *payee.holds()] == []
        for listing in (
            stranger.accounts(1),
            stranger.holds(1),
            stranger.offers(1),
            stranger.members(),
        ):
            with pytest.raises(Forbidden):
                next(listing)
        with pytest.raises(Forbidden):
            stranger.day_statement(member=1)
        with pytest.raises(Forbidden):
            stranger.trial_balance()

        for name in "Accounts", "Holds", "Offers":
            request, reply = (
                getattr(listing_pb2, f"List{name}{it}") for it in ("Request", "Response")
            )
            method = f"Ledger/List{name}"
            for limit, sizes in (2, [2, 2, 1]), (5, [5]):
                pages = bank._pages("session", method, request(limit=limit), reply)
                assert [len(getattr(page, name.lower())) for page in pages] == sizes
            # Another member's account must look like none at all.
            for cursor in "201", "999":
                with pytest.raises(Invalid, match="cursor"):
                    next(bank._pages("session", method, request(cursor=cursor), reply))
