//! Finding a closed business day by its date.

use kestrel_types::{BusinessDate, ClosedDay, Executed, Height, LastClose};

use crate::{
    Disk,
    history::{HistoryReader, Unavailable, index::mentions::Key},
};

/// How far beyond a date the next close is sought. Each date costs a search of the index.
const SKIPPED_DAYS_MAX: usize = 31;

impl<D: Disk> HistoryReader<D> {
    /// Shows `read` the day of this date, among those up to `last`. `None` means that none has that date.
    /// Only a search that finds none fails for a gap.
    pub fn closed_day<T>(
        &self,
        date: BusinessDate,
        last: LastClose,
        read: impl Fn(&ClosedDay) -> T,
    ) -> Result<Option<T>, Unavailable> {
        if let Some(found) = self.retained_day(date, last, read)? {
            return Ok(Some(found));
        }
        let oldest = self.oldest();
        if Some(date) >= last.date
            || oldest <= Height(1)
            || !date.has_begun(self.header(oldest)?.time)
        {
            return Ok(None);
        }
        // The next close names the one before it, and so shows whether this date was skipped.
        for later in (date.0 + 1..).take(SKIPPED_DAYS_MAX).map(BusinessDate) {
            match self.retained_day(later, last, |it| it.day.previous_date)? {
                Some(previous) if previous < Some(date) => return Ok(None),
                Some(_) => break,
                None => {}
            }
        }
        Err(Unavailable::Expired { oldest })
    }

    /// Likewise, but `None` means only that no retained day has that date.
    fn retained_day<T>(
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
        let (mut from, mut verdict) = (Some(self.oldest()), Ok(None));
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
        verdict
    }
}
