"""Which replica to send to, and which streams to keep. No IO: time is passed in, in seconds.

These are the options for choosing a gateway, keeping a spare and noticing silence, from the comment
on `Submit` in ledger.proto.
"""

import math
import random
from collections import deque
from dataclasses import dataclass, field
from enum import Enum, auto

from .line import Line
from .v1.ledger_pb2 import SubmitResponse
from .warmth import FIRST_FLIGHT_BYTES, Warmth

SAMPLES, SURVEY_PAUSE_S, PING_INTERVAL_S = 5, 0.1, 20.0
# A replica that was too far to keep is measured again after this long, or up to twice as long.
SURVEY_INTERVAL_S = 600.0
BETTER_BY_S = 0.0015
# The gateway and a spare. More are kept for a while after a read last needed them.
KEPT, KEPT_FOR_READS_S = 2, 10.0
MISSED_KEEP_ALIVE_S = 0.075
TIMEOUT_MIN_S, TIMEOUT_MAX_S, HALF_LIFE_S = 0.17, 4.0, 2.0
DEPARTURES_IN_A_ROW, DEPARTURE_INTERVAL_S = 3, 2.0
# If it was this process that stalled, the keep-alives are in its socket and are read meanwhile.
SECOND_LOOK_S = 0.02
# A probation grows by the factor if a replica falls silent again so soon after its last.
PROBATION_S, RELAPSE_FACTOR, RELAPSE_WITHIN_S, PROBATION_MAX_S = 1.0, 8, 10.0, 60.0
# A replica may have come to say that it is slow, so it is pinged before its probation ends.
EXAM_AHEAD_S = 0.25
# A batch is late once it has taken this much more than the network explains.
LATE_S = 0.1
# A batch that has taken this long waits in a queue, to which a repeat would only add.
QUEUED_S = 0.6
# A padded ping and its pong may take this much longer.
PADDING_S = 1.0
# So wide a `reconnect_spread_ms` shows a crowd, whose spares may be this much worse than the best.
CROWD_SPREAD_S, DETOUR_MAX_S = 3.2, 0.05
REDIAL_MIN_S, REDIAL_MAX_S = 0.05, 2.0
HANG_UP_MIN_S, HANG_UP_MAX_S = 5.0, 30.0

CONNECTING, SILENT = "still connecting", "silent"
NOT_SERVING = "catching up, stopping, closed to members, or cut off from a majority"


class Action(Enum):
    """What to do with the stream to one replica."""

    DIAL = auto()
    PING = auto()
    # Cancel it, which abandons its batches. Open another on the same connection, and ping that.
    REOPEN = auto()
    HANG_UP = auto()


class Stream(Enum):
    CLOSED = auto()
    OPENING = auto()
    OPEN = auto()


