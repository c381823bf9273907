"""Net settlement under rules 5, as docs/rules.md and docs/clearing.md describe it."""

from collections.abc import Iterator

from .contract import payer, pb, transfer
from .days import LedgerWithDays
from .model import Movement, Position, require

NET_RULES = 5
Holder = tuple[int, str]  # a member and a currency


class LedgerWithSettlement(LedgerWithDays):
    """For a ledger whose only change of model is from none to net, under rules 5."""

    def __init__(self) -> None:
        super().__init__()
        self.rules = 0  # those of the block

    def _is_net(self, currency: str) -> bool:
        return bool(self["net", currency])

    def _positions(self) -> Iterator[tuple[Holder, Position]]:
        return ((name[1:], it) for name, it in self.rows.items() if name[0] == "position")

    def _closing_debit(self, whose: Holder) -> int:
        return self._tally_at(self.closes[-1][1], *whose).totals().net_debit

    def _settled_today(self, whose: Holder) -> int:
        now, before = (self._tally_at(height, *whose) for height in (self.height, self.closes[-1][1]))
        return now.settled - before.settled

    def _due(self, whose: Holder) -> int:
        """What is left of the net debit at the last close, which is the one before if this block closes a day."""
        start = next(height for _, height in reversed(self.closes) if height < self.height)
        before = self._tally_at(start, *whose)
        return before.totals().net_debit - (self._tally_at(self.height, *whose).settled - before.settled)

    def _payout(self, whose: Holder) -> int:
        return -min(self._due(whose), 0) if self._is_net(whose[1]) else 0

    def _payout_keeps_cap(self, whose: Holder, it: Position) -> bool:
        return it.cap is None or max(it.net_debit - min(self._due(whose), 0), 0) + it.held <= it.cap

    def _affordable(self, member: int, t: pb.Transfer, reserves: bool = False) -> None:
        super()._affordable(member, t)
        account = self["account", payer(t)]
        _, ours = self._position(account)
        if self._is_net(account.currency) and ours.cap is not None and not self._own(member, t.to):
            debit = ours.net_debit + self._payout((member, account.currency))
            require((max(debit, 0) if reserves else debit) + ours.held + t.amount <= ours.cap, "debit_cap_exceeded")

    def _withdrawable(self, member: int, currency: str) -> int:
        free, whose = super()._withdrawable(member, currency), (member, currency)
        sent_today = (self["position", *whose] or Position()).net_debit - self._due(whose)
        return free - self._payout(whose) + min(sent_today, 0) if self._is_net(currency) else free

    def _may_close(self) -> None:
        for whose, _ in self._positions() if self.rules >= NET_RULES else ():
            if self._is_net(whose[1]):
                is_recorded = self.closes[-1][0] in (self["settled", *whose], self["carried over", *whose])
                require(is_recorded or not self._closing_debit(whose), "positions_unsettled")
            else:
                require(not self._settled_today(whose), "positions_unsettled")
        net = ((whose, it) for whose, it in self._positions() if self._is_net(whose[1]))
        creditors = ((whose, it) for whose, it in net if it.net_debit + self._payout(whose) < 0)
        require(all(self._payout_keeps_cap(*it) for it in creditors), "debit_cap_exceeded")

    def set_settlement_model(self, it: pb.SetSettlementModel) -> None:
        if not self._is_net(it.currency):
            own = [(whose, position) for whose, position in self._positions() if whose[1] == it.currency]
            require(self.closes[-1][1] < self.height, "close_in_progress")
            require(all(self.balance_of(*whose) + ours.net_debit >= 0 for whose, ours in own), "positions_unsettled")
            require(all(self._payout_keeps_cap(*one) for one in own), "debit_cap_exceeded")
            self.draft["net", it.currency] = True

    def record_settlement(self, it: pb.RecordSettlement) -> None:
        if self.rules < NET_RULES:
            return super().record_settlement(it)
        require(it.amount or self._is_net(it.currency), "zero_amount")
        require(self["member", it.member] is not None, "unknown_member")
        require(not it.amount, "exceeds_position")
        self._require_due(it)
        self.draft["carried over", it.member, it.currency] = it.date
        return None

    def settle_net(self, command: pb.SettleNet) -> list[Movement]:
        it, number = command.settlement, command.account
        require(it.amount, "zero_amount")
        require(self["member", it.member] is not None, "unknown_member")
        require(self._is_net(it.currency), "wrong_settlement_model")
        self._require_due(it)
        require((account := self._unclosed(number)).owner == it.member, "not_owner")
        require(account.currency == it.currency, "currency_mismatch")
        self.draft["money", it.currency] = (self["money", it.currency] or 0) + it.amount
        require(self["money", it.currency] >= 0, "supply_exceeded")
        self._supply(it.currency, max(it.amount, 0))
        self._change(number, balance=account.balance + it.amount)
        self._reduce_net_debit(it)
        if it.amount > 0:
            return [Movement(0, None, number, it.amount, it.reference)]
        moved = transfer(number, 0, -it.amount, it.reference)
        self.event = pb.Event(
            kind=pb.EVENT_KIND_WITHDRAWN, payer=it.member, payee=it.member, transfer=moved, currency=it.currency
        )
        return [Movement(0, number, None, -it.amount, it.reference)]
