//! Holds what the members were told against what the log says, and times it.

use std::{ops::RangeInclusive, sync::Arc};

use anyhow::Result;
use foldhash::{HashMap, HashSet};
use kestrel_types::{MemberId, Place};

use super::{
    one_site::ACCEPTED_AFTER_US,
    record::Answers,
    register::{Cell, Register},
    replay::Wrongs,
    told::{Step, Told},
    traffic::{RowId, Traffic},
    waits::{Group, Sample, Samples},
};
use crate::cluster::site_of;

/// How this machine sends for the members of a site.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Sender {
    /// Another machine does.
    Nobody,
    Clients,
    /// They read no feed, and their waits are no member's.
    Injectors,
}

/// Who the members of a run are.
pub(super) struct Members {
    pub(super) sites: usize,
    /// By site.
    pub(super) senders: Vec<Sender>,
    pub(super) real: HashSet<MemberId>,
    pub(super) heavy: Option<RangeInclusive<MemberId>>,
}

impl Members {
    fn sender(&self, member: MemberId) -> Sender {
        self.senders[site_of(member, self.sites)]
    }

    /// Whether the log says that a member of this machine should be told, and it has not been.
    fn awaits(&self, step: Step, cell: &Cell) -> bool {
        cell.told().is_none()
            && cell.truth().is_some_and(|(member, _)| match self.sender(member) {
                Sender::Nobody => false,
                Sender::Clients => true,
                Sender::Injectors => !step.is_event(),
            })
    }
}

/// How a run ended.
#[derive(Clone, Copy)]
pub(super) struct Ending {
    /// No row due from here on was offered.
    pub(super) end_us: u64,
    /// What has no answer has waited until this.
    pub(super) gave_up_us: u64,
}

pub(super) struct Judge {
    traffic: Arc<dyn Traffic>,
    pub(super) members: Arc<Members>,
    /// The place of the last event that each member's feed delivered.
    last_events: HashMap<MemberId, Place>,
    files: Option<Answers>,
    /// Each row, and each reaction.
    pub(super) operations: Samples,
    /// Each offer, from when it was due until both sides knew its outcome.
    pub(super) payments: Samples,
    /// Each offer and each end of one, from when its cause was due until a feed delivered it.
    pub(super) events: Samples,
    /// Offers that never ended, and events that a feed never came to.
    pub(super) missing_events: u64,
}

impl Judge {
    pub(super) fn new(traffic: Arc<dyn Traffic>, members: Members, files: Option<Answers>) -> Self {
        let [operations, payments, events] =
            [(); 3].map(|()| Samples::new(traffic.end_us(), members.sites));
        let (members, last_events) = (Arc::new(members), HashMap::default());
        Self {
            traffic,
            members,
            last_events,
            files,
            operations,
            payments,
            events,
            missing_events: 0,
        }
    }

    /// The log must have been replayed through the place that is told, unless it ends before that.
    pub(super) fn hear(
        &mut self,
        register: &mut Register,
        told: &Told,
        wrongs: &mut Wrongs,
    ) -> Result<()> {
        let told = &Told { row: self.row_meant(register, told), ..*told };
        let Told { member, row, step, .. } = *told;
        let mut wrong =
            |why| wrongs.add(format_args!("member {member}: {step:?} of row {row} {why}"));
        let place = told.verdict.unpack().and_then(|it| it.place()).filter(|_| step.is_event());
        if let Err(why) = register.tell(told) {
            wrong(why);
        } else if !told.is_intact {
            wrong("is not what was sent");
        } else if place.is_some_and(|it| self.last_events.insert(member, it) >= Some(it)) {
            wrong("is out of order");
        }
        self.files.iter_mut().try_for_each(|files| files.add_told(&*self.traffic, told))
    }

    /// The event of an offer's end has neither its lifetime nor its details. So a member cannot tell it from a
    /// conflicting row that differs only in those, and names the first.
    fn row_meant(&self, register: &mut Register, &Told { row, step, .. }: &Told) -> RowId {
        if !matches!(step, Step::PayersEnd | Step::PayeesEnd) {
            return row;
        }
        let payment = |row| self.traffic.row(row).payment;
        let mut later = self.traffic.attempts(row).skip(1);
        later.find(|it| register.is_made(*it) && payment(*it) == payment(row)).unwrap_or(row)
    }

    /// Judges the rows of which nothing more is to come. Returns when the oldest other row was due.
    pub(super) fn advance(
        &mut self,
        register: &mut Register,
        end_us: u64,
        wrongs: &mut Wrongs,
    ) -> Result<u64> {
        let members = self.members.clone();
        let is_finished = |cells: &[Cell]| {
            let is_decided =
                |step| cells.get(step as usize).is_some_and(|it: &Cell| it.truth().is_some());
            is_decided(Step::Answer)
                && is_decided(Step::Notice) == is_decided(Step::PayersEnd)
                && !Step::ALL.into_iter().zip(cells).any(|(step, cell)| members.awaits(step, cell))
        };
        let (keeps_order, ending) = (self.files.is_some(), Ending { end_us, gave_up_us: 0 });
        let judge = |row, cells: &[Cell]| self.judge(row, cells, ending, wrongs);
        let unfinished = register.judge_finished(keeps_order, is_finished, judge)?;
        Ok(unfinished.into_iter().map(|row| self.traffic.heading(row).0).min().unwrap_or(u64::MAX))
    }

