"""When a read that may reach into the archive has its answer.

A voter knows nothing of the archive, and nor does every observer. So a `too_old`, or an answer that
stops short, counts only from an observer that has the archive, or once all have given one.
"""

import uuid
from dataclasses import dataclass, field
from typing import Any

import grpc
from google.protobuf.message import Message

from .grace import Grace
from .v1 import ledger_pb2, operation_pb2

METHODS = {
    "Ledger/FindPayments",
    "Ledger/GetDayStatement",
    "Ledger/GetReceipt",
    "Ledger/GetStatement",
    "Operator/GetTrialBalance",
}
# The metadata with which an observer says that it takes the archive into account.
HEADER = "kestrel-serves-archive"
# The pause before the observers are asked again.
PAUSE_S = 0.25
OBSTACLE = (
    "the voters no longer retain that history, and an observer that may have it in the archive "
    "has not answered. Ask again later, or name a later start"
)


def stops_short(request: Any, response: Any) -> bool:
    """Whether older history may add to this response.

    All else about a payment follows it, so a search by id that has found it needs no more.
    """
    if not getattr(response, "truncated_before", 0):
        return False
    if not isinstance(response, ledger_pb2.FindPaymentsResponse) or not request.payment_id:
        return True
    if any(it.event.kind == operation_pb2.EVENT_KIND_OFFERED for it in response.events):
        return False
    id, ends = str(uuid.UUID(request.payment_id)), {(it.height, it.index) for it in response.events}
    for entry in response.entries:
        # A return or a notice may have its payment's id, and so may a payment that is passed on.
        sent = entry.sent.request
        if request.HasField("payer") and sent.payment_id == id and _about(sent) != id:
            return False
        # The credit at an event is an acceptance, which follows its offer.
        is_paid = any(it.payment_id == id != it.returns.payment_id for it in entry.received)
        if is_paid and (entry.height, entry.index) not in ends:
            return False
    return True


def _about(sent: operation_pb2.Request) -> str:
    """The id of the payment that a return or a notice names."""
    return sent.return_payment.payment_id or sent.notify.payment_id


@dataclass
class Search:
    """What the observers have said to one such read."""

    request: Message
    observers: int
    # Those whose answers have stopped short.
    asked: set[int] = field(default_factory=set)
    # Whether the last to answer has the archive, or all have answered.
    is_final: bool = False
    # Once no voter is left to ask instead.
    grace: Grace | None = None

    def passes_over(self, id: int, ended: "grpc._CallFuture[Any]", problem: str | None) -> bool:
        """Whether this observer's answer stops short only because it has no archive."""
        is_answer = ended.code() == grpc.StatusCode.OK
        if not (stops_short(self.request, ended.result()) if is_answer else problem == "too_old"):
            return False
        metadata = [*(ended.initial_metadata() or ()), *(ended.trailing_metadata() or ())]
        has_archive = any(key == HEADER for key, _ in metadata)
        self.asked.add(id)
        self.is_final = has_archive or len(self.asked) >= self.observers
        return not self.is_final
