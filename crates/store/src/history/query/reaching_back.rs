//! Reads that begin below the floor, in the [outline](crate::history::Outline). A page ends at the floor at the latest.

use std::sync::Arc;

use kestrel_types::{
    BusinessDate, ClosedDay, Executed, FinalBlock, Finality, Height, LastClose, Place,
};

use super::{
    page::Feed,
    payments::PaymentQuery,
    statement::{Statement, StatementQuery},
};
use crate::{
    Disk,
    history::{HistoryReader, Unavailable},
};

fn start_of(height: Height) -> Place {
    Place { height, index: 0 }
}

impl<D: Disk> HistoryReader<D> {
    /// One page of a statement, which `read` makes.
    pub fn statement_reaching_back(
        &self,
        query: &StatementQuery,
        read: impl Fn(&Self, &StatementQuery) -> Result<Statement, Unavailable>,
    ) -> Result<Statement, Unavailable> {
        self.despite_rising_floor(|| {
            let (outline, last) = self.holding(query.from.height.max(Height(1)))?;
            if last >= query.known.0 {
                return read(&outline, query);
            }
            // An empty period that begins at the floor has the balance there.
            let at_floor = StatementQuery { from: start_of(last.next()), through: last, ..*query };
            let known = (last, self.statement(&at_floor)?.opening);
            let mut page = read(&outline, &StatementQuery { known, ..*query })?;
            page.next = page.next.or((query.through > last).then_some(at_floor.from));
            Ok(page)
        })
    }

    /// As [`find_payments`](Self::find_payments). A page also ends where a run of lost blocks begins or ends.
    pub fn find_payments_reaching_back(
        &self,
        query: PaymentQuery<'_>,
    ) -> Result<Feed, Unavailable> {
        self.despite_rising_floor(|| {
            let from = query.from.height.max(Height(1));
            let (history, last) = self.holding(from)?;
            if last == Height(u64::MAX) {
                let edges = self
                    .lost_retained()
                    .into_iter()
                    .flat_map(|run| [run.start().previous(), *run.end()]);
                return match edges.filter(|it| (from..self.newest()).contains(it)).min() {
                    Some(last) => {
                        Ok(Feed { more: true, ..history.find_payments_through(query, last)? })
                    }
                    None => history.find_payments(query),
                };
            }
            let lost = self.lost_from_archive().into_iter().map(|run| *run.start());
            let last = lost.filter(|it| *it > from).fold(last, |last, it| last.min(it.previous()));
            Ok(Feed { more: true, ..history.find_payments_through(query, last)? })
        })
    }

    /// A block, and the proof that it is final. The first certificate at or above it may lie beyond the floor.
    pub fn proven_block(&self, height: Height) -> Result<(Arc<Executed>, Finality), Unavailable> {
        self.despite_rising_floor(|| {
            let (history, last) = self.holding(height)?;
            if last == Height(u64::MAX) {
                return Ok((history.block(height)?.executed, history.finality(height)?));
            }
            let FinalBlock { executed, mut certificate } = history.block(height)?;
            let (header, mut descendants, mut visit) =
                (executed.header, Vec::new(), history.visit());
            for next in (height.0 + 1..=last.0).map(Height) {
                if certificate.is_some() {
                    break;
                }
                let entry = visit.on_disk(next)?;
                descendants.push(entry.header);
                if !entry.is_marked_uncertified() {
                    certificate = history.shared.whole(entry)?.certificate;
                }
            }
            let certificate = match certificate {
                Some(certificate) => certificate,
                None => {
                    let above = self.finality(last.next())?;
                    descendants.extend([above.header].into_iter().chain(above.descendants));
                    above.certificate
                }
            };
            Ok((executed, Finality { header, descendants, certificate }))
        })
    }

    /// As [`closed_day`](Self::closed_day).
    pub fn closed_day_reaching_back<T>(
        &self,
        date: BusinessDate,
        last: LastClose,
        read: impl Fn(&ClosedDay) -> T,
    ) -> Result<Option<T>, Unavailable> {
        match self.closed_day(date, last, &read) {
            Err(Unavailable::Expired { oldest }) if self.earliest() < oldest => {
                let (outline, through) = self.holding(oldest.previous())?;
                outline.closed_day(
                    date,
                    LastClose { height: last.height.min(through), ..last },
                    read,
                )
            }
            found => found,
        }
    }

    /// What the floor passes during a read is then in the outline, and is not too old.
    fn despite_rising_floor<T>(
        &self,
        read: impl Fn() -> Result<T, Unavailable>,
    ) -> Result<T, Unavailable> {
        let floor = self.oldest();
        read().map_err(|why| match why {
            Unavailable::Expired { oldest } if oldest > floor && self.earliest() < oldest => {
                Unavailable::Missing(floor)
            }
            other => other,
        })
    }
}