@dataclass
class Replica:
    """What the client knows of one replica."""

    id: int
    # Random in 0..1. It is its place among the spares that a crowd scatters over.
    draw: float = field(default_factory=random.SystemRandom().random)
    stream: Stream = Stream.CLOSED
    # None while it is usable, or is unused only for being far.
    trouble: str | None = CONNECTING
    # When it was last heard, began to owe something, was dialled or was closed.
    quiet_since: float = -math.inf
    second_look_at: float | None = None
    batches_owed: int = 0
    # The silence that the size of their messages explains: see line.py.
    allowance_s: float = 0.0
    pinged_at: float | None = None
    # Whether that ping is padded, or follows what may be lost, and so measures no round trip.
    is_probing: bool = False
    measured_at: float = -math.inf
    round_trips: deque[float] = field(default_factory=lambda: deque(maxlen=SAMPLES))
    # What the newest `gateways` said of it.
    latency_s: float = 0.0
    is_listed: bool = True
    # Its own last word on the latencies, by id. It sends that only when it has changed.
    told_latencies_s: dict[int, float] = field(default_factory=dict)
    # What it counts as costing, if it is one of the spares that a crowd scatters over.
    scattered_cost_s: float | None = None
    # Whether it last said that it is starved of CPU time, or behind.
    is_slow: bool = False
    # It held a queue when the client last moved on. Unless it fails, it is left to answer that.
    keeps_backlog: bool = False
    credit: int = 1
    send_interval_s: float = 0.0
    # Whether it can read a payment's details. None until its pong on this connection has said.
    takes_details: bool | None = None
    # Likewise for an offer's deadline.
    takes_deadlines: bool | None = None
    # Others are preferred until then. Infinite from when it fails in use until it serves again.
    probation_until: float = -math.inf
    probation_since: float = -math.inf
    # When it was last given up for silence alone, and the probation that this earned it.
    lapsed_at: float = -math.inf
    earned_s: float = 0.0
    redial_pause_s: float = 0.0
    hang_up_after_s: float = HANG_UP_MIN_S
    # The reads that wait for it although it may seem silent. Hanging up would end them.
    reads_in_grace: int = 0

    def round_trip(self) -> float:
        return min(self.round_trips, default=0.0)

    def true_cost(self) -> float:
        return self.round_trip() + self.latency_s

    def cost(self) -> float:
        return self.true_cost() if self.scattered_cost_s is None else self.scattered_cost_s

    def is_sound(self, now: float) -> bool:
        return self.is_usable() and not self.is_slow and self.probation_until <= now

    def is_usable(self) -> bool:
        return self.stream is Stream.OPEN and not self.trouble

    def begin_probation(self, now: float) -> None:
        """Others are preferred for a while."""
        self.probation_since = now
        self.probation_until = max(now + PROBATION_S, self.lapsed_at + self.earned_s)

    def owes(self) -> bool:
        return self.batches_owed > 0 or self.pinged_at is not None

    def sent(self, now: float, batches: int, allowance_s: float = 0.0) -> None:
        """A message left for it. One without batches is a ping."""
        if not self.batches_owed:
            self.quiet_since = min(self.quiet_since, now) if self.owes() else now
        self.allowance_s = max(self.allowance_s if self.batches_owed else 0.0, allowance_s)
        self.batches_owed += batches
        if not batches:
            self.pinged_at, self.is_probing = now, False

    def close(self, now: float, trouble: str | None) -> None:
        self.stream, self.trouble, self.quiet_since = Stream.CLOSED, trouble, now
        self.batches_owed, self.pinged_at, self.second_look_at = 0, None, None
        self.takes_details, self.takes_deadlines, self.is_slow = None, None, False
        if trouble:
            self.redial_pause_s = min(max(2 * self.redial_pause_s, REDIAL_MIN_S), REDIAL_MAX_S)


class Detector:
    """How long a replica that owes something may be silent. It is one for all replicas."""

    def __init__(self, now: float) -> None:
        self._peak_s, self._peak_at = 0.0, now
        # When the budget of departures will be full again.
        self._rested_at = now

    def on_silence_ended(self, now: float, silence_s: float) -> None:
        if silence_s > self._peak(now):
            self._peak_s, self._peak_at = min(silence_s, TIMEOUT_MAX_S / 2), now

    def on_departure(self, now: float) -> None:
        self._rested_at = max(self._rested_at, now) + DEPARTURE_INTERVAL_S

    def deadline(self, since: float) -> float:
        """When to give up on a replica whose next message could have come from `since` on."""
        affordable_at = self._rested_at - DEPARTURE_INTERVAL_S * (DEPARTURES_IN_A_ROW - 1)
        return max(since + max(2 * self._peak(since), TIMEOUT_MIN_S), affordable_at)

    def _peak(self, at: float) -> float:
        return self._peak_s * math.pow(0.5, max(at - self._peak_at, 0) / HALF_LIFE_S)