    /// Judges all other rows, and completes the files.
    pub(super) fn finish(
        &mut self,
        register: &mut Register,
        ending: Ending,
        wrongs: &mut Wrongs,
    ) -> Result<()> {
        register.judge_finished(
            true,
            |_| true,
            |row, cells| self.judge(row, cells, ending, wrongs),
        )?;
        self.files.take().map_or(Ok(()), Answers::close)
    }

    fn judge(
        &mut self,
        row: RowId,
        cells: &[Cell],
        ending: Ending,
        wrongs: &mut Wrongs,
    ) -> Result<()> {
        for (step, cell) in Step::ALL.into_iter().zip(cells) {
            let truth = cell.truth();
            if cell.is_wrong() {
                let (told, truth) = (cell.told(), truth.map(|(_, verdict)| verdict));
                wrongs.add(format_args!(
                    "{step:?} of row {row} was {told:?}; the log says {truth:?}"
                ));
            } else if let Some((member, verdict)) = truth
                && step.is_event()
                && self.members.awaits(step, cell)
            {
                if self.last_events.get(&member).copied() > verdict.place() {
                    wrongs
                        .add(format_args!("member {member}'s feed left out {step:?} of row {row}"));
                } else {
                    self.missing_events += 1;
                }
            }
        }
        let (due_us, sender) = self.traffic.heading(row);
        if due_us >= ending.end_us {
            return Ok(());
        }
        if self.members.sender(sender) != Sender::Nobody {
            let answer = &cells[Step::Answer as usize];
            self.operations.add(self.sample(row, (sender, due_us), &[answer], ending));
            self.files.iter_mut().try_for_each(|files| files.add_answer(row, answer.told()))?;
        }
        cells
            .try_into()
            .map_or(Ok(()), |cells| self.time_offer(row, (sender, due_us), cells, ending))
    }

    /// Times the reaction to an offer, the events of both, and the whole payment.
    fn time_offer(
        &mut self,
        row: RowId,
        (payer, due_us): (MemberId, u64),
        [answer, notice, reaction, payers_end, payees_end]: &[Cell; Step::ALL.len()],
        ending: Ending,
    ) -> Result<()> {
        let mut last_told = Some([answer, answer]);
        if let Some((payee, _)) = notice.truth() {
            self.missing_events += u64::from(payers_end.truth().is_none());
            let (sender, seen_us) =
                (self.members.sender(payee), notice.told().map(|(_, at_us)| at_us));
            if sender == Sender::Clients {
                self.events.add(self.sample(row, (payee, due_us), &[notice], ending));
            }
            let reacts = self.traffic.reaction(row).filter(|_| sender != Sender::Nobody);
            if let Some(reacts) = reacts {
                let presigned_us =
                    (sender == Sender::Injectors).then_some(due_us + ACCEPTED_AFTER_US);
                let reacted_us = presigned_us.or(seen_us.map(|seen_us| seen_us + reacts.after_us));
                self.operations.add(self.sample(
                    row,
                    (payee, reacted_us.unwrap_or(due_us)),
                    &[reaction],
                    ending,
                ));
                // A reaction that came too late has caused no event.
                let place = |cell: &Cell| cell.truth().and_then(|(_, verdict)| verdict.place());
                let is_cause = place(payers_end).is_some() && place(payers_end) == place(reaction);
                if let Some(reacted_us) = reacted_us.filter(|_| is_cause)
                    && self.members.sender(payer) == Sender::Clients
                {
                    self.events.add(self.sample(row, (payer, reacted_us), &[payers_end], ending));
                }
                if let Some(files) = self.files.as_mut().filter(|_| reacted_us.is_some()) {
                    files.add_reaction(&self.traffic.row(row), reaction.told())?;
                }
            }
            last_told = match sender {
                Sender::Injectors => None,
                Sender::Clients if reacts.is_some() => Some([payers_end, reaction]),
                Sender::Clients if payee != payer => Some([payers_end, payees_end]),
                Sender::Clients | Sender::Nobody => Some([payers_end, payers_end]),
            };
        }
        if let Some(cells) = last_told.filter(|_| self.members.sender(payer) == Sender::Clients) {
            self.payments.add(self.sample(row, (payer, due_us), &cells, ending));
        }
        Ok(())
    }

    /// The wait of a member from some time until all these cells were told.
    fn sample(
        &self,
        row: RowId,
        (member, due_us): (MemberId, u64),
        cells: &[&Cell],
        ending: Ending,
    ) -> Sample {
        let told_us = cells.iter().try_fold(0, |last_us, cell| Some(cell.told()?.1.max(last_us)));
        let Members { sites, real, heavy, .. } = &*self.members;
        let is_heavy = self.traffic.is_heavy(row);
        Sample {
            due_us,
            // The last reactions fall due after the run's end, and count with its last moment.
            counted_us: due_us.min(ending.end_us - 1),
            end_us: told_us.unwrap_or(ending.gave_up_us).max(due_us),
            is_answered: told_us.is_some(),
            is_wrong: cells.iter().any(|cell| cell.is_wrong()),
            group: Group {
                site: site_of(member, *sites) as u8,
                is_real: real.contains(&member),
                is_heavy,
                is_bystander: !is_heavy && heavy.as_ref().is_none_or(|it| !it.contains(&member)),
            },
        }
    }
}

#[cfg(test)]
mod tests;
