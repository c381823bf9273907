//! An observer and the voters read each other's clocks, in its surveys and their answers.
//!
//! A promotion then finds [witnesses](super::doubt) at both ends, which also expose a restore to before it. Until
//! then no reading accuses anybody. An observer that finds one wrong begins afresh, as if it had rebooted.

use std::time::Duration;

use kestrel_types::ReplicaId;

use super::{MemoryCheck, Witnesses, boot_date::BootDate};
use crate::{
    clocks::{Clocks, SERIES_PER_BOOT},
    interface::Clock,
    message::Greeting,
};

#[derive(Default)]
pub(super) struct Observing {
    /// Since when either clock has seemed to have lost time against the other.
    parted_at: Option<Duration>,
    /// A moment after which it has yet to be current, and its boot date by the wall clock of that moment.
    dated: Option<(Duration, BootDate)>,
}

impl MemoryCheck {
    /// What goes with a survey, or with its answer.
    pub(crate) fn outside_greeting(&self, to: ReplicaId, clock: Clock) -> Box<Greeting> {
        let (own_clock, your_clock) =
            (self.clocks.own(clock.raw), self.clocks.least(to, clock.raw));
        Box::new(Greeting { heard: None, own_clock, your_clock, supplement: None })
    }

    /// Takes such a greeting. Returns whether the two clocks are in step.
    pub(crate) fn hear_outside(&mut self, from: ReplicaId, it: &Greeting, clock: Clock) -> bool {
        self.note_series(from, it.own_clock.series);
        let own = self.clocks.own(clock.raw);
        let has_lost = self.doubt.hear_outside(from, it, own, clock.monotonic);
        let least = self.expected(from, it.own_clock, clock.raw);
        let is_in_time = least.is_none_or(|least| it.own_clock.lost_against(least).is_none());
        // A reading that shows lost time stays, as evidence.
        if is_in_time {
            self.clocks.note(from, it.own_clock, clock.raw);
        }
        is_in_time && !has_lost
    }

    /// Takes the greeting of a voter's answer to this observer.
    pub(crate) fn on_survey_answered(&mut self, from: ReplicaId, it: &Greeting, clock: Clock) {
        if !self.hear_outside(from, it, clock) {
            self.observing.parted_at.get_or_insert(clock.monotonic);
        }
    }

    /// Runs whenever this observer sends surveys. Returns what is to be saved.
    pub(crate) fn on_surveys_sent(
        &mut self,
        current_at: Option<Duration>,
        clock: Clock,
    ) -> Option<(Clocks, Witnesses)> {
        let (now, Observing { parted_at, dated }) = (clock.monotonic, &mut self.observing);
        if self.doubt.is_accused() {
            parted_at.get_or_insert(now);
        }
        // Before it is current, it may be a voter that was restored to before its promotion.
        if parted_at.take_if(|at| Some(*at) < current_at).is_some() {
            self.doubt.start_over();
            let series = self.clocks.series.wrapping_add(2 * SERIES_PER_BOOT);
            self.clocks = Clocks::default();
            self.clocks.series = series;
        }
        if let Some((at, boot_date)) = dated.take_if(|(at, _)| Some(*at) <= current_at) {
            self.doubt.on_current(at, boot_date);
        }
        dated.get_or_insert((now, BootDate::of(clock.wall, clock.raw.as_millis() as u64)));
        self.take_unsaved(clock)
    }
}
