"""The rules of the `Submit` stream, one at a time, against scripted replicas in virtual time."""

from collections.abc import Sequence
from typing import Any

import pytest

from kestrel import Invalid, Unknown, errors
from kestrel.outbox import Batch, Outbox
from kestrel.route import Action, Replica, Route, Stream
from kestrel.v1 import problem_pb2
from kestrel.v1.ledger_pb2 import BatchReply, Gateway, Retry, SubmitResponse
from kestrel.v1.operation_pb2 import Answer, Linked, Request, Transfer

OVERLOADED = problem_pb2.Problem(code=problem_pb2.PROBLEM_CODE_OVERLOADED)


class Network:
    """Replicas that answer pings, and send keep-alives while they owe a batch, unless `paused`."""

    def __init__(self, round_trips_ms: list[int], latencies_ms: Sequence[int] = (0,) * 5) -> None:
        self.now_ms, self.route = 0, Route(0.0, len(round_trips_ms), spread=0.5)
        self.round_trips_ms, self.latencies_ms = round_trips_ms, latencies_ms
        self.paused, self.dials = set[int](), list[tuple[int, int]]()
        self.starved = set[int]()
        self.run(2000)
        self.say(self.gateway(), gateways=self.listing())
        self.run(3000)
        self.dials.clear()

    def gateway(self) -> int:
        assert self.route.gateway
        return self.route.gateway.id

    def open(self) -> set[int]:
        return {replica.id for replica in self.route.replicas if replica.stream is Stream.OPEN}

    def listing(self, without: int | None = None) -> list[Gateway]:
        ids = (id for id in range(len(self.round_trips_ms)) if id != without)
        return [Gateway(replica=id, latency_us=1000 * self.latencies_ms[id]) for id in ids]

    def say(self, id: int, **fields: Any) -> None:
        response = SubmitResponse(credit=1, reconnect_spread_ms=1000, **fields)
        response.is_slow = id in self.starved
        self.route.heard(self.now_ms / 1e3, self.route.replicas[id], response)

    def run(self, time_ms: int) -> None:
        for _ in range(time_ms):
            self.now_ms += 1
            now = self.now_ms / 1e3
            for replica in (it for it in self.route.replicas if it.id not in self.paused):
                round_trip = self.round_trips_ms[replica.id] / 1e3 - 1e-9
                if replica.stream is Stream.OPENING:
                    self.route.opened(now, replica)
                elif replica.pinged_at is not None and replica.pinged_at + round_trip <= now:
                    self.say(replica.id, pong=0)
                elif replica.batches_owed and replica.quiet_since + 0.05 <= now:
                    self.say(replica.id)
            actions = self.route.poll(now)
            self.dials += [(it.id, self.now_ms) for it, act in actions if act is Action.DIAL]

    def pause_gateway(self) -> int:
        """Pauses it while it owes a batch. Returns the milliseconds until it is left."""
        gateway, since_ms = self.route.replicas[self.gateway()], self.now_ms
        gateway.sent(self.now_ms / 1e3, 1)
        self.paused.add(gateway.id)
        while self.route.gateway is gateway:
            self.run(1)
        return self.now_ms - since_ms


def test_the_gateway_is_the_replica_of_least_total_latency_and_one_spare_is_kept() -> None:
    network = Network([2, 10, 20, 30, 40], latencies_ms=[90, 70, 50, 60, 60])
    assert (network.gateway(), network.open()) == (2, {1, 2})


def test_a_gateway_that_two_others_beat_only_slightly_keeps_one_spare() -> None:
    network = Network([2, 2, 2, 2], latencies_ms=[10, 20, 20, 20])
    network.latencies_ms = [10, 9, 9, 20]
    network.say(0, gateways=network.listing())
    network.run(3000)
    assert (network.gateway(), network.open()) == (0, {0, 1})


def test_a_gateway_that_still_speaks_is_left_once_it_is_unlisted_and_a_batch_is_late() -> None:
    network = Network([2, 20, 40])
    network.route.sent(network.now_ms / 1e3, 1, 100)
    network.route.oldest_sent_at = network.now_ms / 1e3
    network.say(1, gateways=network.listing(without=0))
    network.run(90)
    assert network.gateway() == 0
    for time_ms in 20, 5000:
        network.run(time_ms)
        assert (network.gateway(), network.route.replicas[0].batches_owed) == (1, 0)


