//! The links between replicas. Each direction has its own delay and is cut on its own.

use std::time::Duration;

use kestrel_types::{REPLICAS_MAX, ReplicaId};

use crate::{
    event_queue::{Moment, NEVER},
    rng::{Rng, ms, us},
};

/// What the network does to messages that no cut stops.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Weather {
    /// A random extra on each message's delay.
    pub(crate) jitter: Duration,
    /// Whether a link keeps its order, as one TCP connection does.
    pub(crate) in_order: bool,
    pub(crate) loss: f64,
    pub(crate) duplication: f64,
    /// The share that is up to seconds late, and so may outlive its sender or its receiver.
    pub(crate) straggling: f64,
}

impl Weather {
    const FAIR: Self =
        Self { jitter: us(200), in_order: true, loss: 0.0, duplication: 0.0, straggling: 0.0 };

    pub(crate) fn draw(rng: &mut Rng) -> Self {
        Self {
            jitter: rng.pick(&[us(100), ms(2), ms(10), ms(30)]),
            in_order: rng.chance(0.5),
            loss: rng.pick(&[0.0, 0.0, 0.001, 0.02, 0.1]),
            duplication: rng.pick(&[0.0, 0.0, 0.01, 0.1]),
            straggling: rng.pick(&[0.0, 0.0, 0.002, 0.02]),
        }
    }
}

#[derive(Clone, Copy)]
struct Link {
    delay: Duration,
    weather: Weather,
    cut_until: Moment,
    /// Until then it loses nothing and delivers nothing, like a connection that is retransmitting.
    clogged_until: Moment,
    last_arrival: Moment,
}

/// Every link, by sender and receiver.
pub(crate) struct Network([[Link; REPLICAS_MAX]; REPLICAS_MAX]);

impl Network {
    pub(crate) fn new(delay_max: Duration, weather: Weather, rng: &mut Rng) -> Self {
        let never = Moment::ZERO;
        let mut link = |_| Link {
            delay: delay_max / 4 + rng.up_to(delay_max * 3 / 4),
            weather,
            cut_until: never,
            clogged_until: never,
            last_arrival: never,
        };
        Self(std::array::from_fn(|_| std::array::from_fn(&mut link)))
    }

    fn link(&mut self, from: ReplicaId, to: ReplicaId) -> &mut Link {
        &mut self.0[from.index()][to.index()]
    }

    /// When a message that is sent now arrives, and when it arrives again.
    pub(crate) fn arrivals(
        &mut self,
        (from, to): (ReplicaId, ReplicaId),
        now: Moment,
        rng: &mut Rng,
    ) -> [Option<Moment>; 2] {
        let link = self.link(from, to);
        let weather = link.weather;
        if now < link.cut_until || rng.chance(weather.loss) {
            return [None; 2];
        }
        let mut arrival = now.max(link.clogged_until) + link.delay + rng.up_to(weather.jitter);
        if rng.chance(weather.straggling) {
            arrival += rng.spread(ms(20), ms(3000));
        } else if weather.in_order {
            arrival = arrival.max(link.last_arrival);
            link.last_arrival = arrival;
        }
        let again = rng.chance(weather.duplication);
        [Some(arrival), again.then(|| arrival + rng.spread(us(100), ms(2000)))]
    }

    /// When a segment of a TCP connection arrives, unless a cut holds it up. A loss costs a round trip.
    pub(crate) fn arrival_with_repair(
        &mut self,
        (from, to): (ReplicaId, ReplicaId),
        now: Moment,
        rng: &mut Rng,
    ) -> Moment {
        let (round_trip, link) = (self.round_trip(from, to), self.link(from, to));
        let repair = round_trip * u32::from(rng.chance(link.weather.loss));
        now.max(link.clogged_until) + link.delay + rng.up_to(link.weather.jitter) + repair
    }

    pub(crate) fn round_trip(&self, one: ReplicaId, other: ReplicaId) -> Duration {
        self.0[one.index()][other.index()].delay + self.0[other.index()][one.index()].delay
    }

    /// Whether a link is neither cut nor clogged.
    pub(crate) fn passes(&self, from: ReplicaId, to: ReplicaId, now: Moment) -> bool {
        !self.is_cut(from, to, now) && self.0[from.index()][to.index()].clogged_until <= now
    }

    pub(crate) fn is_cut(&self, from: ReplicaId, to: ReplicaId, now: Moment) -> bool {
        now < self.0[from.index()][to.index()].cut_until
    }

    /// Drops what is sent or would arrive before `until`, in place of any earlier cut.
    pub(crate) fn cut(&mut self, from: ReplicaId, to: ReplicaId, until: Moment) {
        self.link(from, to).cut_until = until;
    }

    pub(crate) fn clog(&mut self, from: ReplicaId, to: ReplicaId, until: Moment) {
        self.link(from, to).clogged_until = until;
    }

    /// Makes the cuts that are in force permanent.
    pub(crate) fn keep_cuts(&mut self, now: Moment) {
        for link in self.0.as_flattened_mut().iter_mut().filter(|link| now < link.cut_until) {
            link.cut_until = NEVER;
        }
    }

    /// Ends every fault of one link.
    pub(crate) fn heal(&mut self, from: ReplicaId, to: ReplicaId) {
        let link = self.link(from, to);
        (link.weather, link.cut_until) = (Weather::FAIR, Moment::ZERO);
    }
}
