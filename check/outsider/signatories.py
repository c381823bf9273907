"""The process of clients that only a ledger with signatures has.

They send what their keys, signatures or approvals do not entitle them to, and then something proper under the same
number. They also misdate payments, fund twice, send orders of several commands, and return payments of long ago.
"""

import asyncio
import os
from itertools import count

from .contract import OPERATOR, payer, pb, transfer
from .load import Plan, Worker
from .wire import Key

FIRST_KEY, EXPIRED_S = 500_000, -120


def work(plan: Plan, number: int) -> None:
    asyncio.run(Signatories(plan, number).run())


class Signatories(Worker):
    def begin(self) -> None:
        self.paid: list[tuple[Key, Key, pb.Request]] = []
        self.fundings = count(1)
        self.spawn(self.overstep_in_every_way())
        self.spawn(self.pace(self.misdate, 4))
        self.spawn(self.pace(self.fund_twice, 1))
        self.spawn(self.pace(self.order_several, 1))
        self.spawn(self.pace(self.return_an_old_payment, 5))

    async def overstep_in_every_way(self) -> None:
        full, operator = self.cast.keys[0], self.cast.operator
        bearer, reader, daily = Key.draw(full.member, FIRST_KEY), *(full.another(FIRST_KEY + n) for n in (1, 2))
        for addition in bearer.addition(), reader.addition(pb.ROLE_READ), daily.addition(pb.ROLE_DAILY):
            await self.command(addition)
        first, second = operator.known_signer().approvers
        flawed = {
            "a bearer key's payment": bearer,
            "a payment that its signing key did not sign": full._replace(signer=None),
            "a payment that another key signed": full.signing(private=daily.known_signer().private),
            "a payment that was signed for another cluster": full.signing(cluster=os.urandom(32)),
            "a payment whose signature has expired": full.signing(lifetime_s=EXPIRED_S),
            "a reading key's payment": reader,
            "a daily key's addition of a key": daily,
            "an issue with no approval": operator.signing(approvers=()),
            "an issue with one approval": operator.signing(approvers=(first,)),
            "an issue that one approver signed twice": operator.signing(approvers=(first, first)),
            "an issue with a false approval": operator.signing(approvers=(first, (second[0], first[1]))),
            "an issue that its sender approved": operator.signing(
                approvers=(first, (1, operator.known_signer().private))
            ),
            "an issue whose order has expired": operator.signing(order_lifetime_s=EXPIRED_S),
        }
        ways, turns = [key._replace(flaw=flaw) for flaw, key in flawed.items()], count()

        async def overstep() -> None:
            key = ways[next(turns) % len(ways)]
            [seq] = self.numbers(key, self.client, 1)
            wrong, right = (self.movement(key.member, seq, reference) for reference in ("flawed", "proper"))
            if key.id == daily.id:
                wrong.requests[0].admin.CopyFrom(daily.another(FIRST_KEY + 3).addition())
            await self.attempt(key, wrong, 2)
            await self.settle(operator if key.member == OPERATOR else daily, right)

        await self.pace(overstep, 8)

    def movement(self, member: int, seq: int, reference: str) -> pb.SubmitBatchRequest:
        """An issue of the operator's, or a transfer of a member's."""
        to = self.traffic.account()
        if member == OPERATOR:
            request = pb.Request(seq=seq, admin={"issue": pb.Issue(account=to, amount=1, reference=reference)})
        else:
            request = pb.Request(seq=seq, transfer=transfer(self.cast.account(member, seq), to, 1, reference))
        return pb.SubmitBatchRequest(client=self.client, requests=[request])

    async def misdate(self) -> None:
        """One attempt is dated near an end of what the ledger takes, and the next ones rightly."""
        key, payee = self.random.sample(self.cast.keys, 2)
        batch, n = self.batch_by_id(key, 1), self.random.getrandbits(8)
        [request] = batch.requests
        request.transfer.CopyFrom(transfer(self.cast.account(key.member, n), self.cast.account(payee.member, n), 10))
        await self.attempt(key.signing(postdating_s=self.random.choice([-50, -47, -43, 13, 17, 20])), batch, 2)
        await self.settle(key, batch)
        self.paid.append((key, payee, request))

    async def return_an_old_payment(self) -> None:
        """Its gateway has often lost its disk since the payment, which it must find in a history that it copied."""
        if not self.paid:
            return
        key, payee, paid = self.random.choice(self.paid)
        back, batch = transfer(paid.transfer.to, payer(paid.transfer), 4), self.batch_by_id(payee, 1)
        it = pb.Return(transfer=back, payer=key.member, payment_id=paid.payment_id, reason="FOCR")
        batch.requests[0].return_payment.CopyFrom(it)
        await self.settle(payee, batch)

    async def fund_twice(self) -> None:
        """Two orders issue money under one payment id, each from a client of its own."""
        [request] = self.batch_by_id(self.cast.keys[0], 1).requests
        request.admin.issue.CopyFrom(pb.Issue(account=self.traffic.account(), amount=7, reference="outsider-twice"))
        request.seq = next(self.fundings)
        for client in self.client + 1, self.client + 2:
            self.spawn(self.settle(self.cast.operator, pb.SubmitBatchRequest(client=client, requests=[request])))

    async def order_several(self) -> None:
        first, *later = self.numbers(self.cast.operator, self.client, 4)
        batch = self.movement(OPERATOR, first, "outsider-order")
        batch.requests.extend(pb.Request(seq=seq, admin=self.traffic.command()) for seq in later)
        await self.settle(self.cast.operator, batch)
