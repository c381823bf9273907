"""The ledger's notices, as docs/notices.md describes them."""

from .contract import pb
from .model import Movement, require
from .returns import LedgerWithReturns

# The payer, its id for the payment, and the payee.
Subject = tuple[int, str, int]


def subject_of(sender: int, it: pb.Notice) -> Subject | None:
    """The payment that would let this member send the notice, if any would."""
    is_payer = it.payer == sender
    suits = {pb.NOTICE_KIND_RECALL: is_payer, pb.NOTICE_KIND_RECALL_REFUSAL: not is_payer}.get(it.kind, True)
    is_between_them = it.to != sender and it.payer in (sender, it.to)
    return (it.payer, it.payment_id, it.to if is_payer else sender) if suits and is_between_them else None


class LedgerWithNotices(LedgerWithReturns):
    """For payments that are retained."""

    def __init__(self) -> None:
        super().__init__()
        self.made_at: dict[Subject | None, int] = {}

    def apply(self, member: int, request: pb.Request) -> tuple[int, list[Movement]]:
        refusal, movements = super().apply(member, request)
        accounts = [moved.payee for moved in movements if moved.payer and moved.payee]
        accounts += [request.offer.transfer.to] if request.HasField("offer") and not refusal else []
        for account in accounts if request.payment_id else ():
            self.made_at[member, request.payment_id, self["account", account].owner] = self.height
        return refusal, movements

    def has_subject(self, sender: int, request: pb.Request) -> bool:
        """Whether the payment that a return or a notice is about has been made."""
        if request.HasField("notify"):
            return subject_of(sender, request.notify) in self.made_at
        return self.has_payment(request.return_payment)

    def notify(self, member: int, it: pb.Notice) -> None:
        require(subject_of(member, it) in self.made_at, "unknown_payment")