def test_a_gateway_that_keeps_falling_silent_is_avoided_for_longer() -> None:
    network = Network([2, 20, 40])
    for away_s in 1, 8, 60:
        network.pause_gateway()
        network.paused.clear()
        network.run(1000 * away_s - 50)
        assert network.gateway() == 1
        network.run(100)
        assert network.gateway() == 0


def test_the_clients_of_a_crowd_scatter_over_the_spares_that_are_nearly_as_good() -> None:
    for draws, spare in ((0.9, 0.1, 0.2, 0), 1), ((0.9, 0.2, 0.1, 0), 2):
        network = Network([2, 20, 40, 90])
        for replica, draw in zip(network.route.replicas, draws, strict=True):
            replica.draw = draw
        crowded = SubmitResponse(credit=1, reconnect_spread_ms=4000)
        network.route.heard(network.now_ms / 1e3, network.route.replicas[1], crowded)
        network.run(3000)
        assert (network.gateway(), network.open()) == (0, {0, spare})


def test_only_a_busy_client_pads_pings_to_its_spare() -> None:
    for size_bytes, paddings_kib in (6000, [12, 24, 48, 64]), (300, []):
        network, sent = Network([2, 60]), list[int]()
        for _ in range(800):
            warming = network.route.sent(network.now_ms / 1e3, 1, size_bytes)
            sent += [warming[1] >> 10] if warming else []
            network.run(1)
        assert sent == paddings_kib


def test_a_gateway_that_is_only_slow_is_never_left() -> None:
    network = Network([2, 10, 20])
    network.route.replicas[0].sent(network.now_ms / 1e3, 1)
    network.run(30_000)
    assert (network.gateway(), network.dials) == (0, [])


def test_a_starved_gateway_is_left_with_its_batches_until_it_says_that_it_is_well() -> None:
    network = Network([2, 10, 20])
    network.route.replicas[0].sent(network.now_ms / 1e3, 1)
    network.starved, network.round_trips_ms = {0}, [90, 10, 20]
    network.run(51)
    assert (network.gateway(), network.route.replicas[0].batches_owed) == (1, 0)
    network.run(30_000)
    assert (network.gateway(), network.open()) == (1, {0, 1, 2})
    network.starved, network.round_trips_ms = set(), [2, 10, 20]
    network.run(2100)
    assert (network.gateway(), network.open()) == (0, {0, 1})


def test_a_starved_gateway_keeps_its_batches_if_there_is_no_other() -> None:
    network = Network([2])
    network.route.replicas[0].sent(network.now_ms / 1e3, 1)
    network.starved = {0}
    network.run(3000)
    assert (network.gateway(), network.route.replicas[0].batches_owed) == (0, 1)


def test_a_spares_outdated_latencies_last_only_until_the_gateway_speaks_again() -> None:
    network = Network([2, 10, 20], latencies_ms=[50, 50, 50])
    told = [Gateway(replica=id, latency_us=1000 * ms) for id, ms in enumerate([90, 90, 10])]
    network.say(0, gateways=told)
    network.say(1, gateways=network.listing())
    network.run(500)
    assert network.gateway() == 0
    network.say(0)
    network.run(1000)
    assert network.gateway() == 2


def test_a_gateway_that_does_not_serve_is_left_at_once_and_trusted_again_after_a_second() -> None:
    network = Network([2, 10, 20])
    network.say(0, not_serving=True)
    network.run(1)
    network.say(0)
    network.run(990)
    assert network.gateway() == 1
    network.run(20)
    assert network.gateway() == 0


def test_a_replica_that_dies_unheard_while_it_does_not_serve_is_dialled_again() -> None:
    network = Network([2])
    network.say(0, not_serving=True)
    network.paused.add(0)
    network.run(2000 + 5000 + 100)
    assert network.dials


def test_a_silent_gateway_is_left_after_the_timeout_and_sooner_on_the_others_word() -> None:
    assert Network([2, 10, 20]).pause_gateway() == pytest.approx(2 + 170 + 20, abs=2)
    network = Network([2, 10, 20])
    network.say(1, gateways=network.listing(without=0))
    assert network.pause_gateway() == pytest.approx(2 + 75, abs=2)