class Route:
    """The client's view of all replicas, and its choice among them."""

    def __init__(self, now: float, replicas: int, spread: float) -> None:
        """`spread` is random in 0..1, and keeps clients from dialling in step."""
        self.replicas = [Replica(id) for id in range(replicas)]
        self.gateway: Replica | None = None
        self._detector, self._spread = Detector(now), spread
        self.line, self._warmth = Line(), Warmth(now)
        self._reconnect_spread_s, self._is_in_crowd = 0.0, False
        # When the oldest batch that the gateway holds was sent.
        self.oldest_sent_at = math.inf
        # The replica whose latencies it goes by.
        self._told_by: Replica | None = None
        # When it last had both a gateway and a spare.
        self._whole_at = now
        # Until when reads need the nearest so many replicas.
        self._needed_until = dict[int, float]()

    def add(self, id: int) -> None:
        self.replicas.append(Replica(id))

    def remove(self, now: float, replica: Replica) -> None:
        """Its stream must have been closed."""
        replica.close(now, "no longer a voter")
        self.replicas.remove(replica)
        self._choose(now)

    def usable(self) -> list[Replica]:
        """The replicas that may be asked, the gateway first."""
        usable = (replica for replica in self.replicas if replica.is_usable())
        return sorted(usable, key=lambda replica: (replica is not self.gateway, replica.cost()))

    def keep(self, now: float, replicas: int) -> None:
        """A read needs streams to this many replicas. Transfers stay where they are."""
        self._needed_until[replicas] = now + KEPT_FOR_READS_S

    def opened(self, now: float, replica: Replica) -> None:
        """The stream is open and has been pinged. It is usable from its first response."""
        replica.stream, replica.trouble = Stream.OPEN, replica.trouble or CONNECTING
        replica.sent(now, 0)

    def sent(self, now: float, batches: int, size_bytes: int) -> tuple[Replica, int] | None:
        """A message left for the gateway. Returns the spare and its padding, if a ping is due."""
        gateway, line = self.gateway, self.line
        assert gateway
        was_idle = not gateway.owes()
        gateway.sent(now, batches, line.allowance_s(size_bytes) if line.seems_thin() else 0.0)
        if was_idle:
            # In TCP's slow start it takes so many round trips, and no keep-alive is owed meanwhile.
            doublings = max(size_bytes // FIRST_FLIGHT_BYTES, 1).bit_length() - 1
            gateway.quiet_since += doublings * gateway.round_trip()
        spare = next((it for it in self.usable()[1:] if it.is_sound(now)), None)
        # Late answers may mean that the client's own line is full.
        is_free = spare and not spare.owes() and now < self.oldest_sent_at + QUEUED_S
        padding = self._warmth.sent(now, size_bytes, spare.round_trip() if spare and is_free else 0)
        if not spare or not padding:
            return None
        spare.pinged_at, spare.is_probing, spare.quiet_since = now, True, now + PADDING_S
        return spare, padding

    def heard(self, now: float, replica: Replica, response: SubmitResponse) -> None:
        # A silence that the other replicas noticed too was no false alarm.
        if replica.owes() and replica.is_listed:
            silence_s = now - replica.quiet_since - replica.round_trip()
            self._detector.on_silence_ended(now, silence_s)
            self.line.on_silence_ended(now, silence_s, replica.allowance_s)
        if response.replies:
            self.line.on_reply(now)
        replica.quiet_since, replica.second_look_at, replica.is_listed = now, None, True
        replica.trouble = NOT_SERVING if response.not_serving else None
        replica.is_slow = response.is_slow
        replica.batches_owed -= len(response.replies)
        replica.credit, replica.send_interval_s = response.credit, response.send_interval_us / 1e6
        self._reconnect_spread_s = response.reconnect_spread_ms / 1e3
        self._is_in_crowd |= self._reconnect_spread_s >= CROWD_SPREAD_S
        is_back = not replica.trouble and replica.probation_until == math.inf
        is_passed_over = any(reply.retry.elsewhere for reply in response.replies)
        if is_back or is_passed_over:
            replica.begin_probation(now)
        # Or the client would go round the nearest few, and never reach the rest.
        for other in self.replicas if is_passed_over else []:
            if now < other.probation_until < math.inf:
                other.probation_until = max(other.probation_until, now + PROBATION_S)
        if response.HasField("pong"):
            replica.takes_details = response.takes_details
            replica.takes_deadlines = response.takes_deadlines
        if response.HasField("pong") and replica.is_probing:
            replica.pinged_at, replica.is_probing = None, False
        if response.HasField("pong") and replica.pinged_at is not None:
            # A slow replica would otherwise come to seem far, and be given up for long.
            if not replica.is_slow or len(replica.round_trips) < SAMPLES:
                replica.round_trips.append(now - replica.pinged_at)
            replica.pinged_at, replica.measured_at = None, now
            replica.redial_pause_s, replica.hang_up_after_s = 0.0, HANG_UP_MIN_S
        if latencies := {one.replica: one.latency_us / 1e6 for one in response.gateways}:
            replica.told_latencies_s = latencies
            for other in self.replicas:
                other.is_listed = other.id in latencies
        # An idle spare seldom corrects its word, so the gateway's next response restores its own.
        if latencies or (replica is self.gateway and replica is not self._told_by):
            self._told_by = replica
            for other in self.replicas:
                other.latency_s = replica.told_latencies_s.get(other.id, other.latency_s)
        if self._is_in_crowd:
            self._scatter()

    def _scatter(self) -> None:
        """Puts the replicas that are nearly as good as the second best in a random order."""
        costs = [it.true_cost() for it in self.replicas if it.round_trips]
        best = min(costs, default=0.0) + BETTER_BY_S
        second = min((it for it in costs if it > best), default=-math.inf)
        for replica in self.replicas:
            is_spare = best < replica.true_cost() < second + DETOUR_MAX_S
            replica.scattered_cost_s = second + DETOUR_MAX_S * replica.draw if is_spare else None

    def poll(self, now: float) -> list[tuple[Replica, Action]]:
        """Brings the route up to date with the time, and says what to do."""
        for replica in self.replicas:
            if replica.owes() and replica.trouble != SILENT and self._is_silent(now, replica):
                replica.trouble = SILENT
        # One that is starved, or behind a thin link, is slow to say so, and yet is not silent.
        if (gateway := self.gateway) and self.oldest_sent_at + gateway.true_cost() + LATE_S <= now:
            gateway.trouble = gateway.trouble or (
                SILENT if self._is_unlisted(now, gateway) else None
            )
        self._choose(now)
        wanted = self._wanted(now)
        actions = ((one, self._tend(now, one, one.id in wanted)) for one in self.replicas)
        return [(replica, action) for replica, action in actions if action]

    def _is_unlisted(self, now: float, replica: Replica) -> bool:
        """Whether the other sound replicas all say that it does not serve, whatever it says."""
        others = (it for it in self.replicas if it is not replica and it.is_sound(now))
        lists = [it.told_latencies_s for it in others if it.told_latencies_s]
        return bool(lists) and all(replica.id not in it for it in lists)

    def _is_silent(self, now: float, replica: Replica) -> bool:
        since = replica.quiet_since + replica.round_trip()
        if not replica.is_listed and since + MISSED_KEEP_ALIVE_S <= now:
            return True
        if replica.batches_owed and now < since + replica.allowance_s:
            return False
        if replica.second_look_at is None and self._detector.deadline(since) <= now:
            replica.second_look_at = now + SECOND_LOOK_S
        if replica.second_look_at is None or now < replica.second_look_at:
            return False
        if replica.batches_owed:
            self._detector.on_departure(now)
            self.line.on_departure()
            is_relapse = now < replica.lapsed_at + replica.earned_s + RELAPSE_WITHIN_S
            earned_s = RELAPSE_FACTOR * replica.earned_s if is_relapse else PROBATION_S
            replica.lapsed_at, replica.earned_s = now, min(earned_s, PROBATION_MAX_S)
        return True

    def _choose(self, now: float) -> None:
        """Moves to the best replica if the gateway is unusable or clearly worse."""

        def rank(replica: Replica) -> tuple[bool, float, bool, float]:
            probation = replica.probation_since if now < replica.probation_until else -math.inf
            is_down = replica is not self.gateway and (
                not replica.is_listed or self._is_unlisted(now, replica)
            )
            return is_down, probation, replica.is_slow, self._cost(replica)

        if self.gateway and not self.gateway.is_usable():
            self.gateway.probation_until = math.inf
        left, self.gateway = self.gateway, min(self.usable(), key=rank, default=None)
        if left and left is not self.gateway:
            left.keeps_backlog, self.oldest_sent_at = self.oldest_sent_at + QUEUED_S < now, math.inf

    def _cost(self, replica: Replica) -> float:
        """The gateway stays ahead of those that are only slightly better."""
        return replica.cost() - (BETTER_BY_S if replica is self.gateway else 0.0)

    def _wanted(self, now: float) -> set[int]:
        """The gateway, a spare, what reads need, and any that would be better if it served."""
        if not self.gateway:
            return {replica.id for replica in self.replicas}
        wanted, sound = {self.gateway.id}, list[Replica]()
        kept = max([KEPT, *(count for count, until in self._needed_until.items() if now < until)])
        for replica in sorted(self.replicas, key=self._cost):
            if len(sound) == kept:
                break
            # Every client of a replica that failed needs a new spare at the same moment.
            is_new = replica.stream is Stream.CLOSED and not replica.trouble
            can_wait = is_new and len(sound) < KEPT
            if not can_wait or self._whole_at + self._reconnect_spread_s * self._spread <= now:
                wanted.add(replica.id)
            is_up = replica.is_listed and replica.trouble in (None, CONNECTING)
            is_shunned = replica.is_slow or now < replica.probation_until
            if is_up and replica.round_trips and not is_shunned:
                sound.append(replica)
        if sum(replica.is_usable() for replica in sound[:KEPT]) == KEPT:
            self._whole_at = now
        elif len(usable := self.usable()) > 1:
            wanted.add(usable[1].id)
        return wanted

    def _tend(self, now: float, replica: Replica, is_wanted: bool) -> Action | None:
        quiet_s = now - replica.quiet_since
        if replica.stream is Stream.CLOSED:
            if replica.measured_at + SURVEY_INTERVAL_S * (1 + self._spread) <= now:
                replica.round_trips.clear()
            pause_s = REDIAL_MAX_S if self.gateway and replica.trouble else replica.redial_pause_s
            is_due = quiet_s >= pause_s * (1 + self._spread) / 2
            if is_due and (is_wanted or len(replica.round_trips) < SAMPLES):
                replica.stream, replica.quiet_since = Stream.OPENING, now
                return Action.DIAL
        # One that is not yet found silent may be the gateway, if it was this process that stalled.
        elif replica.stream is Stream.OPENING or (replica.owes() and replica.trouble == SILENT):
            if quiet_s >= replica.hang_up_after_s and not replica.reads_in_grace:
                replica.hang_up_after_s = min(2 * replica.hang_up_after_s, HANG_UP_MAX_S)
                replica.close(now, "timed out")
                return Action.HANG_UP
        is_shed = replica.is_slow and not replica.keeps_backlog
        is_outrun = is_shed and self.gateway and not self.gateway.is_slow
        if replica.batches_owed and (replica.trouble or is_outrun) and self.gateway:
            # The silence runs on, so that the pong shows how long it lasted.
            replica.batches_owed, replica.pinged_at, replica.is_probing = 0, now, False
            return Action.REOPEN
        is_measured = len(replica.round_trips) == SAMPLES
        if replica.stream is not Stream.OPEN or replica.pinged_at is not None:
            return None
        if is_measured and not is_wanted and not replica.owes() and not replica.reads_in_grace:
            replica.close(now, None)
            return Action.HANG_UP
        # One that does not serve will say when it does, unless its machine goes down meanwhile.
        interval_s = REDIAL_MAX_S if replica.trouble or replica.is_slow else PING_INTERVAL_S
        is_due = (
            replica.measured_at + (interval_s if is_measured else SURVEY_PAUSE_S) <= now
            or replica.measured_at < replica.probation_until - EXAM_AHEAD_S <= now
            # A client that only waits for its feed would not find out otherwise.
            or (replica is self.gateway and not replica.is_listed and not replica.owes())
        )
        # TCP repairs a lost packet at once if another follows it, and otherwise after 200 ms.
        has_missed = replica.batches_owed and quiet_s >= replica.round_trip() + MISSED_KEEP_ALIVE_S
        if is_due or (has_missed and not self._is_in_crowd):
            replica.sent(now, 0)
            replica.is_probing = not is_due
            return Action.PING
        return None
