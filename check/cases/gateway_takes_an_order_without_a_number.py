# Verdict: holds (found)
"""An order to issue money has a payment id and a `seq` of 0, so retiring its client would not withdraw it.

docs/payment-ids.md: it is `invalid` without a number. The gateway must say so before it looks at the approvals.
With --control it has a number, and must not be refused for the lack of one.
"""

import time

import grpc
from desk import Desk
from guards_kit import Line, op, pb
from known_kit import IS_CONTROL, new_id, verdict

desk = Desk(replicas=1, signed=True).open()
line = Line(desk, 0, desk.keys / "daily.key")
issue = op.Admin(issue=op.Issue(account=101, amount=5000, reference="in-1"))
request = op.Request(seq=int(IS_CONTROL), payment_id=new_id(), created_s=int(time.time()), admin=issue)
batch = pb.SubmitBatchRequest(approval=pb.Approval(expires_s=int(time.time()) + 600), **line.fields([request], 2**52))
try:
    said = str(line.call("Ledger/SubmitBatch", batch, pb.SubmitBatchResponse))
except grpc.RpcError as error:
    said = f"{error.code().name}: {error.details()}"
is_refused = said.startswith("INVALID_ARGUMENT") and "an order needs a number" in said
verdict(is_refused == IS_CONTROL and f"an order with `seq` {request.seq} is answered with {said}")
