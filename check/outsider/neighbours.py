"""The process of clients with one habit each, who take the ledger to the bounds that its documents state.

A flooder sends far more than its share, beside a modest member who must not suffer for it. A hoarder lets more holds
expire at once than a block releases. And keys are tried at every replica, just after their revocation and 10 s later.
"""

import asyncio
from itertools import count
from time import monotonic

from .contract import pb, transfer
from .load import NO_FLOOD, PATIENCE_S, Plan, Worker, answers, final
from .record import Call
from .wire import Key

FLOOD_STREAMS, BATCHES_A_STREAM, SINGLE_BATCHES, BATCH_MAX = 4, 16, 8, 1_024
HOARD, REVOCATION_BOUND_S, KEYS_A_SECOND, FIRST_KEY = 800, 10, 3, 1_000_000
# One every 3 ms. A hold outlives its lifetime by about 0.4 s.
CHASERS = 200
# A fault can reorder a batch or two even where there is only one queue.
OVERTAKINGS_MIN = 3


def work(plan: Plan, number: int):
    asyncio.run(Neighbours(plan, number).run())


def overloaded(call: Call) -> bool:
    on_a_stream = isinstance(call.response, pb.BatchReply) and call.response.problem.code == pb.PROBLEM_CODE_OVERLOADED
    return on_a_stream or call.code == "RESOURCE_EXHAUSTED"


def fair(flood: list[Call], modest: list[Call]) -> bool:
    """Whether the flood was held back, and the modest member's batches passed it.

    This goes by places in the log, not by waits. A batch passes the flood if it comes before a part of it that was
    already on its way to the same replica when the modest member sent the batch before.
    """
    placed = [(call, answers(call)[0].height) for call in flood if answers(call)]
    answered = [call for call in modest if answers(call)]
    overtakings = sum(
        any(
            f.replica == call.replica and f.start < before.start and height > answers(call)[0].height
            for f, height in placed
        )
        for before, call in zip(answered, answered[1:], strict=False)
    )
    return overtakings >= OVERTAKINGS_MIN and any(map(overloaded, flood))


