"""The flaws of one request for which a gateway would turn its whole batch away."""

import re
import uuid

from google.protobuf.message import Message

from . import model
from .encoding import BAD_REASON, REASON, operation_bytes
from .errors import KestrelError
from .v1.operation_pb2 import Request

TEXT_BYTES_MAX, LINKED_TRANSFERS_MAX = 64, 16
DETAILS_BYTES_MAX = 2048
NIL_ID = str(uuid.UUID(int=0))


def flaw_in(request: Request) -> str | None:
    """What is wrong with a request that has no number or id yet."""
    if len(request.linked.transfers) > LINKED_TRANSFERS_MAX:
        return f"a link holds at most {LINKED_TRANSFERS_MAX} transfers"
    if len(request.details) > DETAILS_BYTES_MAX:
        return f"a payment's details hold at most {DETAILS_BYTES_MAX} bytes"
    try:
        if request.HasField("currency"):
            model.operation(request)
        if request.HasField("admin") or request.HasField("notify"):
            operation_bytes(request, [])
    except KestrelError as error:
        return str(error)
    return _flaw_in_texts(request)


def _flaw_in_texts(message: Message) -> str | None:
    for field, value in message.ListFields():
        match field.name:
            case "reference" | "name" if len(value.encode()) > TEXT_BYTES_MAX:
                return f"a reference or a name holds at most {TEXT_BYTES_MAX} bytes"
            case "currency" if not re.fullmatch("[A-Z]{3}", value):
                return "a currency is three capital letters, such as EUR"
            case "return_payment" if not re.fullmatch(REASON, value.reason):
                return BAD_REASON
            case "payment_id" if value == NIL_ID:
                return "a payment id is a UUID that is not all zeros"
            case _ if field.message_type:
                parts = [value] if isinstance(value, Message) else value
                if flaw := next(filter(None, map(_flaw_in_texts, parts)), None):
                    return flaw
    return None
