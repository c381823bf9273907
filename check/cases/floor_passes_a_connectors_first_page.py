# Verdict: holds (old-payments)
"""A hub asks its connector for all messages, with no cursor. The floor rises while their first page is read.

Promised (connector.md): with no cursor the messages begin with the earliest that is retained. Only a cursor is too old.
"""

from connector_kit import Connector
from old_payments_kit import Scheme
from operator_kit import verdict

desk = Scheme(replicas=1).open()
desk.pay_singly(5)
connector = Connector(desk, 2)


def read() -> tuple[int, str]:
    with connector.open("follow=false") as answer:
        return answer.status, answer.read().decode()


status, body = desk.while_floor_passes(read)
print(body[:2000])
verdict(status != 200 and f"a reader with no cursor gets {status}")