class Neighbours(Worker):
    def begin(self):
        self.key_numbers, self.modest_calls = count(FIRST_KEY), []
        self.spawn(self.flood_when_told())
        self.spawn(self.pay_modestly())
        self.spawn(self.hoard_now_and_then())
        self.spawn(self.pace(self.haunt, KEYS_A_SECOND))

    def payments(self, key, size):
        """Large sums among the member's own accounts, so that these outcomes too depend on the order."""
        accounts, draw = [self.cast.account(key.member, n) for n in range(3)], self.random.randrange
        requests = [
            pb.Request(seq=seq, transfer=transfer(accounts[seq % 3], accounts[(seq + 1) % 3], draw(3_000)))
            for seq in self.numbers(key, self.client, size)
        ]
        return pb.SubmitBatchRequest(client=self.client, requests=requests)

    async def rest_until(self, moment) -> bool:
        """False if the load ends first."""
        while (left := moment - monotonic()) > 0 and not self.plan.stop.is_set():
            await asyncio.sleep(min(left, 0.2))
        return not self.plan.stop.is_set()

    async def flood_when_told(self):
        signals = self.plan.signals
        while await self.rest_until(monotonic() + 0.05):
            if signals.flood.value != NO_FLOOD:
                start, calls, self.modest_calls = monotonic(), [], []
                sizes = [BATCHES_A_STREAM] * FLOOD_STREAMS + [1] * SINGLE_BATCHES
                groups = [[self.payments(self.cast.flooder, BATCH_MAX) for _ in range(size)] for size in sizes]
                await asyncio.gather(*(self.flood(signals.flood.value, group, calls) for group in groups))
                if fair(calls, self.modest_calls):
                    signals.fair.value = start
                signals.flood.value = NO_FLOOD

    async def flood(self, replica, batches, calls):
        """Insists on one replica for as long as that only calls it overloaded, and then settles the rest anywhere.

        It never leaves because a reply is slow (rule 4 of `Submit`). An abandoned batch is still executed, so with a
        timeout below the wait in its own queue, it would fill its share with repeats and never hear an answer.
        """
        key, strays = self.cast.flooder, []
        while batches:
            if len(batches) == 1:
                told = [await self.wire.call("SubmitBatch", replica, key, batches[0], PATIENCE_S)]
            else:
                told = await self.wire.stream(replica, key, batches, PATIENCE_S)
            calls += told
            unsettled = [(batch, call) for batch, call in zip(batches, told, strict=True) if not final(answers(call))]
            batches = [batch for batch, call in unsettled if overloaded(call)]
            failed = [batch for batch, call in unsettled if not overloaded(call)]
            strays += [self.spawn(self.settle(key, batch, PATIENCE_S)) for batch in failed]
            if not await self.rest_until(monotonic() + 0.5):
                strays += [self.spawn(self.settle(key, batch, PATIENCE_S)) for batch in batches]
                break
        await asyncio.gather(*strays)

    async def pay_modestly(self):
        """One small batch at a time, at the flooded replica if there is one."""
        key = self.cast.modest
        batch = self.payments(key, 4)
        while await self.rest_until(monotonic() + 0.03):
            flooded = self.plan.signals.flood.value
            call = await self.wire.call(
                "SubmitBatch", self.anywhere() if flooded == NO_FLOOD else flooded, key, batch, 3
            )
            self.modest_calls.append(call)
            if final(answers(call)):
                batch = self.payments(key, 4)

    async def hoard_now_and_then(self):
        while await self.rest_until(monotonic() + 4):
            await self.hoard()

    async def hoard(self):
        """Equal holds that all expire in one block, chased by confirmations, payments and reads until they have."""
        key, replica = self.cast.hoarder, self.anywhere()
        source = self.cast.account(key.member, 0)
        payment, numbers = transfer(source, source + 1, 1), self.numbers(key, self.client, HOARD)
        holds = [pb.Request(seq=seq, hold=pb.Hold(id=seq, transfer=payment, lifetime_ms=1)) for seq in numbers]
        self.spawn(self.settle_from(replica, key, holds))
        for seq in self.numbers(key, self.client, CHASERS):
            confirm = pb.Request(seq=seq, confirm=pb.Confirm(id=self.random.choice(numbers), transfer=payment))
            self.spawn(self.settle_from(replica, key, [confirm if seq % 2 else pb.Request(seq=seq, transfer=payment)]))
            await asyncio.sleep(0.003)

    async def settle_from(self, replica, key, requests):
        batch = pb.SubmitBatchRequest(client=self.client, requests=requests)
        told = answers(await self.wire.call("SubmitBatch", replica, key, batch, 3))
        read = pb.GetAccountRequest(account=self.cast.account(key.member, 0), token=self.plan.founded)
        await self.wire.call("GetAccount", replica, key, read, 3)
        if not final(told):
            await self.settle(key, batch)

    async def haunt(self):
        """A replica that is cut off between this key's addition and its revocation goes on believing in it."""
        key = Key.draw(self.random.choice(self.cast.keys).member, next(self.key_numbers))
        added = await self.command(key.addition())
        if not added or not await self.rest_until(monotonic() + 2):
            return
        sent = monotonic()
        await self.command(pb.Admin(revoke_key=pb.RevokeKey(member=key.member, key=key.id)))
        acknowledged = monotonic()
        await self.read_everywhere(key, added[0].height)
        if await self.rest_until(acknowledged + REVOCATION_BOUND_S):
            await self.read_everywhere(key, added[0].height)
            self.plan.signals.haunted.value = max(self.plan.signals.haunted.value, sent)

    async def read_everywhere(self, key, height):
        """Asks each replica for something that it can answer alone."""
        account, cursor = self.cast.account(key.member, 0), pb.Cursor(height=height)
        reads = [
            ("GetAccount", pb.GetAccountRequest(account=account, token=height)),
            ("GetBalanceProof", pb.GetBalanceProofRequest(account=account, token=height)),
            ("GetStatement", pb.GetStatementRequest(account=account, token=height, limit=1)),
            ("GetRequest", pb.GetRequestRequest(client=self.cast.base + 1, seq=0, token=height)),
            ("GetHeader", pb.GetHeaderRequest(height=height)),
            ("ReadFeed", pb.FeedRequest(cursor=cursor)),
            ("Feed", None),
        ]

        async def read(replica):
            method, request = self.random.choice(reads)
            if method == "Feed":
                await self.wire.follow(replica, key, cursor, 0.5)
            else:
                await self.wire.call(method, replica, key, request, 0.5)

        await asyncio.gather(*map(read, self.wire.addresses))