def test_batches_are_abandoned_only_when_they_can_go_elsewhere() -> None:
    for round_trips_ms, owed in ([2, 10], 0), ([2], 1):
        network = Network(round_trips_ms)
        network.pause_gateway()
        network.run(4000)
        assert (network.route.replicas[0].batches_owed, 0 in network.open()) == (owed, True)


def test_a_gateway_that_was_left_for_silence_is_used_again_a_second_after_it_speaks() -> None:
    network = Network([2, 10, 20])
    network.pause_gateway()
    network.run(3000)
    network.paused.clear()
    network.run(990)
    assert network.gateway() == 1
    network.run(20)
    assert network.gateway() == 0


def test_a_false_alarm_doubles_the_timeout_for_a_while() -> None:
    for rest_ms, timeout_ms in (0, 2 * 300), (2000, 300), (8000, 170):
        network = Network([2, 10, 20])
        network.run(2 + 300 - network.pause_gateway())
        network.paused.clear()
        network.say(0, pong=0)
        network.run(rest_ms)
        round_trip_ms = network.round_trips_ms[network.gateway()]
        assert network.pause_gateway() == pytest.approx(round_trip_ms + timeout_ms + 20, abs=4)


def test_departures_have_a_budget() -> None:
    network, since_ms, left_at_ms = Network([2, 4, 6, 8, 10]), 5000, []
    for _ in range(4):
        network.pause_gateway()
        left_at_ms.append(network.now_ms - since_ms)
        network.run(20)
    assert left_at_ms[2] < 700 and left_at_ms[3] >= left_at_ms[0] + 2000


def test_a_new_spare_is_dialled_within_the_spread_but_at_once_by_a_stranded_client() -> None:
    for broken, dials in ([0], [(2, 500)]), ([0, 1], [(2, 1), (3, 1), (4, 1)]):
        network = Network([2, 10, 20, 30, 40])
        for id in broken:
            network.paused.add(id)
            network.route.replicas[id].close(network.now_ms / 1e3, "unreachable")
        network.run(900)
        assert [(id, at - 5000) for id, at in network.dials if id not in broken] == dials


def add(outbox: Outbox, *seqs: int) -> Batch:
    return outbox.add(7, [Request(seq=seq) for seq in seqs])


def sent(outbox: Outbox, now: float, gateway: Replica) -> list[list[int]]:
    message = outbox.next_message(now, gateway)
    return [[it.seq for it in batch.requests] for batch in message.batches] if message else []


def test_it_keeps_to_its_credit_and_a_link_counts_as_its_transfers() -> None:
    outbox, gateway = Outbox(), Replica(0, credit=4)
    link = outbox.add(7, [Request(seq=1, linked=Linked(transfers=[Transfer()] * 3))])
    add(outbox, 2, 3), add(outbox, 4)
    assert (sent(outbox, 0, gateway), sent(outbox, 0, gateway)) == ([[1], [2, 3]], [])
    outbox.on_reply(1, gateway, BatchReply(id=link.id, answers=[Answer()]))
    assert link.is_done.is_set() and sent(outbox, 1, gateway) == [[4]]


@pytest.mark.parametrize("is_recalled", [False, True])
def test_a_batch_that_was_given_up_holds_its_credit_until_its_reply_or_the_end_of_its_stream(
    is_recalled: bool,
) -> None:
    outbox, gateway, other = Outbox(), Replica(0, credit=1), Replica(1, credit=1)
    late, unsent = add(outbox, 1), add(outbox, 2)
    assert sent(outbox, 0, gateway) == [[1]]
    for batch in late, unsent:
        outbox.fail(batch, Unknown("too late"))
    add(outbox, 3)
    assert (sent(outbox, 1, gateway), sent(outbox, 1, other)) == ([], [[3]])
    outbox.recall(other)
    assert sent(outbox, 1, gateway) == []
    if is_recalled:
        outbox.recall(gateway)
    else:
        outbox.on_reply(1, gateway, BatchReply(id=late.id, answers=[Answer()]))
    assert sent(outbox, 1, gateway) == [[3]] and isinstance(late.ends[0], Unknown)


