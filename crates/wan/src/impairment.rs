//! Faults of one replica's own link, which slow or lose its packets and cut nothing.

use std::{
    num::NonZeroU64,
    sync::{RwLock, RwLockWriteGuard},
    time::Instant,
};

use crate::path::Line;

/// What is wrong with the link between one replica and all the others.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Impairment {
    /// It carries only this many bits a second, each way.
    Thin(NonZeroU64),
    /// It loses this share of the packets that the replica sends.
    Lossy(f64),
}

/// One replica's link, as the threads of all sites see it.
#[derive(Default)]
pub(crate) struct Access(RwLock<State>);

#[derive(Default)]
struct State {
    outward: Option<Line>,
    inward: Option<Line>,
    loss: f64,
}

impl Access {
    pub(crate) fn impair(&self, impairment: Impairment) {
        let mut state = self.state_mut();
        match impairment {
            Impairment::Thin(rate) => {
                (state.outward, state.inward) = (Some(Line::new(rate)), Some(Line::new(rate)));
            }
            Impairment::Lossy(share) => state.loss = share,
        }
    }

    pub(crate) fn repair(&self) {
        *self.state_mut() = State::default();
    }

    /// When a packet has left this link and passed that of its `receiver`, unless either drops it.
    pub(crate) fn pass(&self, receiver: &Self, now: Instant, bytes: usize) -> Option<Instant> {
        let through = |line: &Option<Line>| {
            line.as_ref().map_or(Some(now), |line| line.pass_packet(now, bytes))
        };
        let left = {
            let own = self.0.read().expect("nothing panics under this lock");
            through(&own.outward)
                .filter(|_| own.loss == 0.0 || rand::random::<f64>() >= own.loss)?
        };
        let entered = through(&receiver.0.read().expect("nothing panics under this lock").inward)?;
        Some(left + (entered - now))
    }

    fn state_mut(&self) -> RwLockWriteGuard<'_, State> {
        self.0.write().expect("nothing panics under this lock")
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn a_thin_link_queues_each_way_for_100_ms_and_then_drops_until_it_is_repaired() {
        let (thin, sound, now) = (Access::default(), Access::default(), Instant::now());
        thin.impair(Impairment::Thin(NonZeroU64::new(8_000_000).unwrap()));
        let now = now + Duration::from_secs(3600);
        let passed = |from: &Access, to| (0..200).filter_map(|_| from.pass(to, now, 1000)).count();
        assert_eq!([passed(&thin, &sound), passed(&sound, &thin)], [101, 101]);
        thin.repair();
        assert_eq!(passed(&thin, &sound), 200);
        thin.impair(Impairment::Lossy(1.0));
        assert_eq!([passed(&thin, &sound), passed(&sound, &thin)], [0, 200]);
    }
}
