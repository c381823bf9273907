//! Closed business days follow each other, agree with the accounts, and read the same from every history.

use kestrel_types::{ClosedDay, Day, Executed, LastClose, ReplicaId};

use super::chain::Accounts;
use crate::{
    Mark,
    violation::{Checked, ensure},
    world::World,
};

/// Every day that a final block has closed.
#[derive(Default)]
pub(crate) struct Days(Vec<ClosedDay>);

fn last_of(days: &[ClosedDay]) -> LastClose {
    let last = |Day { number, date, to_height, .. }| LastClose { number, date, height: to_height };
    days.last().map(|it| last(it.day)).unwrap_or_default()
}

impl Days {
    pub(crate) fn last(&self) -> LastClose {
        last_of(&self.0)
    }

    /// Takes in a final block, and the accounts as it leaves them.
    pub(super) fn record(&mut self, executed: &Executed, accounts: &Accounts) -> Checked {
        let (Some(closed), last) = (executed.close.as_deref(), self.last()) else { return Ok(()) };
        let day = closed.day;
        let expected =
            Day { date: day.date, ..last.open_day(executed.header.height, executed.header.time) };
        ensure!(
            day == expected && day.date > last.date,
            AtMostOnce,
            "{day:?} does not follow {last:?}"
        );
        for it in &closed.positions {
            let own = accounts
                .iter()
                .flatten()
                .filter(|one| (one.owner, one.currency) == (it.member, it.currency));
            let sum: i64 = own.map(|one| one.balance.0).sum();
            ensure!(
                it.closing.balance.0 == sum,
                AtMostOnce,
                "the accounts hold {sum}, and not {it:?}"
            );
        }
        ensure!(
            closed.totals().values().all(|it| it.is_balanced()),
            AtMostOnce,
            "{day:?} does not add up"
        );
        self.0.push(closed.clone());
        Ok(())
    }
}

impl World {
    /// Reads each day by its date from a replica's history.
    pub(super) fn check_days(&mut self, replica: ReplicaId) -> Checked {
        let (history, mut days) =
            (self.process(replica).node.history.clone(), self.chain.days.0.clone());
        days.retain(|it| it.day.to_height <= history.newest());
        let last = last_of(&days);
        for closed @ ClosedDay { day, .. } in &days {
            match history.closed_day(day.date.expect("it is closed"), last, |found| found == closed)
            {
                Ok(is_same) => {
                    ensure!(
                        is_same == Some(true),
                        Durable,
                        "replica {replica} does not show {day:?}"
                    );
                    if day.number < last.number {
                        self.marks.hit(Mark::EarlierDayRead);
                    }
                }
                Err(why) => self.check_excuse(replica, day.to_height, &why)?,
            }
        }
        Ok(())
    }
}
