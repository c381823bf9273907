"""The ledger as docs/rules.md describes it. It replays the log, and remembers what stood at every height."""

import heapq
from bisect import bisect_right
from collections import defaultdict
from typing import NamedTuple

from .contract import OPERATOR, optional, payer, pb

LIFETIME_MS_MAX = 366 * 86_400_000
RELEASES_MAX = 256


class Refused(Exception):
    pass


def require(condition, refusal):
    if not condition:
        raise Refused(getattr(pb, f"REFUSAL_{refusal.upper()}"))


class Account(NamedTuple):
    owner: int
    currency: str
    balance: int = 0
    held: int = 0
    overdraft: int = 0
    state: int = pb.ACCOUNT_STATE_OPEN


class Position(NamedTuple):
    net_debit: int = 0
    held: int = 0
    cap: int | None = None


class Hold(NamedTuple):
    payer: int
    payee: int
    amount: int
    expires_us: int


class Movement(NamedTuple):
    leg: int
    payer: int | None
    payee: int
    amount: int
    reference: str


class Ledger:
    """One table of rows, such as ("account", id). A request writes to a draft, which is dropped if it is refused."""

    def __init__(self):
        self.rows, self.draft, self.expiries = {}, {}, defaultdict(list)
        self.in_arrears = set()  # members with expired holds that this block did not release
        self.past = defaultdict(lambda: ([], []))
        self.height = self.time_us = 0

    def __getitem__(self, name):
        return self.draft[name] if name in self.draft else self.rows.get(name)

    def at(self, height, *name):
        heights, values = self.past[name]
        return values[n - 1] if (n := bisect_right(heights, height)) else None

    def since(self, *name) -> int:
        return self.past[name][0][0]

    def ever_absent(self, low, high, *name) -> bool:
        heights, values = self.past[name]
        return self.at(low, *name) is None or None in values[bisect_right(heights, low) : bisect_right(heights, high)]

    def _commit(self):
        for name, value in self.draft.items():
            self.rows[name] = value
            heights, values = self.past[name]
            if heights and heights[-1] == self.height:
                values[-1] = value
            else:
                heights.append(self.height)
                values.append(value)
        self.draft = {}

    def begin(self, height, time_us):
        self.height, self.time_us = height, time_us
        self.in_arrears = {member for member, queue in self.expiries.items() if not self._release_expired(queue)}
        self._commit()

    def _release_expired(self, queue) -> bool:
        """Releases as many of one member's expired holds as a block may, and says whether those were all."""
        released = 0
        while queue and queue[0][0] <= self.time_us:
            expires_us, name = queue[0]
            if self[name] and self[name].expires_us == expires_us:
                if released == RELEASES_MAX:
                    return False
                self._end_hold(name)
                released += 1
            heapq.heappop(queue)
        return True

    def apply(self, member, request) -> tuple[int, list[Movement]]:
        """Returns the refusal, or 0 and the money that moved."""
        kind = request.WhichOneof("operation")
        try:
            movements = getattr(self, kind)(member, getattr(request, kind))
        except Refused as refused:
            self.draft = {}
            return refused.args[0], []
        self._commit()
        return 0, movements or []

    def _change(self, account, **fields):
        self.draft["account", account] = self["account", account]._replace(**fields)

    def _position(self, account: Account):
        name = ("position", account.owner, account.currency)
        return name, self[name] or Position()

    def _shift(self, source, target, paid=0, held=0):
        a, b = self["account", source], self["account", target]
        self._change(source, balance=a.balance - paid, held=a.held + held)
        self._change(target, balance=b.balance + paid)
        if a.owner != b.owner:
            (name, ours), (their_name, theirs) = self._position(a), self._position(b)
            self.draft[name] = Position(ours.net_debit + paid, ours.held + held, ours.cap)
            self.draft[their_name] = Position(theirs.net_debit - paid, theirs.held, theirs.cap)

    def _pay(self, t, leg=0):
        self._shift(payer(t), t.to, paid=t.amount)
        return [Movement(leg, payer(t), t.to, t.amount, t.reference)]

    def _end_hold(self, name):
        self._shift(self[name].payer, self[name].payee, held=-self[name].amount)
        self.draft[name] = None

    def _usable(self, *accounts):
        states = [account.state for account in accounts]
        require(pb.ACCOUNT_STATE_CLOSED not in states, "account_closed")
        require(pb.ACCOUNT_STATE_FROZEN not in states, "account_frozen")

    def _payable(self, member, t):
        a, b = self["account", payer(t)], self["account", t.to]
        require(t.amount, "zero_amount")
        require(payer(t) != t.to, "same_account")
        require(a, "unknown_payer")
        require(b, "unknown_payee")
        require(a.owner == member, "not_owner")
        self._usable(a, b)
        require(a.currency == b.currency, "currency_mismatch")
        require(t.amount <= a.balance + a.overdraft - a.held, "insufficient_funds")
        _, ours = self._position(a)
        uncapped = a.owner == b.owner or ours.cap is None
        require(uncapped or ours.net_debit + ours.held + t.amount <= ours.cap, "debit_cap_exceeded")

    def transfer(self, member, t, leg=0):
        self._payable(member, t)
        return self._pay(t, leg)

    def linked(self, member, link):
        require(1 <= len(link.transfers) <= 16, "invalid_link")
        return [moved for leg, t in enumerate(link.transfers) for moved in self.transfer(member, t, leg)]

    def hold(self, member, hold):
        name, t = ("hold", member, hold.id), hold.transfer
        require(1 <= hold.lifetime_ms <= LIFETIME_MS_MAX, "invalid_lifetime")
        require(not self[name], "hold_exists")
        self._payable(member, t)
        self._shift(payer(t), t.to, held=t.amount)
        self.draft[name] = Hold(payer(t), t.to, t.amount, self.time_us + hold.lifetime_ms * 1_000)
        heapq.heappush(self.expiries[member], (self[name].expires_us, name))

    def confirm(self, member, confirm):
        name, t = ("hold", member, confirm.id), confirm.transfer
        require(t.amount, "zero_amount")
        require(hold := self[name], "unknown_hold")
        require((hold.payer, hold.payee) == (payer(t), t.to), "hold_mismatch")
        require(t.amount <= hold.amount, "exceeds_hold")
        self._usable(self["account", hold.payer], self["account", hold.payee])
        self._end_hold(name)
        return self._pay(t)

    def release(self, member, release):
        require(self["hold", member, release.id], "unknown_hold")
        self._end_hold(("hold", member, release.id))

    def admin(self, member, admin):
        require(member == OPERATOR, "not_operator")
        kind = admin.WhichOneof("command")
        return getattr(self, kind)(getattr(admin, kind))

    def add_member(self, command):
        require(self["member", command.member] is None, "member_exists")
        self.draft["member", command.member] = command.name

    def _keys(self, member) -> dict[int, bool]:
        """Each key that the member has had, and whether it is in force."""
        require(self["member", member] is not None, "unknown_member")
        return self["keys", member] or {}

    def add_key(self, command):
        require(command.key not in (keys := self._keys(command.member)), "key_exists")
        self.draft["keys", command.member] = keys | {command.key: True}

    def revoke_key(self, command):
        require((keys := self._keys(command.member)).get(command.key), "unknown_key")
        self.draft["keys", command.member] = keys | {command.key: False}

    def open_account(self, command):
        require(command.account and not self["account", command.account], "account_exists")
        require(self["member", command.owner] is not None, "unknown_member")
        self.draft["account", command.account] = Account(command.owner, command.currency)

    def _unclosed(self, number) -> Account:
        require(account := self["account", number], "unknown_account")
        require(account.state != pb.ACCOUNT_STATE_CLOSED, "account_closed")
        return account

    def set_frozen(self, command):
        self._unclosed(command.account)
        self._change(command.account, state=pb.ACCOUNT_STATE_FROZEN if command.frozen else pb.ACCOUNT_STATE_OPEN)

    def close_account(self, command):
        account = self._unclosed(command.account)
        require(account.balance == account.held == 0, "account_not_empty")
        self._change(command.account, state=pb.ACCOUNT_STATE_CLOSED)

    def _supply(self, currency, more):
        self.draft["supply", currency] = (self["supply", currency] or 0) + more
        require(self["supply", currency] < 2**63, "supply_exceeded")

    def issue(self, command):
        require(command.amount, "zero_amount")
        self._usable(account := self._unclosed(command.account))
        self._supply(account.currency, command.amount)
        self._change(command.account, balance=account.balance + command.amount)
        return [Movement(0, None, command.account, command.amount, "")]

    def set_overdraft(self, command):
        account = self._unclosed(command.account)
        self._supply(account.currency, command.limit - account.overdraft)
        require(account.balance - account.held + command.limit >= 0, "overdraft_in_use")
        self._change(command.account, overdraft=command.limit)

    def set_debit_cap(self, command):
        require(self["member", command.member] is not None, "unknown_member")
        name = ("position", command.member, command.currency)
        self.draft[name] = (self[name] or Position())._replace(cap=optional(command, "cap"))
