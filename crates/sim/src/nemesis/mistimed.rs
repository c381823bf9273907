//! The operator's remedy for the one stall that a majority of wrong clocks may cause, by docs/known-issues.md:
//! a block moves the date far ahead, and the clocks go back before it is final. No voter can tell that from a
//! stolen leader's block. This follows KestrelMistimedBlock in docs/runbooks.md.

use std::time::Duration;

use kestrel_types::{Header, Height};

use crate::{
    event_queue::Moment,
    rng::{ms, us},
    world::World,
};

/// Voters must accept a smaller step of the date, whatever their clocks say.
const TOLERANCE: Duration = Duration::from_secs(90);
/// The operator gives the cluster this long before each step.
const STEP_INTERVAL: Duration = ms(4000);

#[derive(Default)]
pub(crate) struct Mistimed {
    /// The final height, and when that last moved or the operator last acted.
    progress: (Height, Moment),
    /// The latest date of any block that has been executed above that height, with the block's height.
    latest: Option<(Duration, Height)>,
    /// Whether a voter has refused a block's times at that height. That takes a majority of wrong clocks.
    has_alarm: bool,
    steps_taken: u32,
}

impl Mistimed {
    pub(crate) fn on_executed(&mut self, header: &Header) {
        if header.height > self.progress.0 {
            self.latest = self.latest.max(Some((us(header.time.0), header.height)));
        }
    }

    pub(crate) fn on_alarm(&mut self) {
        self.has_alarm = true;
    }
}

impl World {
    /// Corrects the clocks. If that does not help, sets them apart until the ledger moves.
    pub(crate) fn end_refusal_of_times(&mut self) {
        let (now, height) = (self.now(), self.chain.height());
        let date = us(self.chain.header(height).expect("it is final").time.0);
        let Mistimed { progress, latest, has_alarm, steps_taken } = self.mistimed;
        if height > progress.0 || !self.nemesis.is_retired() {
            let latest = latest.filter(|(_, at)| *at > height);
            self.mistimed = Mistimed { progress: (height, now), latest, ..Mistimed::default() };
            if steps_taken > 1 {
                self.set_clocks_apart(Duration::ZERO);
            }
        } else if has_alarm
            && latest.is_some_and(|(latest, _)| latest > date + TOLERANCE)
            && now >= progress.1 + STEP_INTERVAL
        {
            (self.mistimed.progress.1, self.mistimed.steps_taken) = (now, steps_taken + 1);
            self.set_clocks_apart(if steps_taken == 0 { Duration::ZERO } else { ms(10_000) });
        }
    }

    fn set_clocks_apart(&mut self, step: Duration) {
        self.trace.note(self.now(), format_args!("the operator sets the clocks {step:?} apart"));
        for (nth, machine) in (0u32..).zip(&mut self.machines) {
            machine.wall.set_right(&mut self.rng);
            if !(nth * step).is_zero() {
                machine.wall.lose(nth * step);
            }
        }
    }
}