def test_a_batch_that_its_reply_fails_frees_its_credit() -> None:
    outbox, gateway = Outbox(), Replica(0, credit=1)
    malformed, _ = add(outbox, 1), add(outbox, 2)
    assert sent(outbox, 0, gateway) == [[1]]
    invalid = problem_pb2.Problem(code=problem_pb2.PROBLEM_CODE_INVALID)
    outbox.on_reply(0, gateway, BatchReply(id=malformed.id, problem=invalid))
    assert sent(outbox, 0, gateway) == [[2]]


def test_only_a_small_message_waits_out_the_interval_of_an_overload() -> None:
    outbox, gateway = Outbox(), Replica(0, credit=1000, send_interval_s=0.5)
    outbox.add(7, [Request(seq=1)])
    assert outbox.next_message(0.0, gateway)
    outbox.add(7, [Request(seq=seq) for seq in range(2, 257)])
    assert not outbox.next_message(0.04, gateway)
    outbox.add(7, [Request(seq=257)])
    assert outbox.next_message(0.04, gateway)


def test_what_comes_up_in_a_send_interval_leaves_in_one_message() -> None:
    outbox, gateway = Outbox(), Replica(0, credit=100, send_interval_s=0.02)
    add(outbox, 1)
    assert sent(outbox, 0, gateway) == [[1]]
    add(outbox, 2), add(outbox, 3)
    assert (sent(outbox, 0.019, gateway), sent(outbox, 0.02, gateway)) == ([], [[2], [3]])


def test_a_refusal_makes_no_room_and_its_retry_goes_first() -> None:
    outbox, gateway = Outbox(), Replica(0, credit=2)
    refused, _ = add(outbox, 1, 2), add(outbox, 3)
    assert sent(outbox, 0, gateway) == [[1, 2]]
    reply = BatchReply(id=refused.id, problem=OVERLOADED, retry=Retry(after_ms=60))
    outbox.on_reply(0, gateway, reply)
    assert sent(outbox, 0.059, gateway) == []
    gateway.credit = 3
    assert sent(outbox, 0.06, gateway) == [[1, 2], [3]]


def test_only_what_a_retry_names_is_sent_again() -> None:
    outbox, first, second = Outbox(), Replica(0, credit=9), Replica(1, credit=9)
    batch = add(outbox, 1, 2, 3)
    assert sent(outbox, 0, first) == [[1, 2, 3]]
    outbox.recall(first)
    assert sent(outbox, 0, second) == [[1, 2, 3]]
    assert sent(outbox, 0, second) == []
    answers = [Answer(height=height) for height in (5, 0, 5)]
    partial = BatchReply(id=batch.id, answers=answers, retry=Retry(requests=[1]))
    outbox.on_reply(0, second, partial)
    assert sent(outbox, 0, second) == [[2]]
    outbox.on_reply(0, second, BatchReply(id=batch.id, answers=[Answer(height=6)]))
    assert batch.ends == {0: Answer(height=5), 1: Answer(height=6), 2: Answer(height=5)}


def end_of(outbox: Outbox, request: Request, fails_over: bool, **reply: Any) -> object:
    first, second, batch = Replica(0, credit=9), Replica(1, credit=9), outbox.add(0, [request])
    if fails_over:
        outbox.next_message(0, first)
        outbox.recall(first)
    outbox.next_message(0, second)
    outbox.on_reply(0, second, BatchReply(id=batch.id, **reply))
    return batch.ends[0]


def test_an_answer_is_never_refused_for_want_of_an_offer() -> None:
    accept = Request(accept={"payer": 1, "payment_id": "a"})
    # The second is how a gateway of release 0.3.0 says it.
    for verdict, retry in ("VERDICT_HISTORY_MISSING", {"after_ms": 1}), ("VERDICT_REFUSED", None):
        no_offer = Answer(verdict=verdict, refusal="REFUSAL_UNKNOWN_OFFER")
        assert isinstance(end_of(Outbox(), accept, False, answers=[no_offer], retry=retry), Unknown)
    assert end_of(Outbox(), accept, True, answers=[Answer(height=6)]) == Answer(height=6)


