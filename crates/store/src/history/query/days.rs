//! Finding a closed business day by its date.

use kestrel_types::{BusinessDate, ClosedDay, Executed, Height, LastClose};

use crate::{
    Disk,
    history::{HistoryReader, Unavailable, index::mentions::Key},
};

impl<D: Disk> HistoryReader<D> {
    /// Shows `read` the day of this date, among those up to `last`. `None` means that none has that date.
    /// Only a search that finds none fails for a gap.
    pub fn closed_day<T>(
        &self,
        date: BusinessDate,
        last: LastClose,
        read: impl Fn(&ClosedDay) -> T,
    ) -> Result<Option<T>, Unavailable> {
        let read = |block: &Executed| {
            block.close.as_deref().filter(|it| it.day.date == Some(date)).map(&read)
        };
        if Some(date) > last.date {
            return Ok(None);
        } else if Some(date) == last.date {
            // No gap in older history need hold this up.
            return Ok(read(&self.block(last.height)?.executed));
        }
        let oldest = self.oldest();
        let (mut from, mut verdict) = (Some(oldest), Ok(()));
        while let Some(first) = from.take() {
            for decoded in self.mentions(Key::Day(date), first, last.height) {
                // A replica that is being rebuilt has the newest days long before the oldest.
                if let Err(gap @ Unavailable::Missing(height)) = decoded {
                    from = Some(self.shared.catalog.read().held_above(height));
                    verdict = Err(gap);
                    break;
                } else if let Some(found) = read(&decoded?.block.executed) {
                    return Ok(Some(found));
                }
            }
        }
        verdict?;
        let may_be_gone = oldest > Height(1) && date.has_begun(self.header(oldest)?.time);
        if may_be_gone { Err(Unavailable::Expired { oldest }) } else { Ok(None) }
    }
}