def test_a_retry_that_is_turned_away_for_good_leaves_the_outcome_unknown() -> None:
    invalid, denied = {"code": "PROBLEM_CODE_INVALID"}, Answer(verdict="VERDICT_NOT_PERMITTED")
    assert isinstance(end_of(Outbox(), Request(seq=1), True, problem=invalid), Unknown)
    assert isinstance(end_of(Outbox(), Request(seq=1), True, answers=[denied]), Unknown)
    assert end_of(Outbox(), Request(seq=1), False, answers=[denied]) == denied


def test_a_problem_without_a_retry_ends_only_its_own_batch() -> None:
    outbox, gateway = Outbox(), Replica(0, credit=9)
    sound, malformed = add(outbox, 1), add(outbox, 2)
    sent(outbox, 0, gateway)
    invalid = problem_pb2.Problem(code=problem_pb2.PROBLEM_CODE_INVALID)
    outbox.on_reply(0, gateway, BatchReply(id=malformed.id, problem=invalid))
    assert isinstance(malformed.ends[0], Invalid) and not sound.is_done.is_set()
    outbox.on_reply(0, gateway, BatchReply(id=sound.id, answers=[Answer(height=5)]))
    assert sound.is_done.is_set() and sound.ends == {0: Answer(height=5)}


def test_calls_that_share_a_message_keep_their_client_numbers_and_their_answers() -> None:
    outbox, gateway = Outbox(), Replica(0, credit=9)
    calls = {client: outbox.add(client, [Request(seq=1)]) for client in (1, 2)}
    message = outbox.next_message(0, gateway)
    assert message and [batch.client for batch in message.batches] == [1, 2]
    for batch in reversed(message.batches):
        outbox.on_reply(0, gateway, BatchReply(id=batch.id, answers=[Answer(height=batch.client)]))
    assert all(call.ends == {0: Answer(height=client)} for client, call in calls.items())


def test_more_replicas_are_kept_only_while_reads_need_them() -> None:
    network = Network([60, 2, 40, 120])
    for needed, kept in [(3, {0, 1, 2}), (4, {0, 1, 2, 3}), (9, {0, 1, 2, 3})]:
        network.route.keep(network.now_ms / 1e3, needed)
        network.run(9000)
        assert (network.open(), network.gateway()) == (kept, 1)
    network.run(1010)
    assert network.open() == {1, 2}


def test_a_repeat_finds_the_one_replica_that_has_the_history() -> None:
    """An attempt takes 400 ms, and a new spare is dialled within 500 ms: two attempts for each."""
    network, asked = Network([10, 20, 30, 40, 50]), list[int]()
    while network.gateway() != 4:
        assert len(asked) < 2 * 4, asked
        asked.append(network.gateway())
        network.route.replicas[asked[-1]].sent(network.now_ms / 1e3, 1)
        network.run(300)
        network.say(asked[-1], replies=[BatchReply(retry=Retry(elsewhere=True))])
        network.run(100)
    network.run(1000)
    assert network.gateway() == 0


def test_a_stall_of_the_clients_own_process_closes_no_gateway() -> None:
    network = Network([2, 10, 20])
    network.route.replicas[0].sent(network.now_ms / 1e3, 1)
    network.now_ms += 6000
    assert Action.HANG_UP not in [action for _, action in network.route.poll(network.now_ms / 1e3)]
    network.run(1000)
    assert (network.gateway(), network.dials) == (0, [])


@pytest.mark.parametrize(
    ("named", "present", "error"),
    [(None, 1, errors.Unknown), (None, 9, errors.Forked), (5, 9, errors.Recovered)],
)
def test_a_batch_never_leaves_the_timeline_of_its_first_send(
    named: int | None, present: int, error: type[Exception]
) -> None:
    outbox, gateway = Outbox(ended_timelines=[9]), Replica(0, credit=9)
    batch = outbox.add(7, [Request(seq=1)], named)
    for timeline in 5, present:
        message = outbox.next_message(0, gateway, timeline)
        assert message and message.batches[0].timeline == 5
        outbox.recall(gateway)
    reply = BatchReply(id=batch.id, problem={"code": "PROBLEM_CODE_INVALID"})
    outbox.on_reply(0, gateway, reply, present)
    assert type(batch.ends[0]) is error
